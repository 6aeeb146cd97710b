package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.util.concurrent.Future;
import io.seatlog.transport.datagram.MessageSource;

/** Writes messages to a TCP connection, each after its length. */
final class FrameWriter {
    /** The message length, big-endian. */
    static final int HEADER_BYTES = Integer.BYTES;

    private FrameWriter() {}

    static ByteBuf encodeFrame(byte[] message, ByteBuf output) {
        return output.writeInt(message.length).writeBytes(message);
    }

    /** Writes until {@code source} is empty or {@code channel} is not writable, and returns the number of frames. */
    static int writeMessages(MessageSource source, Channel channel) {
        int frameCount = 0;
        try {
            byte[] message;
            while (channel.isWritable() && (message = source.pollMessage()) != null) {
                ByteBuf output = channel.alloc().directBuffer(HEADER_BYTES + message.length);
                channel.write(encodeFrame(message, output)).addListener(FrameWriter::reportWriteFailure);
                frameCount++;
            }
            channel.flush();
        } catch (OutOfMemoryError e) {
            channel.pipeline().fireExceptionCaught(e);
        }
        return frameCount;
    }

    private static void reportWriteFailure(Future<? super Void> write) {
        Channel channel = ((ChannelFuture) write).channel();
        if (!write.isSuccess() && channel.isActive()) {
            channel.pipeline().fireExceptionCaught(write.cause());
        }
    }
}
