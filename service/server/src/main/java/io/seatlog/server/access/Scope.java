package io.seatlog.server.access;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import io.seatlog.api.Operation;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** A class of requests that a token can permit. */
public enum Scope {
    READ,
    FEED,
    SELL,
    REFUND,
    CATALOG,
    BACKUP,
    METRICS,
    /** Includes every other scope. */
    ADMIN;

    public static Scope getRequiredScope(Operation operation) {
        return operation == Operation.REFUND ? REFUND : SELL;
    }

    /** Parses a comma-separated list, in any letter case. */
    public static Set<Scope> parseScopes(String text) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .map(name -> Enums.getIfPresent(Scope.class, name.toUpperCase(Locale.ROOT))
                        .toJavaUtil()
                        .orElseThrow(() -> new IllegalArgumentException(
                                "scope is '" + name + "', expected one of " + List.of(values()))))
                .collect(Collectors.toSet());
    }

    public static String formatScopes(Set<Scope> scopes) {
        return scopes.stream().sorted().map(Scope::toString).collect(Collectors.joining(","));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
