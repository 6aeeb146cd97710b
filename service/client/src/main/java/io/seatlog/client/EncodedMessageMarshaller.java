package io.seatlog.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Passes encoded messages to and from gRPC, with one copy each. */
final class EncodedMessageMarshaller implements MethodDescriptor.Marshaller<ByteString> {
    @Override
    public InputStream stream(ByteString message) {
        return new MessageStream(message);
    }

    @Override
    public ByteString parse(InputStream stream) {
        try {
            if (!(stream instanceof KnownLength)) {
                return ByteString.readFrom(stream);
            }
            byte[] bytes = new byte[stream.available()];
            return UnsafeByteOperations.unsafeWrap(bytes, 0, stream.readNBytes(bytes, 0, bytes.length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class MessageStream extends FilterInputStream implements Drainable, KnownLength {
        private final ByteString message;

        MessageStream(ByteString message) {
            super(message.newInput());
            this.message = message;
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int byteCount = available();
            // ByteString.writeTo(OutputStream) would first make a defensive copy.
            CodedOutputStream output = CodedOutputStream.newInstance(target, 0);
            output.writeRawBytes(message.substring(message.size() - byteCount));
            output.flush();
            skipNBytes(byteCount);
            return byteCount;
        }
    }
}
