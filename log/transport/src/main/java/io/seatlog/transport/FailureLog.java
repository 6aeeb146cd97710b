package io.seatlog.transport;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each distinct connection failure once in ten minutes, because a rejected peer keeps reconnecting. */
final class FailureLog {
    private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
    private static final int MAX_LINES_PER_PERIOD = 256;
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Set<String> loggedLines = new HashSet<>();
    private long periodStartNanos = System.nanoTime();

    /** Closes {@code channel}. An Error, which Netty would swallow, goes to the uncaught exception handler. */
    void closeConnection(Channel channel, String description, Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof Error) {
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), cause);
        } else if (!isDisconnect(cause)) {
            // The JDK wraps some TLS alerts in an exception that says only "Unexpected exception".
            String detail =
                    cause.getCause() == null ? "" : " (" + cause.getCause().getMessage() + ")";
            logOnce("Closed the peer connection " + description + ": " + cause.getMessage() + detail);
        }
        var _ = channel.close();
    }

    static boolean isDisconnect(Throwable cause) {
        return cause instanceof IOException && !(cause instanceof ProtocolException || cause instanceof SSLException);
    }

    synchronized void logOnce(String line) {
        if (System.nanoTime() - periodStartNanos > PERIOD_NANOS) {
            periodStartNanos = System.nanoTime();
            loggedLines.clear();
        }
        if (loggedLines.size() < MAX_LINES_PER_PERIOD && loggedLines.add(line)) {
            LOG.warn(line);
        }
    }
}
