package io.seatlog.simulator;

import com.google.protobuf.ByteString;
import io.seatlog.client.internal.ReplicaChannel;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A client's connection to one server: ordered and lossless, with no bandwidth limit. */
final class SimulatedChannel implements ReplicaChannel {
    private final Scheduler scheduler;
    private final SimulatedServer server;
    private final LongSupplier oneWayMicros;

    SimulatedChannel(Scheduler scheduler, SimulatedServer server, LongSupplier oneWayMicros) {
        this.scheduler = scheduler;
        this.server = server;
        this.oneWayMicros = oneWayMicros;
    }

    @Override
    public Stream openStream(StreamListener listener) {
        return new Call(listener);
    }

    /** Calls share no connection state, so there is none to discard. */
    @Override
    public void resetConnection() {}

    /** Carries one event in either direction. */
    private void transmitEvent(Runnable onArrival) {
        scheduler.schedule(oneWayMicros.getAsLong(), onArrival);
    }

    private final class Call implements Stream {
        private final Consumer<ByteString> session;
        private final Runnable onReset;
        private boolean isCancelled;

        Call(StreamListener listener) {
            session = server.createSession(results -> sendToClient(() -> listener.onResults(results)));
            onReset = () -> sendToClient(() -> listener.onClosed("connection reset"));
            transmitEvent(() -> server.acceptCall(onReset));
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void sendCommands(ByteString commands) {
            transmitEvent(() -> server.executeTask(() -> session.accept(commands)));
        }

        @Override
        public void cancelStream(String reason) {
            isCancelled = true;
            transmitEvent(() -> server.endCall(onReset));
        }

        private void sendToClient(Runnable callback) {
            transmitEvent(() -> {
                if (!isCancelled) {
                    callback.run();
                }
            });
        }
    }
}
