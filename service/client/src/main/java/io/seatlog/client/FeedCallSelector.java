package io.seatlog.client;

import io.netty.channel.EventLoopGroup;
import io.seatlog.api.WatchRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The concurrent {@link FeedCall}s from one cursor, until one of them delivers a byte. A call outlives an attempt that
 * times out, because a new connection may be just as slow. Not thread-safe.
 */
final class FeedCallSelector {
    private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final int MAX_ATTEMPT_TIMEOUTS_PER_CALL = 5;

    private final ClientOptions options;
    private final EndpointSlots slots;
    private final EventLoopGroup loopGroup;
    private final Map<Integer, FeedCall> callsByEndpoint = new HashMap<>();
    private final Map<FeedCall, Long> attemptStartNanos = new LinkedHashMap<>();
    private final Semaphore callEvents = new Semaphore(0);

    FeedCallSelector(ClientOptions options, EventLoopGroup loopGroup) {
        this.options = options;
        slots = new EndpointSlots(options.endpoints(), () -> {});
        this.loopGroup = loopGroup;
    }

    EndpointSlots getSlots() {
        return slots;
    }

    void queryMembersIfDue(FeedCall call, Duration interval) {
        slots.queryMembersIfDue(slots.getEndpoint(call.endpointIndex), call.getChannel(), interval);
    }

    int getAttemptCount() {
        return attemptStartNanos.size();
    }

    boolean isAttemptDue() {
        return attemptStartNanos.values().stream()
                .allMatch(startNanos -> System.nanoTime() - startNanos >= HEDGE_DELAY_NANOS);
    }

    void startAttempt(int endpointIndex, WatchRequest request) {
        FeedCall call = callsByEndpoint.get(endpointIndex);
        if (call != null
                && (call.hasEnded()
                        || call.readClockNanos() / MAX_ATTEMPT_TIMEOUTS_PER_CALL
                                >= options.attemptTimeout().toNanos())) {
            call.close();
            call = null;
        }
        if (call == null) {
            Endpoint endpoint = slots.getEndpoint(endpointIndex);
            var channel = ChannelFactory.createChannel(endpoint, options.credentials(), loopGroup.next(), slots);
            call = new FeedCall(endpointIndex, channel, request, callEvents::release);
            callsByEndpoint.put(endpointIndex, call);
            // A removed member delivers no byte of the feed, but names the members.
            queryMembersIfDue(call, Duration.ZERO);
        }
        attemptStartNanos.put(call, System.nanoTime());
    }

    /** Returns early once a call has delivered its first byte or has ended. */
    void awaitCallEvent(long timeoutNanos) throws InterruptedException {
        if (callEvents.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS)) {
            callEvents.drainPermits();
        }
    }

    /** If a call has delivered a byte, closes all others and passes it to the caller. */
    @Nullable
    FeedCall pollRespondingCall() {
        FeedCall call = callsByEndpoint.values().stream()
                .filter(FeedCall::hasReceivedBytes)
                .findFirst()
                .orElse(null);
        if (call != null) {
            callsByEndpoint.remove(call.endpointIndex);
            closeCalls();
        }
        return call;
    }

    /** Ends one attempt whose call has ended or timed out without a byte, and returns that call. */
    @Nullable
    FeedCall pollFailedAttempt() {
        FeedCall call = attemptStartNanos.entrySet().stream()
                .filter(attempt -> attempt.getKey().hasEnded()
                        || System.nanoTime() - attempt.getValue()
                                >= options.attemptTimeout().toNanos())
                .map(Map.Entry::getKey)
                .filter(candidate -> !candidate.hasReceivedBytes())
                .findFirst()
                .orElse(null);
        if (call != null) {
            attemptStartNanos.remove(call);
            if (call.hasEnded()) {
                call.close();
            }
        }
        return call;
    }

    void closeCalls() {
        callsByEndpoint.values().forEach(FeedCall::close);
        callsByEndpoint.clear();
        attemptStartNanos.clear();
    }
}
