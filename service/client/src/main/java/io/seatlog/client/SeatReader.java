package io.seatlog.client;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.internal.Backoff;
import io.seatlog.client.internal.ClientCore;
import io.seatlog.client.internal.ReplicaConnection;
import io.seatlog.client.internal.ReplicaSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs unary reads with failover. A read changes nothing, so any attempt can be repeated. An overdue attempt stays open
 * beside its successor, which may be just as slow.
 */
final class SeatReader {
    private static final int MAX_CONCURRENT_READS = 10_000;
    static final Set<Status.Code> PERMANENT_FAILURES = Set.of(
            Status.Code.UNAUTHENTICATED,
            Status.Code.PERMISSION_DENIED,
            Status.Code.UNIMPLEMENTED,
            Status.Code.NOT_FOUND);
    private static final Set<MethodDescriptor<?, ?>> SMALL_READS =
            Set.of(SeatLogGrpc.getGetSeatMethod(), SeatLogGrpc.getGetSeatsMethod(), CatalogGrpc.getGetCartMethod());

    private final ClientOptions options;
    private final ClientCore<?> core;
    private final List<GrpcChannel> channels;
    private final EventLoop loop;
    private final Set<Read<?, ?>> pendingReads = ConcurrentHashMap.newKeySet();

    SeatReader(ClientOptions options, ClientCore<?> core, List<GrpcChannel> channels, EventLoop loop) {
        this.options = options;
        this.core = core;
        this.channels = channels;
        this.loop = loop;
    }

    /** Starts a read, from one thread at a time. The future completes on the event loop. */
    @SuppressWarnings("FutureReturnValueIgnored")
    <Q, R> CompletableFuture<R> startRead(MethodDescriptor<Q, R> method, Q request) {
        int maxReadCount = Math.min(MAX_CONCURRENT_READS, options.maxInFlight());
        if (pendingReads.size() >= maxReadCount) {
            return CompletableFuture.failedFuture(Status.RESOURCE_EXHAUSTED
                    .withDescription("the limit of " + maxReadCount + " concurrent reads is reached")
                    .asRuntimeException());
        }
        Read<Q, R> read = new Read<>(method, request);
        pendingReads.add(read);
        loop.execute(read::sendAttempt);
        return read.future.whenComplete((result, error) -> pendingReads.remove(read));
    }

    void failAllReads() {
        for (Read<?, ?> read : pendingReads) {
            read.future.completeExceptionally(
                    Status.CANCELLED.withDescription("the client is closed").asRuntimeException());
        }
    }

    private final class Read<Q, R> {
        private final CompletableFuture<R> future = new CompletableFuture<>();
        private final long deadlineNanos =
                System.nanoTime() + options.requestTimeout().toNanos();
        private final MethodDescriptor<Q, R> method;
        private final Q request;
        private final List<ReadAttempt> openAttempts = new ArrayList<>(1);
        private Status lastFailure = Status.UNAVAILABLE.withDescription("no replica is reachable");
        private long triedReplicas;
        private int attemptCount;
        /** An attempt that began as the last one can then need a successor. */
        private boolean hasUncountedAttempt;
        /** The replicas that lack the requested history or the service, as a read replica without a feed does. */
        private final BitSet lackingReplicas = new BitSet();

        private @Nullable Status expiry;

        Read(MethodDescriptor<Q, R> method, Q request) {
            this.method = method;
            this.request = request;
        }

        void sendAttempt() {
            if (future.isDone()) {
                return;
            }
            ReplicaSet replicas = core.getReplicas();
            long remainingNanos = deadlineNanos - System.nanoTime();
            ReplicaConnection replica = replicas.selectReplica(triedReplicas, System.nanoTime());
            if (remainingNanos <= 0 || (openAttempts.isEmpty() && replicas.isAccessDeniedEverywhere())) {
                String accessDenial = replicas.findAccessDenial();
                Status failure =
                        accessDenial == null ? lastFailure : Status.UNAUTHENTICATED.withDescription(accessDenial);
                failRead(failure.asRuntimeException());
            } else if (replica == null) {
                scheduleAttempt(1);
            } else {
                attemptCount++;
                triedReplicas |= replica.bit;
                var attempt = new ReadAttempt();
                openAttempts.add(attempt);
                attempt.callReplica(replica, remainingNanos);
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored")
        private void scheduleAttempt(int backoffCount) {
            long delayNanos = Backoff.computeDelayNanos(backoffCount, 0, ThreadLocalRandom.current());
            loop.schedule(
                    this::sendAttempt, Math.min(delayNanos, deadlineNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
        }

        private void failRead(RuntimeException failure) {
            future.completeExceptionally(failure);
            cancelOpenAttempts();
        }

        private boolean isLackingEverywhere() {
            return IntStream.range(0, channels.size())
                    .allMatch(index ->
                            lackingReplicas.get(index) || channels.get(index).isRemoved());
        }

        private void cancelOpenAttempts() {
            List.copyOf(openAttempts).forEach(attempt -> attempt.cancelCall.run());
        }

        private final class ReadAttempt {
            private Runnable cancelCall = () -> {};
            private Runnable endWatch = () -> {};
            private Runnable cancelTimer = () -> {};
            private final long startNanos = System.nanoTime();
            private long lastByteNanos = startNanos;
            private double receivedFraction;
            /** What the next frame will complete. Its bytes are invisible until all of them have arrived. */
            private double nextFraction;
            /** An attempt can be hedged and then fail, but has only one successor. */
            private boolean mayHaveSuccessor = attemptCount < options.maxAttempts();

            void callReplica(ReplicaConnection replica, long timeoutNanos) {
                // A seat map is large enough to delay the answer to a ping, so each of its hedges could cause the next.
                if (mayHaveSuccessor && SMALL_READS.contains(method)) {
                    endWatch = core.watchUnaryCall(replica, this::sendHedge);
                }
                // A transfer leaves half of the time to the other replicas, in case only this one's link is slow.
                long transferNanos = channels.size() > 1 ? timeoutNanos / 2 : timeoutNanos;
                hedgeIfOverdue(lastByteNanos
                        + Math.max(transferNanos, options.attemptTimeout().toNanos()));
                cancelCall = channels.get(replica.index)
                        .callUnary(
                                method,
                                request,
                                timeoutNanos,
                                this::recordProgress,
                                this::handleResponse,
                                status -> handleFailure(replica.index, status));
            }

            private void recordProgress(double fraction) {
                lastByteNanos = System.nanoTime();
                nextFraction = fraction + (fraction - receivedFraction);
                receivedFraction = fraction;
            }

            /**
             * Hedges after {@code attemptTimeout} without a byte, or from {@code transferEndNanos} on if the transfer is
             * too slow for the deadline. A needless hedge would take bandwidth from it on a shared link.
             */
            private void hedgeIfOverdue(long transferEndNanos) {
                long behindScheduleAtNanos = startNanos + (long) (nextFraction * (deadlineNanos - startNanos));
                long delayNanos = Math.min(
                        lastByteNanos + options.attemptTimeout().toNanos() - System.nanoTime(),
                        Math.max(transferEndNanos - System.nanoTime(), behindScheduleAtNanos - System.nanoTime()));
                if (delayNanos <= 0) {
                    sendHedge();
                } else {
                    Future<?> timer =
                            loop.schedule(() -> hedgeIfOverdue(transferEndNanos), delayNanos, TimeUnit.NANOSECONDS);
                    cancelTimer = () -> timer.cancel(false);
                }
            }

            private void sendHedge() {
                if (mayHaveSuccessor) {
                    mayHaveSuccessor = false;
                    loop.execute(Read.this::sendAttempt);
                }
            }

            private void closeAttempt() {
                endWatch.run();
                cancelTimer.run();
                openAttempts.remove(this);
            }

            private void handleResponse(R response) {
                closeAttempt();
                future.complete(response);
                cancelOpenAttempts();
            }

            private void handleFailure(int replicaIndex, Status status) {
                closeAttempt();
                if (future.isDone()) {
                    return;
                }
                boolean isLacking =
                        status.getCode() == Status.Code.OUT_OF_RANGE || status.getCode() == Status.Code.UNIMPLEMENTED;
                // There can be more endpoints than attempts.
                if (isLacking && !lackingReplicas.get(replicaIndex)) {
                    attemptCount--;
                    hasUncountedAttempt = true;
                }
                lackingReplicas.set(replicaIndex, isLacking);
                expiry = status.getCode() == Status.Code.OUT_OF_RANGE ? status : expiry;
                lastFailure = isLacking
                        ? Status.UNAVAILABLE.withDescription("not every replica has answered, and one with "
                                + status.getCode() + ": " + status.getDescription())
                        : status;
                if (status.getCode() == Status.Code.INVALID_ARGUMENT) {
                    failRead(new IllegalArgumentException(status.getDescription()));
                } else if (isLacking && isLackingEverywhere()) {
                    failRead(Objects.requireNonNullElse(expiry, status).asRuntimeException());
                } else if ((!isLacking && PERMANENT_FAILURES.contains(status.getCode()))
                        || (attemptCount >= options.maxAttempts() && openAttempts.isEmpty())) {
                    failRead(lastFailure.asRuntimeException());
                } else if (mayHaveSuccessor || (hasUncountedAttempt && openAttempts.isEmpty())) {
                    mayHaveSuccessor = false;
                    scheduleAttempt(Math.max(1, attemptCount));
                }
            }
        }
    }
}
