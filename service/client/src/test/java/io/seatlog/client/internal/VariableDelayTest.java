package io.seatlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.internal.VirtualClient.Result;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link to the nearest replica carries a tenth of the load. The others have varying delay but no bandwidth limit. */
@Tag("slow")
class VariableDelayTest {
    private final VirtualClient client =
            new VirtualClient(options -> options.withSilenceTimeout(Duration.ofMillis(200)), 2, 105, 250, 200, 250);

    /** Keeps the order of messages, as TCP does. */
    private void addDelay(FakeReplica replica, LongSupplier delayMillis) {
        var arrivalMillis = new AtomicLong();
        replica.uplinkDelayNanos = batch -> {
            long nowMillis = client.scheduler.getElapsedMillis();
            arrivalMillis.set(Math.max(arrivalMillis.get(), nowMillis + delayMillis.getAsLong()));
            return TimeUnit.MILLISECONDS.toNanos(arrivalMillis.get() - nowMillis);
        };
    }

    private void sendLoad(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            client.sendCommand();
            client.sendCommand();
            client.scheduler.runTasksFor(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "110, 0", "0, 60", "110, 60"})
    void hedgesBacklogOverLinksWithAddedDelayOrJitter(int addedDelayMillis, int maxJitterMillis) {
        var random = new Random(1);
        sendLoad(1_000);
        new FairUplink(client.scheduler, 5).connectReplica(client.first);
        for (FakeReplica replica : client.replicas.subList(1, 5)) {
            addDelay(replica, () -> addedDelayMillis + random.nextLong(maxJitterMillis + 1L));
        }

        sendLoad(8_000);

        assertThat(client.awaitResults().stream()
                        .mapToLong(Result::latencyMillis)
                        .max()
                        .orElseThrow())
                .isLessThan(4_500);
        assertThat(client.results).extracting(Result::status).containsOnly(Status.OK);
    }
}
