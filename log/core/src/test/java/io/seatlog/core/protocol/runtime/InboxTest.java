package io.seatlog.core.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.Probe;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final List<Long> handledPositions = new ArrayList<>();
    private final Inbox inbox = new Inbox(3, 64 << 20, (_, envelope) -> handledPositions.add(envelope.position()));

    @Test
    void defersExcessInOrderPerPeerAndAlternatesBetweenPeers() {
        for (long position = 10; position <= 13; position++) {
            inbox.addEnvelope(1, createFullEnvelope(position));
        }
        inbox.addEnvelope(2, new Envelope(0, 20, List.of(new Probe(0))));
        assertThat(handledPositions).containsExactly(10L);
        assertThat(inbox.getDeferredMask()).isEqualTo(0b110);

        runTurn();
        runTurn();
        assertThat(handledPositions).containsExactly(10L, 11L, 20L, 12L);
        assertThat(inbox.getDeferredMask()).isEqualTo(0b010);

        inbox.finishTurn();
        inbox.addEnvelope(1, new Envelope(0, 14, List.of(new Probe(0))));
        runTurn();
        assertThat(handledPositions).endsWith(13L, 14L);
        assertThat(inbox.getDeferredMask()).isZero();
    }

    @Test
    void handlesOldestEnvelopesOnceDeferredOnesExceed64MiB() {
        inbox.addEnvelope(1, createFullEnvelope(0));
        Message part = new SnapshotPart(1, 0, 1, new byte[1 << 20]);
        for (long position = 1; position <= 65; position++) {
            inbox.addEnvelope(1, new Envelope(0, position, List.of(part)));
        }
        assertThat(handledPositions).containsExactly(0L, 1L, 2L);
    }

    @Test
    void countsTheBatchesInDeferredRecoveryAnswers() {
        inbox.addEnvelope(1, createFullEnvelope(0));
        var proposal = new Proposal(
                new InstanceId(0, 1),
                0,
                TimestampVector.createZero(3),
                Request.createBatch(List.of(new Request("x", 0, 32 << 10, 1))));
        var reports = Collections.nCopies(256, new InstanceReport(proposal.id(), proposal, true, 0, null, null));
        Message answer =
                new RecoverOk(0, 2, 1, reports, List.of(), List.of(), TimestampVector.createZero(3), DiskState.CURRENT);
        for (long position = 1; position <= 9; position++) {
            inbox.addEnvelope(1, new Envelope(0, position, List.of(answer)));
        }
        assertThat(handledPositions).containsExactly(0L, 1L, 2L);
    }

    private void runTurn() {
        inbox.finishTurn();
        inbox.handleDeferredEnvelopes();
    }

    private static Envelope createFullEnvelope(long position) {
        return new Envelope(0, position, Collections.nCopies(Inbox.MAX_MESSAGES_PER_TURN, new Probe(0)));
    }
}
