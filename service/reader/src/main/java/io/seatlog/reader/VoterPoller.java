package io.seatlog.reader;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import io.seatlog.api.readers.FeedDigests;
import io.seatlog.api.readers.GetFeedDigestsRequest;
import io.seatlog.api.readers.ReaderStatus;
import io.seatlog.api.readers.ReadersGrpc;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.Endpoint;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection to every voter, and asks for its digests and its epoch, on a thread per voter. So it also knows which
 * voter is the nearest, and which lags. Thread-safe.
 */
final class VoterPoller implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /** Also the longest time between two reports of the reader's status. */
    private static final Duration EPOCH_INTERVAL = Duration.ofMillis(500);

    /** For a voter that has not reached the end of the range. */
    private static final Duration REPEAT_DELAY = Duration.ofMillis(40);

    private static final Duration MAX_NEIGHBOR_DISTANCE = Duration.ofMillis(30);

    private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);

    /** A new connection helps after lost packets, but on a slow path it might never get its first answer. */
    private static final int MAX_TIMEOUTS_PER_CONNECTION = 3;

    /** @param connection null unless the voter serves; {@code description} then says why */
    private record Contact(
            @Nullable Connection connection, VoterSamples samples, boolean hasAnswered, String description) {
        static Contact createFailed(String description) {
            return new Contact(null, new VoterSamples(0), false, description);
        }

        long getRoundTripNanos() {
            return samples.getRoundTripNanos();
        }
    }

    private final VoterDirectory directory;
    private final ReaderClock clock;
    private final ChangeVerifier verifier;
    private final CredentialSource credentials;
    private final Supplier<ReaderStatus> getStatus;
    private final Runnable onAccessDenied;
    private final Map<ReplicaConfig, Thread> threads = new HashMap<>();
    private final Map<ReplicaConfig, Contact> contacts = new HashMap<>();
    private boolean isClosed;

    VoterPoller(
            VoterDirectory directory,
            ReaderClock clock,
            ChangeVerifier verifier,
            CredentialSource credentials,
            Supplier<ReaderStatus> getStatus,
            Runnable onAccessDenied) {
        this.directory = directory;
        this.clock = clock;
        this.verifier = verifier;
        this.credentials = credentials;
        this.getStatus = getStatus;
        this.onAccessDenied = onAccessDenied;
    }

    synchronized void setVoters(Voters voters) {
        if (isClosed) {
            return;
        }
        for (ReplicaConfig voter : List.copyOf(threads.keySet())) {
            if (!voters.replicas().contains(voter)) {
                Objects.requireNonNull(threads.remove(voter)).interrupt();
                contacts.remove(voter);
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

    /** Returns the nearest serving voter, which is not among {@code avoidedNames} if possible. Do not close the connection. */
    synchronized Connection awaitNearestVoter(Set<String> avoidedNames) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();
        while (deadlineNanos - System.nanoTime() > 0) {
            Optional<Connection> nearest = contacts.values().stream()
                    .sorted(Comparator.comparingLong(Contact::getRoundTripNanos))
                    .flatMap(contact -> Stream.ofNullable(contact.connection))
                    .min(Comparator.comparing(connection -> avoidedNames.contains(connection.name())));
            if (nearest.isPresent()) {
                return nearest.get();
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        throw new IOException("no voter serves: "
                + contacts.entrySet().stream()
                        .map(entry -> entry.getKey().name() + ": " + entry.getValue().description)
                        .sorted()
                        .toList());
    }

    /** Whether a serving voter that is not among {@code avoidedNames} is about as near as the voter {@code name}. */
    synchronized boolean hasNeighbor(String name, Set<String> avoidedNames) {
        long nearestNanos = Long.MAX_VALUE;
        long ownNanos = 0;
        for (Contact contact : contacts.values()) {
            if (contact.connection != null && contact.connection.name().equals(name)) {
                ownNanos = contact.getRoundTripNanos();
            } else if (contact.connection != null && !avoidedNames.contains(contact.connection.name())) {
                nearestNanos = Math.min(nearestNanos, contact.getRoundTripNanos());
            }
        }
        return nearestNanos <= ownNanos + MAX_NEIGHBOR_DISTANCE.toNanos();
    }

    /** Returns the serving voter whose changes would arrive clearly sooner than those of the voter {@code name}, if any. */
    synchronized Optional<Connection> findBetterVoter(String name, Set<String> avoidedNames) {
        long nowNanos = System.nanoTime();
        return findContact(name)
                .flatMap(current -> contacts.values().stream()
                        .filter(contact ->
                                contact.connection != null && !avoidedNames.contains(contact.connection.name()))
                        .filter(contact -> contact.samples.isBetterThan(current.samples, nowNanos))
                        .min(Comparator.comparingLong(
                                contact -> contact.samples.summarizeCosts().getMax()))
                        .map(Contact::connection));
    }

    /** Whether the voter {@code name} is in another region. */
    synchronized boolean isDistant(String name) {
        return findContact(name)
                .filter(contact -> contact.getRoundTripNanos() > MAX_NEIGHBOR_DISTANCE.toNanos())
                .isPresent();
    }

    private Optional<Contact> findContact(String name) {
        return contacts.entrySet().stream()
                .filter(entry -> entry.getKey().name().equals(name))
                .map(Map.Entry::getValue)
                .findAny();
    }

    private synchronized void setContact(ReplicaConfig voter, Contact contact) {
        if (threads.get(voter) == Thread.currentThread()) {
            contacts.put(voter, contact);
            notifyAll();
        }
    }

    private void pollVoter(ReplicaConfig voter) {
        var endpoint = new Endpoint(voter.host(), voter.grpcPort());
        try {
            while (true) {
                try (var connection = Connection.create(voter.name(), endpoint, credentials.loadCredentials())) {
                    pollUntilFailure(voter, connection);
                } catch (IOException | RuntimeException exception) {
                    setContact(voter, Contact.createFailed(exception.toString()));
                }
                Thread.sleep(RECONNECT_DELAY);
            }
        } catch (InterruptedException _) {
            // Closed, or no longer a member.
        }
    }

    private void pollUntilFailure(ReplicaConfig voter, Connection connection) throws InterruptedException {
        for (int timeoutCount = 0; timeoutCount < MAX_TIMEOUTS_PER_CONNECTION; ) {
            try {
                fetchEpoch(voter, connection);
                timeoutCount = 0;
                for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < EPOCH_INTERVAL.toNanos(); ) {
                    if (!fetchDigests(voter, connection.channel(), verifier.awaitQuery(voter.name(), EPOCH_INTERVAL))) {
                        Thread.sleep(REPEAT_DELAY);
                    }
                }
            } catch (StatusException exception) {
                Status status = exception.getStatus();
                boolean isTimeout = status.getCode() == Status.Code.DEADLINE_EXCEEDED;
                setContact(
                        voter,
                        Contact.createFailed(
                                isTimeout ? "no answer" : status.getCode() + " " + status.getDescription()));
                if (ClientCredentials.isCredentialFailure(status)) {
                    onAccessDenied.run();
                }
                timeoutCount += isTimeout ? 1 : MAX_TIMEOUTS_PER_CONNECTION;
            }
        }
    }

    private void fetchEpoch(ReplicaConfig voter, Connection connection) throws StatusException {
        long startNanos = System.nanoTime();
        long queryMillis = clock.readCurrentMillis();
        EpochStatus status = MembersGrpc.newBlockingV2Stub(connection.channel())
                .withDeadlineAfter(CALL_TIMEOUT)
                .getEpoch(GetEpochRequest.getDefaultInstance());
        boolean isServing = status.getState().equals(LogStatus.State.SERVING.name())
                || status.getState().equals(LogStatus.State.OVERLOADED.name());
        long roundTripNanos = System.nanoTime() - startNanos;
        // The follower must know the cluster version before it uses this voter.
        directory.addEpoch(status.getEpoch());
        long epochNumber = status.getEpoch().getNumber();
        // Old images of an earlier epoch's members would feed a retired state.
        boolean isOutdated =
                status.hasEpoch() && epochNumber < directory.getVoters().epochNumber();
        if (isServing && !status.getMayBeOutdated()) {
            clock.confirmEpoch(queryMillis);
        }
        recordAnswer(
                voter,
                isServing && !isOutdated ? connection : null,
                roundTripNanos,
                isOutdated ? status.getState() + " in the earlier epoch " + epochNumber : status.getState());
    }

    private synchronized void recordAnswer(
            ReplicaConfig voter, @Nullable Connection connection, long roundTripNanos, String state) {
        Contact previous = contacts.get(voter);
        VoterSamples samples;
        if (previous != null && previous.hasAnswered) {
            samples = previous.samples;
            samples.addRoundTrip(roundTripNanos);
        } else {
            samples = new VoterSamples(roundTripNanos);
        }
        setContact(voter, new Contact(connection, samples, true, state));
    }

    private synchronized void recordHead(ReplicaConfig voter, long headMicros) {
        Contact contact = contacts.get(voter);
        if (contact != null) {
            contact.samples.addHead(headMicros, System.nanoTime());
        }
    }

    /** Returns whether the voter had any. */
    private boolean fetchDigests(ReplicaConfig voter, ManagedChannel channel, ChangeVerifier.Query query)
            throws StatusException {
        try {
            FeedDigests response = ReadersGrpc.newBlockingV2Stub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .getFeedDigests(GetFeedDigestsRequest.newBuilder()
                            .addAllBoundsMicros(query.listBoundsMicros())
                            .setReader(getStatus.get())
                            .build());
            recordHead(voter, response.getHeadMicros());
            verifier.addDigests(voter.name(), query, response.getDigestsList());
            return response.getDigestsCount() > 0;
        } catch (StatusException exception) {
            if (exception.getStatus().getCode() != Status.Code.OUT_OF_RANGE) {
                throw exception;
            }
            verifier.addExpiry(voter.name(), query);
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
