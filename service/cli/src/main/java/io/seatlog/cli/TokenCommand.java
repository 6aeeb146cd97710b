package io.seatlog.cli;

import io.seatlog.config.SecurityConfig;
import io.seatlog.server.access.NamedToken;
import io.seatlog.server.access.Scope;
import io.seatlog.server.access.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "token",
        description = "Add, list or revoke the named tokens in this machine's security directory.",
        subcommands = {TokenCommand.Add.class, TokenCommand.ListTokens.class, TokenCommand.Revoke.class})
final class TokenCommand {
    private TokenCommand() {}

    @SuppressWarnings("NullAway.Init") // picocli sets the fields
    abstract static class Subcommand implements Callable<Integer> {
        @Mixin
        OutputOptions output;

        @Option(
                names = "--config",
                paramLabel = "F",
                defaultValue = "${env:SEATLOG_CONFIG}",
                description = "The cluster.toml, or its directory. Default: the environment variable SEATLOG_CONFIG.")
        private @Nullable Path configPath;

        TokenFile openTokenFile() throws IOException {
            SecurityConfig security = ConnectionOptions.loadRequiredConfig(configPath)
                    .security()
                    .orElseThrow(() -> new IllegalArgumentException(
                            configPath + " has no [security] table, so its cluster accepts every client"));
            return new TokenFile(security);
        }

        void printCopyReminder(TokenFile file) {
            output.printError("changed " + file.getPath()
                    + ". Copy it to every replica: each applies it within 2 s, without a restart");
        }

        static ObjectNode createJson(String name) {
            return OutputOptions.createJsonObject().put("name", name);
        }
    }

    @Command(name = "add", description = "Create a token, and print it. Only its hash is stored.")
    @SuppressWarnings("NullAway.Init") // picocli sets the fields
    static final class Add extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "Who uses the token, such as checkout.")
        private String name;

        @Option(
                names = "--scopes",
                required = true,
                paramLabel = "S,...",
                description =
                        "Any of read, feed, sell, refund, catalog, backup, metrics; or admin, which includes all.")
        private String scopes;

        @Override
        public Integer call() throws IOException {
            TokenFile file = openTokenFile();
            String secret = file.addToken(name, Scope.parseScopes(scopes));
            output.printResult(secret, createJson(name).put("token", secret));
            printCopyReminder(file);
            return ExitCode.OK;
        }
    }

    @Command(
            name = "list",
            description = "Show the names and scopes. Each line of client-token also has the scope admin.")
    static final class ListTokens extends Subcommand {
        @Override
        public Integer call() throws IOException {
            var table = new TextTable("NAME", "SCOPES");
            ObjectNode json = OutputOptions.createJsonObject();
            var entries = json.putArray("tokens");
            for (NamedToken token : openTokenFile().readTokens()) {
                table.addRow(token.name(), Scope.formatScopes(token.scopes()));
                var scopes = entries.addObject().put("name", token.name()).putArray("scopes");
                token.scopes().stream().sorted().forEach(scope -> scopes.add(scope.toString()));
            }
            output.printResult(table.toString(), json);
            return ExitCode.OK;
        }
    }

    @Command(
            name = "revoke",
            description = "Delete a token. A replica that gets the changed file also ends its streams.")
    @SuppressWarnings("NullAway.Init") // picocli sets the fields
    static final class Revoke extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        private String name;

        @Override
        public Integer call() throws IOException {
            TokenFile file = openTokenFile();
            file.revokeToken(name);
            output.printResult("revoked " + name, createJson(name).put("revoked", true));
            printCopyReminder(file);
            return ExitCode.OK;
        }
    }
}
