package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Batch;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.StoredLimits;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The store of R0 is full, and R1 sends it proposals. All clocks are equal. */
class StoreCreditTest {
    private static final int PEER = 1;
    private static final long PROPOSAL_BYTES = 400;
    private static final long MAX_STORE_BYTES = 10_000;
    private static final long RESERVE_BYTES = 10 * PROPOSAL_BYTES;
    private static final long CONTACT_MICROS = 650 * MILLISECOND;
    private static final long DECIDED_WATERMARK = 47 * SECOND;
    private static final long RETAINING = DECIDED_WATERMARK;
    private static final long TRUNCATED = DECIDED_WATERMARK + 1;
    private static final TimestampVector ZERO = TimestampVector.createZero(3);

    private final ReserveRequests requests = new ReserveRequests();
    private final Scheduler scheduler = new Scheduler();
    private final ContactTimeout contactTimeout = new ContactTimeout(scheduler);
    private final StoreCredit credit = new StoreCredit(
            0,
            new HeapBudget(0, MAX_STORE_BYTES, RESERVE_BYTES, 0, 0, 0, 0, StoredLimits.UNLIMITED),
            contactTimeout::getMaxMicros,
            requests);
    private long now = 50 * SECOND;

    /** Seed 9006742: the heartbeats that reported the truncation were lost for 0.5 s. */
    @Test
    void creditsProposalOfPeerWhoseTruncationReportIsLost() {
        deliverMessage(sendHeartbeat(RETAINING, false));
        now += 520 * MILLISECOND;
        sendHeartbeat(TRUNCATED, false);
        storeProposal(now, PreAccept::new);

        assertThat(takeCreditedCount()).isOne();
        assertThat(takeCreditedCount()).isZero();
    }

    /** Seed 9019995: a congested link delivered the heartbeats and proposals of 0.3 s at once. */
    @Test
    void creditEndsWithTheTruncationReport() {
        deliverMessage(sendHeartbeat(RETAINING, false));
        storeProposal(now, PreAccept::new);
        deliverMessage(sendHeartbeat(TRUNCATED, false));
        storeProposal(now, PreAccept::new);

        assertThat(takeCreditedCount()).isOne();
    }

    @Test
    void rejectsProposalsOfPeerThatIsNotHeard() {
        storeProposal(now, PreAccept::new);
        deliverMessage(sendHeartbeat(RETAINING, true));
        now += CONTACT_MICROS + 1;
        storeProposal(now, PreAccept::new);

        assertThat(takeCreditedCount()).isZero();
    }

    @Test
    void extendsCreditOnlyWhileSyncFaultIsRecent() {
        contactTimeout.recordSyncFault(2 * SECOND);
        scheduler.advanceTime(7 * SECOND - 1);
        assertThat(countCreditAfterSilence(CONTACT_MICROS + 3 * SECOND)).isOne();
        assertThat(countCreditAfterSilence(CONTACT_MICROS + 3 * SECOND + 1)).isZero();

        scheduler.advanceTime(1);
        assertThat(countCreditAfterSilence(CONTACT_MICROS)).isOne();
        assertThat(countCreditAfterSilence(CONTACT_MICROS + 1)).isZero();
    }

    @Test
    void rejectsBacklogOfRetainingPeer() {
        deliverMessage(sendHeartbeat(RETAINING, false));
        storeProposal(now - 2 * SECOND, Payload::new);

        assertThat(takeCreditedCount()).isZero();
    }

    @Test
    void creditsNoProposalThatIsNotStored() {
        deliverMessage(sendHeartbeat(RETAINING, true));
        deliverMessage(new PreAccept(createProposal(now)));

        assertThat(takeCreditedCount()).isZero();
    }

    @Test
    void reserveIsNotForPulls() {
        deliverMessage(sendHeartbeat(TRUNCATED, true));
        storeProposal(now, Payload::new);

        assertThat(takeCreditedCount()).isZero();
    }

    /** The limit is applied after a proposal has been stored. */
    @Test
    void capsNewProposalsAtTheReserveAndEarlierOnesAtItsLastThird() {
        long requestedAt = now;
        deliverMessage(sendHeartbeat(TRUNCATED, true));
        for (int index = 1; index <= 30; index++) {
            storeProposal(now + index, PreAccept::new);
        }
        long allowedBytes = takeAllowedBytes(MAX_STORE_BYTES);
        assertThat(allowedBytes).isEqualTo(MAX_STORE_BYTES + RESERVE_BYTES + PROPOSAL_BYTES);

        for (int index = 1; index <= 30; index++) {
            storeProposal(requestedAt - index, PreAccept::new);
        }
        assertThat(takeAllowedBytes(allowedBytes)).isEqualTo(MAX_STORE_BYTES + RESERVE_BYTES * 3 / 2 + PROPOSAL_BYTES);
    }

    @Test
    void requestExpiresAfterFiveSecondsUnlessItIsNew() {
        sendHeartbeat(TRUNCATED, true);
        now += 5 * SECOND - MILLISECOND;
        deliverMessage(sendHeartbeat(TRUNCATED, true));
        storeProposal(now, PreAccept::new);
        assertThat(takeCreditedCount()).isOne();

        now += MILLISECOND;
        deliverMessage(sendHeartbeat(TRUNCATED, true));
        storeProposal(now, PreAccept::new);
        assertThat(takeCreditedCount()).isZero();

        sendHeartbeat(TRUNCATED, false);
        deliverMessage(sendHeartbeat(TRUNCATED, true));
        storeProposal(now, PreAccept::new);
        assertThat(takeCreditedCount()).isOne();
    }

    private long countCreditAfterSilence(long silenceMicros) {
        deliverMessage(sendHeartbeat(RETAINING, false));
        now += silenceMicros;
        storeProposal(now, PreAccept::new);
        return takeCreditedCount();
    }

    private long takeCreditedCount() {
        return (takeAllowedBytes(MAX_STORE_BYTES) - MAX_STORE_BYTES) / PROPOSAL_BYTES;
    }

    private long takeAllowedBytes(long previousBytes) {
        return credit.takeAllowedBytes(previousBytes, DECIDED_WATERMARK, now - 500 * MILLISECOND);
    }

    private void storeProposal(long timestamp, Function<Proposal, Message> createMessage) {
        Proposal proposal = createProposal(timestamp);
        deliverMessage(createMessage.apply(proposal));
        credit.onOutput(List.of(new Payload(proposal)));
    }

    private void deliverMessage(Message message) {
        credit.onEnvelopeReceived(PEER, new Envelope(0, 1, List.of(message)), now);
    }

    private Heartbeat sendHeartbeat(long truncatedThrough, boolean requestsReserve) {
        now++;
        var heartbeat = new Heartbeat(
                new Message.ClockSample(now, 0, now, true, StoredTime.UNKNOWN, 0, now, 0, 0),
                null,
                true,
                0,
                Message.LoadReport.IDLE,
                new Message.TableReport(0, 0, false),
                new Message.BacklogReport(false, requestsReserve),
                truncatedThrough,
                ZERO,
                ZERO,
                0,
                0,
                ZERO,
                DiskState.CURRENT,
                false);
        requests.onHeartbeatSent(PEER, heartbeat);
        return heartbeat;
    }

    private static Proposal createProposal(long timestamp) {
        return new Proposal(new InstanceId(PEER, timestamp), 0, ZERO, new Batch(new byte[0], 0));
    }
}
