package io.seatlog.server.stream;

import io.grpc.stub.ServerCallStreamObserver;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a gRPC stream from a thread of its own, which blocks while the client does not read. */
public final class StreamSender<T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamSender.class);

    // Polling spares the executor thread a system call per event.
    public static final long POLL_INTERVAL_MILLIS = 10;

    /** Produces the messages of a stream. It is interrupted when the call has ended. */
    public interface Producer {
        void sendMessages() throws InterruptedException;
    }

    private final ServerCallStreamObserver<T> call;

    /**
     * Call this and {@link #startThread} before the service method returns.
     *
     * @param maxUnsentBytes with this much unsent, {@link #sendMessage} blocks
     */
    public StreamSender(ServerCallStreamObserver<T> call, int maxUnsentBytes) {
        this.call = call;
        call.setOnReadyThreshold(maxUnsentBytes);
    }

    /** Runs {@code producer}, and then {@code onExit} however it ends. */
    public void startThread(String threadName, Producer producer, Runnable onExit) {
        Thread thread = Thread.ofPlatform().daemon().name(threadName).unstarted(() -> {
            try {
                producer.sendMessages();
            } catch (InterruptedException _) {
                // The call has ended.
            } catch (RuntimeException exception) {
                // An uncaught exception would end the process.
                LOGGER.error("The stream of the thread {} has failed", threadName, exception);
                call.onError(exception);
            } finally {
                onExit.run();
            }
        });
        call.setOnCancelHandler(thread::interrupt);
        // gRPC closes the call itself after a malformed request.
        call.setOnCloseHandler(thread::interrupt);
        thread.start();
    }

    public boolean isCancelled() {
        return call.isCancelled();
    }

    public void waitUntilReady() throws InterruptedException {
        while (!call.isReady()) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    public void sendMessage(T message) throws InterruptedException {
        waitUntilReady();
        call.onNext(message);
    }
}
