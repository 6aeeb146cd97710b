package io.seatlog.client;

import static io.seatlog.client.ClientFixture.SHORT_TIMEOUT;
import static io.seatlog.client.ClientFixture.TIMEOUT;
import static io.seatlog.client.ClientFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import io.seatlog.client.ClientFixture.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A backlog of commands must not keep the event loop from enforcing {@code requestTimeout}. */
@Tag("slow")
class BacklogTest {
    private static final int[] WIDE_SEATS =
            IntStream.range(1 << 28, (1 << 28) + 64).toArray();

    @AutoClose
    private final ClientFixture fixture = new ClientFixture();

    @Test
    void expiresACommandWhileTheTickIsBehindOtherTasks() throws Exception {
        fixture.replicas.forEach(ScriptedReplica::pauseServer);
        fixture.client = new BatchClient(fixture.createOptions().withRequestTimeout(SHORT_TIMEOUT), fixture);
        var isExpired = new CompletableFuture<Boolean>();

        // The event loop runs these tasks consecutively, because it appends a due tick to its task queue.
        callOnEventLoop(() -> {
            long tag = fixture.sendCommands(1);
            for (int index = 0; index < 8; index++) {
                fixture.client.getEventLoop().execute(() -> spinFor(SHORT_TIMEOUT.dividedBy(4)));
                fixture.sendCommands(1);
            }
            fixture.client.getEventLoop().execute(() -> isExpired.complete(fixture.results.containsKey(tag)));
            return tag;
        });

        assertThat(isExpired).succeedsWithin(TIMEOUT).isEqualTo(true);
        assertThat(fixture.results).containsEntry(1L, new Result(Status.NO_QUORUM, 100, 0));
    }

    @Test
    void doesNotPollUnresolvedCommandsBehindACongestedStream() throws Exception {
        // Each attempt to refuse the commands of a transmission starts a group.
        var groupCount = new AtomicInteger();
        ResultHandler handler = new ResultHandler() {
            @Override
            public void onResult(long tag, Status status, long detail, int attemptCount) {
                fixture.onResult(tag, status, detail, attemptCount);
            }

            @Override
            public void onGroupStart() {
                groupCount.incrementAndGet();
            }
        };
        fixture.first.readsCommands = false;
        fixture.client = new BatchClient(
                new ClientOptions(List.of(fixture.first.getEndpoint()))
                        .withRequestTimeout(Duration.ofSeconds(3))
                        .withSilenceTimeout(Duration.ofMillis(100)),
                handler);
        waitUntil(() -> fixture.first.streamCount.get() > 0);
        // 10 MB, of which the flow control window and the send buffer take about 6.
        int batchCount = 100;
        for (int batch = 0; batch < batchCount; batch++) {
            for (int index = 0; index < 300; index++) {
                long tag = fixture.allocateTag();
                fixture.client.submit(tag, tag, tag, Operation.RELEASE, WIDE_SEATS, WIDE_SEATS.length, tag, 0);
            }
            fixture.client.flush();
        }
        fixture.awaitAllResults();

        assertThat(fixture.results.get(1L).status()).isEqualTo(Status.OUTCOME_UNKNOWN);
        // A batch needs a refusal and an expiry. A poll every 5 ms would start thousands of groups.
        assertThat(groupCount).hasValueLessThanOrEqualTo(5 * batchCount);
    }

    private <T> T callOnEventLoop(Callable<T> task) {
        return fixture.client.getEventLoop().submit(task).syncUninterruptibly().getNow();
    }

    private static void spinFor(Duration duration) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < TimeUnit.NANOSECONDS.convert(duration)) {
            Thread.onSpinWait();
        }
    }
}
