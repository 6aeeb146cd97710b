package io.seatlog.core.protocol.epoch;

import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.MessageSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The first envelopes of the next epoch, which arrive while this replica finishes its own. A retransmission would cost a round trip. */
final class EarlyEnvelopes {
    private record Entry(int senderId, Envelope envelope) {}

    private final List<Entry> entries = new ArrayList<>();
    private long freeBytes;

    EarlyEnvelopes(long maxBytes) {
        freeBytes = maxBytes;
    }

    void addEnvelope(int senderId, Envelope envelope) {
        freeBytes -= envelope.messages().stream()
                .mapToLong(MessageSizes::estimateBytes)
                .sum();
        if (freeBytes >= 0 && !envelope.messages().isEmpty()) {
            entries.add(new Entry(senderId, envelope));
        }
    }

    void deliverEnvelopes(BiConsumer<Integer, Envelope> receiver) {
        entries.forEach(entry -> receiver.accept(entry.senderId, entry.envelope));
        entries.clear();
    }
}
