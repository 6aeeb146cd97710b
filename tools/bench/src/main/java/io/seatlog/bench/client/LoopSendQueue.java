package io.seatlog.bench.client;

import io.netty.channel.EventLoop;
import io.seatlog.api.Status;
import io.seatlog.client.ResultHandler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * The commands that wait for one event loop. In the loop's task queue, a backlog would delay each write and each answer
 * again, which would be measured as the replica's latency. See journal/late-answers-in-overload.md.
 */
final class LoopSendQueue {
    /** As in the client library, a command that cannot be sent within this time is refused. */
    static final Duration MAX_WAIT = Duration.ofSeconds(1);

    /** Between two turns, the loop writes to the sockets and reads the answers. */
    static final int MAX_COMMANDS_PER_TURN = 128;

    private record Entry(DirectConnection connection, List<DirectCommand> commands, long addedNanos) {}

    private final EventLoop loop;
    private final LongSupplier clockNanos;
    private final ResultHandler handler;
    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    LoopSendQueue(EventLoop loop, LongSupplier clockNanos, ResultHandler handler) {
        this.loop = loop;
        this.clockNanos = clockNanos;
        this.handler = handler;
    }

    /** Thread-safe. */
    void addCommands(Map<DirectConnection, List<DirectCommand>> commandsByConnection) {
        long nowNanos = clockNanos.getAsLong();
        commandsByConnection.forEach((connection, commands) -> entries.add(new Entry(connection, commands, nowNanos)));
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (!entries.isEmpty() && isScheduled.compareAndSet(false, true)) {
            // Unlike execute(), this lets the loop poll its sockets first.
            var _ = loop.schedule(this::runTurn, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void runTurn() {
        for (int sentCount = 0; sentCount < MAX_COMMANDS_PER_TURN && !entries.isEmpty(); ) {
            Entry entry = entries.remove();
            if (clockNanos.getAsLong() - entry.addedNanos > MAX_WAIT.toNanos()) {
                entry.commands.forEach(command -> handler.onResult(command.getTag(), Status.OVERLOADED, 0, 0));
            } else {
                entry.connection.sendCommands(entry.commands);
                sentCount += entry.commands.size();
            }
        }
        isScheduled.set(false);
        scheduleTurn();
    }
}
