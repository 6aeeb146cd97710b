package io.seatlog.core.message;

import java.util.List;

/**
 * One transport message, or one record of the write-ahead log.
 *
 * @param incarnation how often the author has rejoined after losing its disk
 * @param position the number of the author's latest log record, which is durable before the envelope is sent
 */
public record Envelope(EpochTag epoch, long incarnation, long position, List<Message> messages) {
    /** Creates an envelope of the first epoch. */
    public Envelope(long incarnation, long position, List<Message> messages) {
        this(EpochTag.FIRST, incarnation, position, messages);
    }

    public Envelope withMessages(List<Message> newMessages) {
        return new Envelope(epoch, incarnation, position, newMessages);
    }
}
