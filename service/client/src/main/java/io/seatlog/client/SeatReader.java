package io.seatlog.client;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.client.internal.Backoff;
import io.seatlog.client.internal.ClientCore;
import io.seatlog.client.internal.ReplicaConnection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Runs unary reads with failover. A read changes nothing, so any attempt can be repeated. */
final class SeatReader {
    private static final int MAX_CONCURRENT_READS = 10_000;
    static final Set<Status.Code> PERMANENT_FAILURES =
            Set.of(Status.Code.UNAUTHENTICATED, Status.Code.PERMISSION_DENIED, Status.Code.UNIMPLEMENTED);

    private final ClientOptions options;
    private final ClientCore core;
    private final List<GrpcChannel> channels;
    private final EventLoop loop;
    private final Set<Read<?, ?>> pendingReads = ConcurrentHashMap.newKeySet();

    SeatReader(ClientOptions options, ClientCore core, List<GrpcChannel> channels, EventLoop loop) {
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
        private Status lastFailure = Status.UNAVAILABLE.withDescription("no replica is reachable");
        private long triedReplicas;
        private int attemptCount;
        private int endedAttemptCount;

        Read(MethodDescriptor<Q, R> method, Q request) {
            this.method = method;
            this.request = request;
        }

        void sendAttempt() {
            if (future.isDone()) {
                return;
            }
            long remainingNanos = deadlineNanos - System.nanoTime();
            ReplicaConnection replica = core.getReplicas().selectReplica(triedReplicas, System.nanoTime());
            if (remainingNanos <= 0) {
                future.completeExceptionally(lastFailure.asRuntimeException());
            } else if (replica == null) {
                scheduleAttempt(Backoff.computeDelayNanos(1, 0, ThreadLocalRandom.current()));
            } else {
                attemptCount++;
                triedReplicas |= replica.bit;
                callReplica(
                        replica,
                        Math.min(remainingNanos, options.attemptTimeout().toNanos()));
            }
        }

        private void callReplica(ReplicaConnection replica, long timeoutNanos) {
            int attemptNumber = attemptCount;
            // A seat map is large enough to delay the answer to a ping, so each of its hedges could cause the next.
            boolean canHedge = method.equals(SeatLogGrpc.getGetSeatMethod()) && attemptCount < options.maxAttempts();
            Runnable endWatch = canHedge
                    ? core.watchUnaryCall(replica, () -> endAttempt(attemptNumber, this::sendAttempt))
                    : () -> {};
            GrpcChannel channel = channels.get(replica.index);
            channel.callUnary(
                    method,
                    request,
                    timeoutNanos,
                    response -> {
                        endWatch.run();
                        future.complete(response);
                    },
                    status -> {
                        endWatch.run();
                        endAttempt(attemptNumber, () -> handleFailure(status));
                    });
        }

        /** An attempt can be hedged and then fail, but has only one successor. */
        private void endAttempt(int attemptNumber, Runnable continuation) {
            if (endedAttemptCount < attemptNumber) {
                endedAttemptCount = attemptNumber;
                continuation.run();
            }
        }

        private void handleFailure(Status status) {
            lastFailure = status;
            if (status.getCode() == Status.Code.INVALID_ARGUMENT) {
                future.completeExceptionally(new IllegalArgumentException(status.getDescription()));
            } else if (PERMANENT_FAILURES.contains(status.getCode()) || attemptCount >= options.maxAttempts()) {
                future.completeExceptionally(status.asRuntimeException());
            } else {
                scheduleAttempt(Backoff.computeDelayNanos(attemptCount, 0, ThreadLocalRandom.current()));
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored")
        private void scheduleAttempt(long delayNanos) {
            loop.schedule(
                    this::sendAttempt, Math.min(delayNanos, deadlineNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
        }
    }
}
