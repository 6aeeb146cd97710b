package io.seatlog.reader;

import static io.seatlog.reader.ChangeVerifier.RANGE_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.config.ReplicaConfig;
import io.seatlog.feed.ChangeBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The blocks are empty, so the correct digest is 0. */
class ChangeVerifierTest {
    private static final long CORRECT = 0;
    private static final long WRONG = 1;

    private final List<Long> confirmedMicros = new ArrayList<>();
    private Voters voters = createVoters("a", "b", "c", "d", "e");
    private boolean isDisputed;
    private long nanos;
    private final ChangeVerifier verifier = new ChangeVerifier(
            () -> voters,
            block -> confirmedMicros.add(block.throughMicros()),
            value -> isDisputed = value,
            () -> nanos);

    private static Voters createVoters(String... names) {
        return new Voters(
                1,
                Stream.of(names)
                        .map(name -> new ReplicaConfig(name, "localhost", 1, 2, 3))
                        .toList(),
                2);
    }

    @Test
    void quorumOfTheCurrentMembersConfirmsTheBlocksOfARange() throws Exception {
        verifier.addBlock(ChangeBlock.createEmpty(0, 10));
        verifier.addBlock(ChangeBlock.createEmpty(10, RANGE_MICROS + 10));
        reportDigest(CORRECT, "a", "b");
        voters = createVoters("b", "c", "d", "e", "f");
        reportDigest(CORRECT, "c");
        assertThat(confirmedMicros).isEmpty();

        reportDigest(CORRECT, "f");
        assertThat(confirmedMicros).containsExactly(10L);
    }

    @Test
    void longOutageIsOneRange() throws Exception {
        verifier.restartAfter(7);
        verifier.addBlock(ChangeBlock.createEmpty(7, 100_000 * RANGE_MICROS + 1));

        assertThat(verifier.awaitQuery("a", Duration.ZERO).listBoundsMicros())
                .containsExactly(7L, 100_000 * RANGE_MICROS);
    }

    @Test
    void differingMinoritySuspendsReadsUntilAQuorumAgrees() throws Exception {
        verifier.addBlock(ChangeBlock.createEmpty(0, RANGE_MICROS));
        reportDigest(WRONG, "a", "b");
        reportDigest(CORRECT, "c", "d");
        assertThat(isDisputed).isTrue();
        assertThat(verifier.needsReload()).isFalse();

        reportDigest(CORRECT, "e");
        assertThat(isDisputed).isFalse();
    }

    @Test
    void differingMajorityNeedsAReload() throws Exception {
        verifier.addBlock(ChangeBlock.createEmpty(0, RANGE_MICROS));
        reportDigest(WRONG, "a", "b", "c");

        assertThat(verifier.needsReload()).isTrue();
        assertThat(confirmedMicros).isEmpty();
    }

    @Test
    void undecidedDisputeNeedsAReloadAfterTenSeconds() throws Exception {
        verifier.addBlock(ChangeBlock.createEmpty(0, RANGE_MICROS));
        nanos += Duration.ofMinutes(1).toNanos();
        verifier.addExpiry("a", verifier.awaitQuery("a", Duration.ZERO));
        nanos += Duration.ofSeconds(10).toNanos();
        reportDigest(CORRECT, "b");
        assertThat(verifier.needsReload()).isFalse();

        nanos++;
        assertThat(verifier.needsReload()).isTrue();
    }

    @Test
    void unconfirmedRangesAreBounded() throws Exception {
        for (int index = 0; index < ChangeVerifier.MAX_UNCONFIRMED_RANGES; index++) {
            assertThat(verifier.awaitCapacity(Duration.ZERO)).isTrue();
            verifier.addBlock(ChangeBlock.createEmpty(index * RANGE_MICROS, (index + 1) * RANGE_MICROS));
        }
        assertThat(verifier.awaitCapacity(Duration.ZERO)).isFalse();

        reportDigest(CORRECT, "a", "b", "c");
        assertThat(verifier.awaitCapacity(Duration.ZERO)).isTrue();
    }

    private void reportDigest(long digest, String... names) throws InterruptedException {
        for (String name : names) {
            ChangeVerifier.Query query = verifier.awaitQuery(name, Duration.ZERO);
            verifier.addDigests(name, query, Collections.nCopies(query.ranges().size(), digest));
        }
    }
}
