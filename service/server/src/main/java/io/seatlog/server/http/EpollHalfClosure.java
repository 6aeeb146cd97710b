package io.seatlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.AbstractEpollStreamChannel;
import io.netty.channel.epoll.Native;
import java.lang.reflect.Method;

/**
 * Works around a bug of Netty 4.2.21: it removes a socket from epoll once its event mask is empty, as it is after the
 * end of input, and every later change of the mask fails with ENOENT. See journal/half-close-loses-responses.md.
 */
final class EpollHalfClosure {
    private EpollHalfClosure() {}

    /** Call it at the end of input. EPOLLET keeps the mask non-empty, and requests no event. */
    static void keepRegistration(Channel channel) throws ReflectiveOperationException {
        if (channel instanceof AbstractEpollStreamChannel) {
            Method setFlag = AbstractEpollStreamChannel.class.getSuperclass().getDeclaredMethod("setFlag", int.class);
            setFlag.setAccessible(true);
            setFlag.invoke(channel, Native.EPOLLET);
        }
    }
}
