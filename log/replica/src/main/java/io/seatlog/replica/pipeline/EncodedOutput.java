package io.seatlog.replica.pipeline;

import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.protocol.runtime.Output;
import java.util.List;

/** An output of the protocol, with the bytes of each of its records and transmissions. */
public record EncodedOutput(Output output, List<byte[]> records, List<byte[]> messages) {
    /** The objects of an output, which are most of the heap that a small one takes. */
    private static final long OVERHEAD_BYTES = 1024;

    static EncodedOutput encodeOutput(Output output, EnvelopeEncoder encoder) {
        return new EncodedOutput(
                output,
                output.records().stream()
                        .map(record -> encoder.encode(record.envelope()))
                        .toList(),
                output.transmissions().stream()
                        .map(transmission -> encoder.encode(transmission.envelope()))
                        .toList());
    }

    long countRecordBytes() {
        return sumLengths(records);
    }

    long countAllBytes() {
        return OVERHEAD_BYTES + sumLengths(records) + sumLengths(messages);
    }

    private static long sumLengths(List<byte[]> arrays) {
        long byteCount = 0;
        for (byte[] array : arrays) {
            byteCount += array.length;
        }
        return byteCount;
    }
}
