package io.seatlog.peer;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Limits the unanswered bytes to one peer, and holds further requests in order. JRaft sends a whole backlog at once and
 * expects TCP's backpressure, whereas the transport drops what exceeds its queue. Thread-safe.
 */
final class RequestWindow {
    private final long maxBytes;
    private final Consumer<byte[]> output;
    private final SequencedMap<Long, byte[]> waitingRequests = new LinkedHashMap<>();
    private final Map<Long, Integer> sentByteCounts = new HashMap<>();
    private long sentBytes;

    RequestWindow(long maxBytes, Consumer<byte[]> output) {
        this.maxBytes = maxBytes;
        this.output = output;
    }

    synchronized void addRequest(long callId, byte[] request) {
        waitingRequests.put(callId, request);
        sendRequests();
    }

    /** Call it when the call has its response or has timed out. */
    synchronized void removeRequest(long callId) {
        waitingRequests.remove(callId);
        Integer byteCount = sentByteCounts.remove(callId);
        sentBytes -= byteCount == null ? 0 : byteCount;
        sendRequests();
    }

    private void sendRequests() {
        while (sentBytes < maxBytes && !waitingRequests.isEmpty()) {
            Map.Entry<Long, byte[]> request = waitingRequests.pollFirstEntry();
            sentByteCounts.put(request.getKey(), request.getValue().length);
            sentBytes += request.getValue().length;
            output.accept(request.getValue());
        }
    }
}
