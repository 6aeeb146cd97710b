package io.seatlog.bench.load;

import io.seatlog.bench.check.RequestLedger;
import io.seatlog.bench.client.ClientSetup;
import io.seatlog.bench.client.CommandSender;
import io.seatlog.bench.client.Connector;
import io.seatlog.bench.client.DirectSender;
import io.seatlog.bench.client.SeatSender;
import io.seatlog.bench.workload.GeneratedWorkload;
import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.ResultHandler;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * Has the JIT compile the generator and the client against a server in this process, so that their cold start does not
 * count as latency. It does not touch the replicas.
 */
public final class GeneratorWarmup {
    private static final Duration ROUND_DURATION = Duration.ofMillis(700);
    // The second round recompiles the code that the end of the first one deoptimized.
    private static final int ROUND_COUNT = 3;
    private static final int SEAT_COUNT = 3_000_000;
    private static final double MAX_RATE = 2_000_000;
    private static final int MAX_IN_FLIGHT = 20_000;
    private static final Duration RETRY_ROUND_TRIP = Duration.ofMillis(20);
    private static final double MAX_DIRECT_RATE = 20_000;
    // The libraries behind a direct connection have much more code to compile.
    private static final int DIRECT_ROUND_COUNT = 6;
    private static final int DIRECT_CONNECTION_COUNT = 60;

    private GeneratorWarmup() {}

    public static void warmUpGenerator(WorkloadProfile profile, double rate, ClientSetup clients)
            throws IOException, InterruptedException {
        try (var server = new EchoServer()) {
            ReplicaConfig addresses = server.getAddresses();
            // Retries, an emulated delay and a full client are compiled too, so that a fault or an overload stalls
            // nothing.
            var options = new ClientOptions(List.of(
                            new Endpoint(addresses.host(), addresses.grpcPort()),
                            new Endpoint(addresses.host(), addresses.grpcPort(), RETRY_ROUND_TRIP)))
                    .withEagerRetries(clients.stress() == ClientSetup.Stress.EAGER_RETRIES)
                    .withMaxAttempts(2)
                    .withMaxInFlight(MAX_IN_FLIGHT);
            runRounds(profile, Math.min(rate, MAX_RATE), ROUND_COUNT, handler -> new SeatSender(options, handler));
            if (clients.countConnections(0, 1) > 0) {
                var connector = new Connector(addresses, ClientCredentials.PLAINTEXT, null);
                // A low rate reaches no compilation threshold, however many rounds it runs.
                runRounds(
                        profile,
                        Math.min(rate, MAX_DIRECT_RATE),
                        rate < MAX_DIRECT_RATE ? 1 : DIRECT_ROUND_COUNT,
                        handler -> new DirectSender(
                                connector, clients.listInterfaces(0), DIRECT_CONNECTION_COUNT, handler));
            }
        }
    }

    private static void runRounds(
            WorkloadProfile profile, double rate, int roundCount, Function<ResultHandler, CommandSender> senderFactory)
            throws InterruptedException {
        var workload =
                new GeneratedWorkload(profile, 0, rate, Duration.ZERO, ROUND_DURATION, Duration.ZERO, 1, SEAT_COUNT);
        var firstHalf = new TimeWindow(0, workload.getDurationMicros() / 2);
        var plan = new RegionLoad.Plan(workload, new RequestIds(0), new RequestLedger(), 0, List.of(firstHalf));
        for (int round = 0; round < roundCount; round++) {
            try (var load = new RegionLoad(plan, 0, senderFactory)) {
                if (load.awaitConnected(Duration.ofSeconds(10))) {
                    load.runLoad(RunClock.startAfter(Duration.ZERO));
                }
            }
        }
    }
}
