package io.seatlog.server.access;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.seatlog.config.SecurityConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The tokens that a replica accepts. Immutable. */
public final class TokenTable {
    /** Stands for every line of the file of that name. */
    public static final Caller CLIENT_TOKEN = new Caller("client-token", Set.of(Scope.ADMIN));

    private final Map<HashCode, Caller> callersByHash = new HashMap<>();

    public TokenTable(SecurityConfig security) throws IOException {
        for (String secret : security.readTokens()) {
            // A client keeps its named token in a file of the same name, and a copy of that must not widen its scopes.
            if (!NamedToken.isNamedSecret(secret)) {
                callersByHash.put(NamedToken.hashSecret(secret), CLIENT_TOKEN);
            }
        }
        for (NamedToken token : new TokenFile(security).readTokens()) {
            callersByHash.put(token.hash(), new Caller(token.name(), token.scopes()));
        }
    }

    /** Only hashes are compared, so the running time reveals nothing about a secret. */
    public Caller findCaller(String secret) {
        return callersByHash.getOrDefault(NamedToken.hashSecret(secret), Caller.ANONYMOUS);
    }

    /** Returns a 32-bit value that is equal on replicas that accept the same tokens with the same scopes. */
    public long computeChecksum() {
        String entries = callersByHash.entrySet().stream()
                .map(entry -> entry.getKey() + " "
                        + Scope.formatScopes(entry.getValue().scopes()))
                .sorted()
                .collect(Collectors.joining("\n"));
        return Integer.toUnsignedLong(
                Hashing.sha256().hashString(entries, StandardCharsets.UTF_8).asInt());
    }
}
