package io.seatlog.replica.pipeline;

import io.seatlog.applier.Helpers;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.protocol.runtime.Output;
import java.util.List;
import java.util.function.IntPredicate;

/** The processors, clocks and links of a machine, real or simulated. */
public interface Environment {
    /** Arranges the steps of {@code stage}. None may run before the pipeline's constructor has returned. */
    <T> StageQueue<T> scheduleStage(Stage<T> stage);

    Helpers createExecutorHelpers();

    /** Returns a positive time that never decreases. */
    long readMonotonicMicros();

    long readWallMicros();

    /** @param message the encoded envelope of {@code transmission} */
    void sendMessage(Output.Transmission transmission, byte[] message);

    /** See {@link io.seatlog.transport.Transport#deferReceiving}. */
    default void deferMessages(long delayMicros, IntPredicate isCritical) {}

    /** See {@link io.seatlog.transport.Transport#getQueueDelayMicros}. */
    default long getLinkDelayMicros(int peer) {
        return 0;
    }

    /** Whether the messages to some peer go through a forwarder. */
    default boolean hasRelayedRoute() {
        return false;
    }

    /** Connects to the replicas of {@code epoch} and to the former ones, before its first message. It is not called for the first epoch. */
    default void startEpoch(Epoch epoch, List<Member> formerMembers) {}

    /** Sees each output in the step that creates it. */
    default void observeOutput(Output output) {}

    /** Sees each output just before its release. */
    default void observeDurableOutput(Output output) {}
}
