package io.seatlog.reader;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.api.readers.GetFeedDigestsRequest;
import io.seatlog.api.readers.ReaderStatus;
import io.seatlog.api.readers.ReadersGrpc;
import io.seatlog.client.Endpoint;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks every voter for its digests and its epoch, on a thread per voter. Thread-safe. */
final class VoterPoller implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VoterPoller.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /** Also the longest time between two reports of the reader's status. */
    private static final Duration EPOCH_INTERVAL = Duration.ofMillis(500);

    /** For a voter that has not reached the end of the range. */
    private static final Duration REPEAT_DELAY = Duration.ofMillis(40);

    private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);

    private final VoterDirectory directory;
    private final ChangeVerifier verifier;
    private final CredentialSource credentials;
    private final Supplier<ReaderStatus> getStatus;
    private final Map<ReplicaConfig, Thread> threads = new HashMap<>();
    private boolean isClosed;

    VoterPoller(
            VoterDirectory directory,
            ChangeVerifier verifier,
            CredentialSource credentials,
            Supplier<ReaderStatus> getStatus) {
        this.directory = directory;
        this.verifier = verifier;
        this.credentials = credentials;
        this.getStatus = getStatus;
    }

    synchronized void setVoters(Voters voters) {
        if (isClosed) {
            return;
        }
        for (ReplicaConfig voter : List.copyOf(threads.keySet())) {
            if (!voters.replicas().contains(voter)) {
                Objects.requireNonNull(threads.remove(voter)).interrupt();
            }
        }
        for (ReplicaConfig voter : voters.replicas()) {
            threads.computeIfAbsent(
                    voter,
                    _ -> Thread.ofPlatform()
                            .daemon()
                            .name("poller-" + voter.name())
                            .start(() -> pollVoter(voter)));
        }
    }

    private void pollVoter(ReplicaConfig voter) {
        try {
            while (true) {
                try (var connection = Connection.create(
                        voter.name(), new Endpoint(voter.host(), voter.grpcPort()), credentials.loadCredentials())) {
                    pollChannel(voter.name(), connection.channel());
                } catch (IOException | StatusException | RuntimeException exception) {
                    // The follower reports a reader that gets no confirmation.
                    LOG.debug("Cannot poll {}: {}", voter.name(), exception.toString());
                }
                Thread.sleep(RECONNECT_DELAY);
            }
        } catch (InterruptedException _) {
            // Closed, or no longer a member.
        }
    }

    private void pollChannel(String voter, ManagedChannel channel) throws StatusException, InterruptedException {
        while (true) {
            directory.addEpoch(MembersGrpc.newBlockingV2Stub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .getEpoch(GetEpochRequest.getDefaultInstance())
                    .getEpoch());
            for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < EPOCH_INTERVAL.toNanos(); ) {
                if (!fetchDigests(voter, channel, verifier.awaitQuery(voter, EPOCH_INTERVAL))) {
                    Thread.sleep(REPEAT_DELAY);
                }
            }
        }
    }

    /** Returns whether the voter had any. */
    private boolean fetchDigests(String voter, ManagedChannel channel, ChangeVerifier.Query query)
            throws StatusException {
        try {
            List<Long> digests = ReadersGrpc.newBlockingV2Stub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .getFeedDigests(GetFeedDigestsRequest.newBuilder()
                            .addAllBoundsMicros(query.listBoundsMicros())
                            .setReader(getStatus.get())
                            .build())
                    .getDigestsList();
            verifier.addDigests(voter, query, digests);
            return !digests.isEmpty();
        } catch (StatusException exception) {
            if (exception.getStatus().getCode() != Status.Code.OUT_OF_RANGE) {
                throw exception;
            }
            verifier.addExpiry(voter, query);
            return true;
        }
    }

    @Override
    public void close() {
        List<Thread> stopped;
        synchronized (this) {
            isClosed = true;
            stopped = List.copyOf(threads.values());
        }
        stopped.forEach(Thread::interrupt);
        stopped.forEach(Uninterruptibles::joinUninterruptibly);
    }
}
