package io.seatlog.client;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Measures the longest time from a flush to a final status. Five replicas are silent for 8 s, then report that they are
 * ready but read no commands. Arguments: commands per flush, and microseconds between flushes. See
 * journal/request-timeout.md.
 */
public final class OutageBenchmark {
    private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(8);
    private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(12);

    private OutageBenchmark() {}

    public static void main(String[] arguments) throws InterruptedException {
        int commandsPerFlush = Integer.parseInt(arguments[0]);
        long flushIntervalNanos = TimeUnit.MICROSECONDS.toNanos(Long.parseLong(arguments[1]));
        List<ScriptedReplica> replicas =
                Stream.generate(ScriptedReplica::new).limit(5).toList();
        for (ScriptedReplica replica : replicas) {
            replica.pauseServer();
            replica.readsCommands = false;
        }
        var options = new ClientOptions(
                replicas.stream().map(ScriptedReplica::getEndpoint).toList());
        var slowestNanos = new AtomicLong();
        Map<Status, Long> statusCounts = new EnumMap<>(Status.class);
        ResultHandler handler = (submitNanos, status, detail, attemptCount) -> {
            slowestNanos.accumulateAndGet(System.nanoTime() - submitNanos, Math::max);
            statusCounts.merge(status, 1L, Long::sum);
        };
        try (var client = new BatchClient(options, handler)) {
            int[] seats = {1_000_000, 1_000_001};
            long startNanos = System.nanoTime();
            for (long offsetNanos = 0; offsetNanos < DURATION_NANOS; offsetNanos += flushIntervalNanos) {
                LockSupport.parkNanos(startNanos + offsetNanos - System.nanoTime());
                if (offsetNanos >= OUTAGE_NANOS) {
                    replicas.forEach(replica -> replica.answersPings = true);
                }
                long submitNanos = System.nanoTime();
                for (int index = 0; index < commandsPerFlush; index++) {
                    client.submit(submitNanos, offsetNanos, index, Operation.HOLD, seats, 2, 1_000_000, 600_000);
                }
                client.flush();
            }
            while (client.getInFlightCount() > 0) {
                Thread.sleep(10);
            }
        }
        replicas.forEach(ScriptedReplica::close);
        System.out.printf("slowest %d ms, %s%n", TimeUnit.NANOSECONDS.toMillis(slowestNanos.get()), statusCounts);
    }
}
