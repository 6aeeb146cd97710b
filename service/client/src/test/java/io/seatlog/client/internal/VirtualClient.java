package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** A connected client and three replicas in virtual time. A command's tag and owner are its index. */
final class VirtualClient {
    record Result(long tag, Status status, int attemptCount, long latencyMillis) {}

    final VirtualScheduler scheduler = new VirtualScheduler();
    final List<Result> results = new ArrayList<>();
    final List<FakeReplica> replicas;
    final FakeReplica first;
    final FakeReplica second;
    final FakeReplica third;
    /** The time that each call of the handler takes. */
    long handlerMillis;

    private final List<Long> flushMillis = new ArrayList<>();
    private final SeatClientCore core;

    VirtualClient() {
        this(options -> options, 0, 100, 150);
    }

    VirtualClient(UnaryOperator<ClientOptions> customizer, long... roundTripsMillis) {
        replicas = LongStream.of(roundTripsMillis)
                .mapToObj(roundTripMillis -> new FakeReplica(scheduler, roundTripMillis))
                .toList();
        first = replicas.get(0);
        second = replicas.get(1);
        third = replicas.get(2);
        core = new SeatClientCore(
                customizer.apply(new ClientOptions(Collections.nCopies(replicas.size(), new Endpoint("unused", 1)))),
                ReplicaSet.Order.LISTED,
                scheduler,
                new SplittableRandom(1),
                replicas,
                (tag, status, detail, attemptCount) -> {
                    results.add(new Result(
                            tag, status, attemptCount, scheduler.getElapsedMillis() - flushMillis.get((int) tag)));
                    scheduler.pauseProcess(handlerMillis);
                });
        refreshStates();
    }

    /** Runs until the idle client has the current state of every replica. */
    void refreshStates() {
        scheduler.runTasksFor(1_600);
    }

    /** Sends one command as a batch of its own, and returns its tag. */
    long sendCommand() {
        long tag = flushMillis.size();
        flushMillis.add(scheduler.getElapsedMillis());
        core.submitCommand(tag, tag, tag, Operation.RELEASE, new int[] {1}, 1, tag, 0);
        core.flushCommands();
        return tag;
    }

    /** Sends one command per millisecond. */
    void runLoad(long millis) {
        for (long elapsed = 0; elapsed < millis; elapsed++) {
            sendCommand();
            scheduler.runTasksFor(1);
        }
    }

    /** Runs past the request timeout, and checks that each command has exactly one result. */
    List<Result> awaitResults() {
        scheduler.runTasksFor(11_000);
        assertThat(results.stream().map(Result::tag).sorted().toList())
                .isEqualTo(LongStream.range(0, flushMillis.size()).boxed().toList());
        return results;
    }

    Result runCommand() {
        sendCommand();
        return awaitResults().get(results.size() - 1);
    }
}
