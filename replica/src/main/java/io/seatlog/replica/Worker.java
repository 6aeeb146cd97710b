package io.seatlog.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A thread that processes its queue in turns of many items. Its producers bound the queue. */
final class Worker<T> {
    static final long NO_TIMEOUT = Long.MAX_VALUE;
    private static final int MAX_ITEMS_PER_TURN = 1024;

    interface Turn<T> {
        /** Processes {@code items}, which may be empty, and returns the longest time until the next turn. */
        long runTurn(List<T> items);
    }

    private final Queue<T> queue = new ConcurrentLinkedQueue<>();
    private final Thread thread;
    private volatile boolean isParked;
    private volatile boolean isStopped;

    Worker(String name, Turn<T> turn, Consumer<Throwable> onFailure) {
        thread = Thread.ofPlatform()
                .name("seatlog-" + name)
                .daemon()
                .uncaughtExceptionHandler((_, cause) -> onFailure.accept(cause))
                .unstarted(() -> runTurns(turn));
    }

    void start() {
        thread.start();
    }

    void add(T item) {
        queue.add(item);
        if (isParked) {
            LockSupport.unpark(thread);
        }
    }

    /** Adds an item that can wait for the next turn. */
    void addWithoutWakeup(T item) {
        queue.add(item);
    }

    void requestStop() {
        isStopped = true;
        LockSupport.unpark(thread);
    }

    void awaitStop() {
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void runTurns(Turn<T> turn) {
        List<T> items = new ArrayList<>();
        while (!isStopped) {
            for (T item = queue.poll(); item != null; item = items.size() < MAX_ITEMS_PER_TURN ? queue.poll() : null) {
                items.add(item);
            }
            long timeoutNanos = turn.runTurn(items);
            items.clear();
            isParked = true;
            if (queue.isEmpty() && !isStopped) {
                LockSupport.parkNanos(timeoutNanos);
            }
            isParked = false;
        }
    }
}
