package io.seatlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.StatusRuntimeException;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import io.seatlog.config.ReplicaConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** One client library with default options. An error is the answer "invalid" or "unavailable". */
interface ClientDriver extends Closeable {
    /** Returns the outcome and the status, such as "executed OK". */
    String holdSeat(int seat, long owner, UUID requestId) throws Exception;

    String readState(int seat) throws Exception;

    /** Returns the seats of the next successful changes, separated by spaces. It starts with the oldest. */
    String pollSeats() throws Exception;

    final class JavaDriver implements ClientDriver {
        private final SeatClient client;
        private final FeedSubscription feed;

        JavaDriver(List<ReplicaConfig> replicas) {
            var options = new ClientOptions(replicas.stream()
                    .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                    .toList());
            client = new SeatClient(options);
            feed = new FeedSubscription(options, FeedQuery.startAtOldest().withoutFailedCommands());
        }

        @Override
        public String holdSeat(int seat, long owner, UUID requestId) {
            return convertErrors(
                    () -> switch (client.submit(requestId, SeatCommand.hold(owner, Duration.ofMinutes(10), seat))
                            .join()) {
                        case SeatResult.Executed result -> "executed " + result.status();
                        case SeatResult.Refused result -> "refused " + result.status();
                        case SeatResult.Unknown result -> "unknown " + result.status();
                    });
        }

        @Override
        public String readState(int seat) {
            return convertErrors(() -> client.getSeat(seat).join().getState().name());
        }

        @Override
        public String pollSeats() throws Exception {
            return feed.pollChanges(Duration.ofMillis(500)).stream()
                    .flatMap(changes -> changes.listChanges().stream())
                    .flatMap(change -> change.command().seats().stream())
                    .map(String::valueOf)
                    .collect(Collectors.joining(" "));
        }

        private static String convertErrors(Supplier<String> call) {
            try {
                return call.get();
            } catch (CompletionException exception) {
                return switch (exception.getCause()) {
                    case IllegalArgumentException _ -> "invalid";
                    case StatusRuntimeException _ -> "unavailable";
                    case null, default -> throw exception;
                };
            }
        }

        @Override
        public void close() {
            feed.close();
            client.close();
        }
    }

    /** Runs the driver program in the tests of the Node.js or Python client. */
    final class ProcessDriver implements ClientDriver {
        private final Process process;

        ProcessDriver(String program, Path script, List<ReplicaConfig> replicas) throws IOException {
            List<String> command = new ArrayList<>(List.of(program, script.toString()));
            replicas.forEach(replica -> command.add("http://" + replica.host() + ":" + replica.httpPort()));
            var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
            builder.environment()
                    .put("PYTHONPATH", Manual.ROOT.resolve("clients/python").toString());
            builder.environment().put("PYTHONDONTWRITEBYTECODE", "1");
            process = builder.start();
        }

        @Override
        public String holdSeat(int seat, long owner, UUID requestId) throws IOException {
            return exchangeLines("hold " + seat + " " + owner + " " + requestId);
        }

        @Override
        public String readState(int seat) throws IOException {
            return exchangeLines("read " + seat);
        }

        @Override
        public String pollSeats() throws IOException {
            return exchangeLines("poll");
        }

        private String exchangeLines(String line) throws IOException {
            process.outputWriter(UTF_8).append(line).append('\n').flush();
            return Objects.requireNonNull(process.inputReader(UTF_8).readLine(), "the driver has exited");
        }

        @Override
        public void close() {
            process.destroyForcibly();
        }
    }
}
