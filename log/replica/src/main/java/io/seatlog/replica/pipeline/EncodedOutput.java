package io.seatlog.replica.pipeline;

import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.protocol.runtime.Output;
import java.util.List;

/** An output of the protocol, with the bytes of each of its records and transmissions. */
public record EncodedOutput(Output output, List<byte[]> records, List<byte[]> messages) {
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
        return sumLengths(records) + sumLengths(messages);
    }

    private static long sumLengths(List<byte[]> arrays) {
        long byteCount = 0;
        for (byte[] array : arrays) {
            byteCount += array.length;
        }
        return byteCount;
    }
}
