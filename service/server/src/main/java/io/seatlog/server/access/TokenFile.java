package io.seatlog.server.access;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import io.seatlog.config.SecurityConfig;
import io.seatlog.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The file {@code tokens} of a security directory: a line of name, scopes and hash for each named token. */
public final class TokenFile {
    private static final String HEADER =
            "# NAME SCOPES HASH. Change it with 'seatlog token', and copy it to every replica.\n";
    private static final String HASH_PREFIX = "sha256:";
    private static final Splitter FIELD_SPLITTER =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    private final Path path;

    public TokenFile(SecurityConfig security) {
        path = security.directory().resolve("tokens");
    }

    public Path getPath() {
        return path;
    }

    /** A missing file has no tokens. */
    public List<NamedToken> readTokens() throws IOException {
        List<NamedToken> tokens = new ArrayList<>();
        if (Files.notExists(path)) {
            return tokens;
        }
        List<String> lines = new String(Files.readAllBytes(path), StandardCharsets.UTF_8)
                .replaceFirst("^\uFEFF", "")
                .lines()
                .map(String::strip)
                .toList();
        for (int index = 0; index < lines.size(); index++) {
            try {
                if (!lines.get(index).isEmpty() && !lines.get(index).startsWith("#")) {
                    appendToken(tokens, parseLine(lines.get(index)));
                }
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException(path + ":" + (index + 1) + ": " + exception.getMessage(), exception);
            }
        }
        return tokens;
    }

    /** No message quotes the hash, because a secret could be pasted there. */
    private static NamedToken parseLine(String line) {
        List<String> fields = FIELD_SPLITTER.splitToList(line);
        checkArgument(fields.size() == 3, "the line has %s fields, expected NAME SCOPES HASH", fields.size());
        String hash = fields.get(2).toLowerCase(Locale.ROOT);
        checkArgument(
                hash.matches(HASH_PREFIX + "\\p{XDigit}{64}"),
                "the hash is malformed, expected '%s' and 64 hexadecimal digits",
                HASH_PREFIX);
        return new NamedToken(
                fields.get(0),
                Scope.parseScopes(fields.get(1)),
                HashCode.fromString(hash.substring(HASH_PREFIX.length())));
    }

    private static void appendToken(List<NamedToken> tokens, NamedToken token) {
        for (NamedToken other : tokens) {
            checkArgument(
                    !other.name().equalsIgnoreCase(token.name()),
                    "name is '%s', expected one that no other token has",
                    token.name());
            checkArgument(!other.hash().equals(token.hash()), "the hash is also that of '%s'", other.name());
        }
        tokens.add(token);
    }

    /** Returns the new token's secret, which is stored nowhere. */
    public String addToken(String name, Set<Scope> scopes) throws IOException {
        String secret = NamedToken.generateSecret();
        changeTokens(tokens -> appendToken(tokens, new NamedToken(name, scopes, NamedToken.hashSecret(secret))));
        return secret;
    }

    public void revokeToken(String name) throws IOException {
        changeTokens(tokens -> checkArgument(
                tokens.removeIf(token -> token.name().equalsIgnoreCase(name)),
                "name is '%s', expected one of %s",
                name,
                tokens.stream().map(NamedToken::name).toList()));
    }

    /** Without the lock, a concurrent addition could restore a revoked token. */
    private void changeTokens(Consumer<List<NamedToken>> change) throws IOException {
        try (var lockFile = FileChannel.open(
                        path.resolveSibling("tokens.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockFile.lock()) {
            List<NamedToken> tokens = readTokens();
            change.accept(tokens);
            DurableFiles.replaceFile(
                    path, tokens.stream().map(TokenFile::formatLine).collect(Collectors.joining("", HEADER, "")));
        }
    }

    private static String formatLine(NamedToken token) {
        return token.name() + " " + Scope.formatScopes(token.scopes()) + " " + HASH_PREFIX + token.hash() + "\n";
    }
}
