package io.seatlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import io.seatlog.api.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadTest {
    private static final int SEAT_COUNT = 3_000_000;
    private static final String HEADER = "offset_us,region,request_id,operation,seats,owner,ttl_ms\n";

    private static Workload createWorkload(WorkloadProfile profile, double rate, int seconds) {
        return new GeneratedWorkload(
                profile, 1, rate, Duration.ZERO, Duration.ofSeconds(seconds), Duration.ZERO, 5, SEAT_COUNT);
    }

    /** Visits up to {@code maxCount} requests of a region, and returns how many it visited. */
    private static int visitRequests(Workload workload, int region, int maxCount, Consumer<SeatRequest> visitor) {
        var request = new SeatRequest();
        Workload.Arrivals arrivals = workload.openArrivals(region);
        int count = 0;
        for (; count < maxCount && arrivals.advanceCursor(); count++) {
            workload.loadRequest(arrivals.getIndex(), request);
            visitor.accept(request);
        }
        return count;
    }

    @Test
    void recoveryPhaseHasTheReferenceRateAndItsBlocksAreAnnounced() {
        Duration second = Duration.ofSeconds(1);
        Workload workload =
                new GeneratedWorkload(WorkloadProfile.ONSALE, 1, 2e6, Duration.ZERO, second, second, 5, SEAT_COUNT);
        int[] countsBySecond = new int[2];
        Set<Long> blockIndexes = new HashSet<>();
        for (int region = 0; region < 5; region++) {
            for (Workload.Arrivals arrivals = workload.openArrivals(region); arrivals.advanceCursor(); ) {
                countsBySecond[(int) (arrivals.getOffsetMicros() / 1_000_000)]++;
                blockIndexes.add(arrivals.getIndex() >>> Workload.BLOCK_BITS << Workload.BLOCK_BITS);
            }
        }

        assertThat(countsBySecond[0]).isCloseTo(2_000_000, within(10_000));
        assertThat(countsBySecond[1]).isCloseTo(400_000, within(5_000));
        assertThat(workload.streamBlockIndexes().boxed()).containsExactlyInAnyOrderElementsOf(blockIndexes);
    }

    @Test
    void onsaleHasTheReferenceDistribution() {
        int[] countsBySize = new int[5];
        int[] hotCount = {0};
        int[] followUpCount = {0};
        Set<List<Long>> holds = new HashSet<>();
        int count = visitRequests(createWorkload(WorkloadProfile.ONSALE, 20_000, 60), 2, Integer.MAX_VALUE, request -> {
            countsBySize[request.seatCount]++;
            hotCount[0] += request.seats[0] < 2_000 ? 1 : 0;
            List<Long> cart = List.of(request.owner, (long) request.seats[0], (long) request.seatCount);
            if (request.operation == Operation.HOLD) {
                holds.add(cart);
            } else if (holds.contains(cart)) {
                followUpCount[0]++;
            }
        });

        assertThat(count).isCloseTo(240_000, within(2_500));
        assertThat(hotCount[0] / (double) count).isCloseTo(0.3, within(0.005));
        assertThat(Arrays.stream(countsBySize)
                        .mapToDouble(sizeCount -> sizeCount / (double) count)
                        .toArray())
                .containsExactly(new double[] {0, 0.4, 0.4, 0.1, 0.1}, within(0.01));
        assertThat(followUpCount[0] / (count / 2.0)).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @CsvSource({"4000000,60", "400000,1800", "1000,60"})
    void purchasesRequestAtMostAQuarterOfTheStock(double rate, int seconds) {
        long[] purchasedCount = {0};
        int count = visitRequests(
                createWorkload(WorkloadProfile.ONSALE, rate, seconds),
                0,
                2_000_000,
                request -> purchasedCount[0] += request.operation == Operation.PURCHASE ? request.seatCount : 0);

        assertThat(purchasedCount[0] * rate * seconds / count).isPositive().isLessThan(SEAT_COUNT / 4.0);
    }

    @ParameterizedTest
    @EnumSource
    void everyProfileGeneratesValidCommands(WorkloadProfile profile) {
        int[] invalidCount = {0};
        int count = visitRequests(createWorkload(profile, 10_000, 8), 4, 20_000, request -> {
            boolean isValid = request.owner > 0
                    && request.seats[0] >= 0
                    && request.seats[request.seatCount - 1] < SEAT_COUNT
                    && (request.ttlMillis > 0) == (request.operation == Operation.HOLD);
            invalidCount[0] += isValid ? 0 : 1;
        });

        assertThat(invalidCount[0]).isZero();
        int expectedCount = switch (profile) {
            case ONE_REGION -> 4_000;
            case STEP -> 12_000;
            default -> 16_000;
        };
        assertThat(count).isCloseTo(expectedCount, within(500));
    }

    @Property(tries = 500, seed = "1")
    void requestIdsAreUuidV7sThatOnlyTheirRunDecodes(
            @ForAll long nonce, @ForAll @LongRange(max = (1L << Workload.INDEX_BITS) - 1) long index) {
        var ids = new RequestIds(nonce);
        long high = ids.encodeHigh(index, 1_800_000_000_000L);
        long low = ids.encodeLow(index, 1_800_000_000_000L);

        assertThat(new UUID(high, low)).returns(7, UUID::version).returns(2, UUID::variant);
        assertThat(ids.decodeIndex(high, low)).isEqualTo(index);
        assertThat(ids.decodeIndex(high + (1 << 16), low)).isEqualTo(Workload.NO_INDEX);
        assertThat(new RequestIds(nonce + 1).decodeIndex(high, low)).isEqualTo(Workload.NO_INDEX);
    }

    private static TraceWorkload loadTrace(Path directory, String text) throws IOException {
        return TraceWorkload.load(
                Files.writeString(directory.resolve("t.csv"), text), List.of("tokyo", "sao-paulo"), 100);
    }

    @Test
    void traceLinksARetryToItsOriginal(@TempDir Path directory) throws IOException {
        Workload trace = loadTrace(
                directory,
                "\uFEFF" + HEADER
                        + "5,Tokyo,a,HOLD,1; 2,7,100\r\n\r\n6,tokyo,b,release,3,7,\n9000,Sao Paulo,a,hold,1;2,7,100");
        Workload.Arrivals retries = trace.openArrivals(1);
        var request = new SeatRequest();

        assertThat(retries.advanceCursor()).isTrue();
        trace.loadRequest(retries.getIndex(), request);
        assertThat(request).hasToString("HOLD seats=[1, 2] owner=7 ttlMs=100");
        assertThat(retries.getOffsetMicros()).isEqualTo(9_000);
        assertThat(retries.getOriginalOffsetMicros()).isEqualTo(5);
        assertThat(trace.getNextRepeat(0)).isEqualTo(retries.getIndex());
        assertThat(retries.advanceCursor()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4,tokyo,b,hold,1,7,100   | offset_us is "4"
            5,paris,b,hold,1,7,100   | region is "paris"
            5,tokyo,,hold,1,7,100    | request_id is ""
            5,tokyo,b,buy,1,7,100    | operation is "buy"
            5,tokyo,b,hold,1;1,7,100 | seats is "1;1"
            5,tokyo,b,hold,100,7,100 | seats is "100"
            5,tokyo,b,hold,,7,100    | seats is ""
            5,tokyo,b,hold,1,0,100   | owner is "0"
            5,tokyo,b,hold,1,7,      | ttl_ms is ""
            """)
    void traceErrorNamesTheLineTheColumnAndTheValue(String row, String expectedMessage, @TempDir Path directory) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> loadTrace(directory, HEADER + "5,tokyo,a,hold,1,7,100\n" + row))
                .withMessageContaining("line 3: " + expectedMessage);
    }
}
