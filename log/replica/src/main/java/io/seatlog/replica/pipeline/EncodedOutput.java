package io.seatlog.replica.pipeline;

import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.runtime.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * An output of the protocol, with the bytes of each of its transmissions.
 *
 * @param recordBytes an estimate, since the log stage encodes the records into one buffer, which saves a copy
 */
public record EncodedOutput(Output output, long recordBytes, List<byte[]> messages) {
    /** The objects of an output, which are most of the heap that a small one takes. */
    private static final long OVERHEAD_BYTES = 1024;

    private static final long MESSAGE_BYTES = 24;

    static EncodedOutput encodeOutput(Output output, EnvelopeEncoder encoder) {
        long recordBytes = 0;
        for (Output.LogRecord record : output.records()) {
            for (Message message : record.envelope().messages()) {
                recordBytes += MESSAGE_BYTES
                        + (message instanceof Message.Payload(Proposal proposal)
                                ? proposal.batch().getByteCount()
                                : 0);
            }
        }
        List<byte[]> messages = new ArrayList<>(output.transmissions().size());
        output.transmissions().forEach(transmission -> messages.add(encoder.encode(transmission.envelope())));
        return new EncodedOutput(output, recordBytes, messages);
    }

    long countAllBytes() {
        long byteCount = OVERHEAD_BYTES + recordBytes;
        for (byte[] message : messages) {
            byteCount += message.length;
        }
        return byteCount;
    }
}
