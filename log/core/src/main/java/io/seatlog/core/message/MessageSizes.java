package io.seatlog.core.message;

import io.seatlog.core.model.Proposal;
import java.util.ArrayList;
import java.util.List;

/** Keeps envelopes below the 16 MiB that the transport and the log accept. */
public final class MessageSizes {
    /** A batch is closed before it exceeds this. */
    public static final int MAX_BATCH_BYTES = 512 << 10;

    /** An answer to Recover or Pull ends after this many bytes, and the requester asks again for the rest. */
    public static final int MAX_ANSWER_BYTES = 8 << 20;

    /** The most intervals in one request. */
    public static final int MAX_INTERVAL_COUNT = 60_000;

    /** ZGC puts arrays above 256 KiB on pages of up to 32 MiB, for which it grows the heap while other threads wait. */
    public static final int ENVELOPE_BYTES = 240 << 10;

    private static final int HEADER_BYTES = 128;
    private static final int INTERVAL_BYTES = 20;

    private MessageSizes() {}

    public static int estimateBytes(Proposal proposal) {
        return HEADER_BYTES + proposal.batch().getByteCount();
    }

    /** Copies {@code messages} into groups of up to {@code maxBytes}; a larger message is alone in its group. */
    public static List<List<Message>> splitMessages(List<Message> messages, int maxBytes) {
        List<List<Message>> groups = new ArrayList<>(1);
        int groupBytes = maxBytes;
        for (Message message : messages) {
            int byteCount = estimateBytes(message);
            if (groupBytes + byteCount > maxBytes) {
                groups.add(new ArrayList<>());
                groupBytes = 0;
            }
            groups.getLast().add(message);
            groupBytes += byteCount;
        }
        return groups;
    }

    public static int estimateBytes(Message message) {
        return HEADER_BYTES
                + switch (message) {
                    case Message.PreAccept preAccept -> estimateBytes(preAccept.proposal());
                    case Message.Payload payload -> estimateBytes(payload.proposal());
                    case Message.Validate validate ->
                        validate.proposal() == null ? 0 : estimateBytes(validate.proposal());
                    case Message.Accept accept -> accept.proposal() == null ? 0 : estimateBytes(accept.proposal());
                    case Message.SnapshotPart part -> part.data().length;
                    case Message.ValidateOk ok -> INTERVAL_BYTES * ok.suspects().size();
                    case Message.RecoverOk _, Message.Recover _, Message.Pull _ -> ENVELOPE_BYTES;
                    case Message.AcceptNop accept ->
                        INTERVAL_BYTES * accept.intervals().size();
                    case Message.AcceptNopOk ok ->
                        INTERVAL_BYTES * ok.intervals().size();
                    case Message.CommitNop commit ->
                        INTERVAL_BYTES * commit.intervals().size();
                    default -> 0;
                };
    }
}
