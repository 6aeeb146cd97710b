package io.seatlog.client.internal;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** An uplink that serves the connections round-robin, one command at a time, so a ping overtakes their backlogs. */
final class FairUplink {
    private record Packet(long durationNanos, Runnable onSent) {}

    private final VirtualScheduler scheduler;
    private final long commandNanos;
    /** The first packet of the first queue is being sent. */
    private final Queue<Queue<Packet>> activeQueues = new ArrayDeque<>();

    FairUplink(VirtualScheduler scheduler, long commandMillis) {
        this.scheduler = scheduler;
        commandNanos = TimeUnit.MILLISECONDS.toNanos(commandMillis);
    }

    void connectReplica(FakeReplica replica) {
        Queue<Packet> queue = new ArrayDeque<>();
        replica.uplinkDelayNanos = batch -> 0;
        replica.uplink = (batch, delivery) -> {
            boolean wasEmpty = queue.isEmpty();
            for (int index = 0; index < batch.getOwnersCount(); index++) {
                queue.add(new Packet(commandNanos, () -> {}));
            }
            queue.add(new Packet(0, delivery));
            if (wasEmpty) {
                activeQueues.add(queue);
                if (activeQueues.size() == 1) {
                    sendNextPacket();
                }
            }
        };
    }

    private void sendNextPacket() {
        scheduler.scheduleTask(activeQueues.element().element().durationNanos(), () -> {
            Queue<Packet> queue = activeQueues.remove();
            queue.remove().onSent().run();
            if (!queue.isEmpty()) {
                activeQueues.add(queue);
            }
            if (!activeQueues.isEmpty()) {
                sendNextPacket();
            }
        });
    }
}
