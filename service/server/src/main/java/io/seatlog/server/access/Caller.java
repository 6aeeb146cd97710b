package io.seatlog.server.access;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** @param name the name of the token that a request carries */
public record Caller(String name, Set<Scope> scopes) {
    /** Every client of a cluster that has no tokens. */
    public static final Caller UNRESTRICTED = new Caller("unrestricted", Set.of(Scope.ADMIN));

    /** A client without a valid token. */
    public static final Caller ANONYMOUS = new Caller("anonymous", Set.of());

    private static final Context.Key<Caller> CURRENT = Context.keyWithDefault("seatlog-caller", ANONYMOUS);

    public Caller {
        scopes = Set.copyOf(scopes);
    }

    /** Returns the caller of the gRPC call that this thread is starting or handling. */
    public static Caller getCurrent() {
        return CURRENT.get();
    }

    /** Returns a child of the current context in which {@link #getCurrent} returns this caller. */
    public Context createContext() {
        return Context.current().withValue(CURRENT, this);
    }

    public boolean isAnonymous() {
        return scopes.isEmpty();
    }

    public boolean hasScope(Scope scope) {
        return scopes.contains(Scope.ADMIN) || scopes.contains(scope);
    }

    /** @throws StatusException PERMISSION_DENIED */
    public void requireScope(Scope scope) throws StatusException {
        if (!hasScope(scope)) {
            throw createDenial(List.of(scope));
        }
    }

    public boolean hasAccess(Access access) {
        for (Scope scope : access.getScopes()) {
            if (hasScope(scope)) {
                return true;
            }
        }
        return access.isPublic();
    }

    /** @throws StatusException PERMISSION_DENIED */
    public void requireAccess(Access access) throws StatusException {
        if (!hasAccess(access)) {
            throw createDenial(access.getScopes());
        }
    }

    public String describeDenial(Scope requiredScope) {
        return describeDenial(List.of(requiredScope));
    }

    private String describeDenial(List<Scope> acceptedScopes) {
        return "token \"" + name + "\" has the scopes "
                + scopes.stream().sorted().toList() + "; expected "
                + acceptedScopes.stream().map(Scope::toString).collect(Collectors.joining(" or "));
    }

    private StatusException createDenial(List<Scope> acceptedScopes) {
        return Status.PERMISSION_DENIED
                .withDescription(describeDenial(acceptedScopes))
                .asException();
    }
}
