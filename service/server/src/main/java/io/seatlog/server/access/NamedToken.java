package io.seatlog.server.access;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Set;
import java.util.regex.Pattern;

/** What a replica stores of a token. The secret has 256 random bits, so its hash needs neither a salt nor stretching. */
public record NamedToken(String name, Set<Scope> scopes, HashCode hash) {
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    private static final String SECRET_PREFIX = "seatlog_nt_";
    private static final int SECRET_BYTES = 32;

    public NamedToken {
        checkArgument(NAME_PATTERN.matcher(name).matches(), "name is '%s', expected %s", name, NAME_PATTERN);
        checkArgument(!scopes.isEmpty(), "scopes is empty, expected at least one scope");
        scopes = Set.copyOf(scopes);
    }

    public static String generateSecret() {
        byte[] bytes = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return SECRET_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    /** Whether {@code secret} has the form of {@link #generateSecret}, even if its token is revoked. */
    static boolean isNamedSecret(String secret) {
        return secret.startsWith(SECRET_PREFIX);
    }

    public static HashCode hashSecret(String secret) {
        return Hashing.sha256().hashString(secret, StandardCharsets.UTF_8);
    }
}
