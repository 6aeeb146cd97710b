package io.seatlog.config;

import io.seatlog.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The location of a cluster's certificates, private keys and client tokens. A machine needs only those that it uses. */
public record SecurityConfig(Path directory) {
    private static final int TOKEN_RANDOM_BYTES = 32;
    private static final int MAX_TOKEN_FILE_BYTES = 16 << 10;
    private static final Pattern TOKEN_PATTERN = Pattern.compile("[A-Za-z0-9._~+/=-]{32,512}");

    public SecurityConfig {
        directory = directory.toAbsolutePath().normalize();
    }

    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    public Path getCertificateFile(String replicaName) {
        return directory.resolve(replicaName + ".pem");
    }

    public Path getPrivateKeyFile(String replicaName) {
        return directory.resolve(replicaName + "-key.pem");
    }

    public Path getTokenFile() {
        return directory.resolve("client-token");
    }

    /** Returns the tokens, one per line. A replica accepts all of them, and a client sends the first. */
    public List<String> readTokens() throws IOException {
        Path file = getTokenFile();
        if (Files.size(file) > MAX_TOKEN_FILE_BYTES) {
            throw new IllegalArgumentException(
                    file + " has " + Files.size(file) + " bytes: expected at most " + MAX_TOKEN_FILE_BYTES);
        }
        List<String> tokens = new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .replaceFirst("^\uFEFF", "")
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        // The message omits the value, which is a secret.
        if (tokens.isEmpty() || !tokens.stream().allMatch(TOKEN_PATTERN.asMatchPredicate())) {
            throw new IllegalArgumentException(
                    file + ": expected UTF-8 text with one token per line, each matching " + TOKEN_PATTERN);
        }
        return tokens;
    }

    /** Writes one random token to a new file with mode 0600. */
    public void generateToken() throws IOException {
        byte[] bytes = new byte[TOKEN_RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        DurableFiles.createFile(
                getTokenFile(),
                Base64.getUrlEncoder().withoutPadding().encodeToString(bytes) + "\n",
                DurableFiles.OWNER_ONLY);
    }
}
