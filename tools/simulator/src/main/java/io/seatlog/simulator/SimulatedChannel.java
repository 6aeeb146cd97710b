package io.seatlog.simulator;

import com.google.protobuf.ByteString;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.client.internal.ReplicaChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A client's connection to one server: ordered and lossless, with a constant delay and no bandwidth limit. */
final class SimulatedChannel implements ReplicaChannel {
    private final Scheduler scheduler;
    private final SimulatedServer server;
    private final long oneWayMicros;

    SimulatedChannel(Scheduler scheduler, SimulatedServer server, long oneWayMicros) {
        this.scheduler = scheduler;
        this.server = server;
        this.oneWayMicros = oneWayMicros;
    }

    @Override
    public Stream openStream(int maxUnsentBytes, StreamListener listener) {
        var call = new Call(() -> listener.onClosed("connection reset"));
        call.scheduleCallback(0, listener::onWritable);
        return new Stream() {
            @Override
            public boolean isWritable() {
                return true;
            }

            @Override
            public void sendCommands(ByteString commands) {
                call.sendToServer(() -> server.submitCommands(
                        commands, results -> call.sendToClient(() -> listener.onResults(results))));
            }

            @Override
            public void cancelStream(String reason) {
                call.endCall();
            }
        };
    }

    @Override
    public void requestStatus(long timeoutNanos, Consumer<ReplicaStatus> onStatus, Runnable onFailure) {
        var call = new Call(onFailure);
        call.scheduleCallback(TimeUnit.NANOSECONDS.toMicros(timeoutNanos), call::failCall);
        call.sendToServer(() -> {
            ReplicaStatus status = server.getStatus();
            call.sendToClient(() -> {
                call.endCall();
                onStatus.accept(status);
            });
        });
    }

    /** Calls share no connection state, so there is none to discard. */
    @Override
    public void resetConnection() {}

    private final class Call {
        private final Runnable onFailure;
        private final Runnable onReset;
        private boolean isEnded;

        Call(Runnable onFailure) {
            this.onFailure = onFailure;
            onReset = () -> sendToClient(this::failCall);
            scheduler.schedule(oneWayMicros, () -> server.acceptCall(onReset));
        }

        void sendToServer(Runnable task) {
            scheduler.schedule(oneWayMicros, () -> server.executeTask(task));
        }

        void sendToClient(Runnable callback) {
            scheduleCallback(oneWayMicros, callback);
        }

        void scheduleCallback(long delayMicros, Runnable callback) {
            scheduler.schedule(delayMicros, () -> {
                if (!isEnded) {
                    callback.run();
                }
            });
        }

        void failCall() {
            endCall();
            onFailure.run();
        }

        void endCall() {
            isEnded = true;
            scheduler.schedule(oneWayMicros, () -> server.endCall(onReset));
        }
    }
}
