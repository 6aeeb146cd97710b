package io.seatlog.core.scenario;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Probe;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.message.Message.ResultReport;

/** One message in transit, with the header of its envelope. */
record Packet(int sender, int receiver, long incarnation, long position, Message message) {
    boolean hasType(Class<? extends Message> type) {
        return type.isInstance(message);
    }

    /** Whether the message only shows that its sender is alive, and carries no instance. */
    boolean isLivenessTraffic() {
        return hasType(Heartbeat.class)
                || hasType(ResultReport.class)
                || hasType(Probe.class)
                || hasType(ProbeReply.class);
    }
}
