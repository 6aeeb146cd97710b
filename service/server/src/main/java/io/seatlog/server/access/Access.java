package io.seatlog.server.access;

import java.util.List;
import java.util.stream.Stream;

/** Who may call an HTTP route or a gRPC method. */
public final class Access {
    /** Needs no token. */
    public static final Access PUBLIC = new Access(List.of());

    public static final Access ANY_TOKEN = new Access(List.of(Scope.values()));

    private final List<Scope> scopes;

    private Access(List<Scope> scopes) {
        this.scopes = scopes;
    }

    /** Admits a token that has at least one of the scopes. */
    public static Access allowScopes(Scope scope, Scope... alternatives) {
        return new Access(
                Stream.concat(Stream.of(scope), Stream.of(alternatives)).toList());
    }

    public boolean isPublic() {
        return scopes.isEmpty();
    }

    /** Empty for {@link #PUBLIC}. */
    public List<Scope> getScopes() {
        return scopes;
    }
}
