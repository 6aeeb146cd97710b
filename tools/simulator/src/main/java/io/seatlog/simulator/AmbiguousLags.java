package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The lag that a start without a majority of correct clocks excuses, per replica and beyond the bound of all replicas. Only
 * a replica that starts, or samples no such majority, may follow that time. It must return once the clocks prove a later one.
 */
final class AmbiguousLags {
    /** A replica ignores a running time that is further beyond the supported time. */
    private static final long MAX_LAG_PER_START = 1800 * MILLISECOND;

    /** A replica leaves a smaller lag to the slew. */
    private static final long MAX_SLEWED_LAG = 250 * MILLISECOND;

    /** The longest round trip of a sample, and its longest age. */
    private static final long WINDOW = 1800 * MILLISECOND;

    private static final long MAX_HEARTBEAT_GAP = 600 * MILLISECOND;

    private static final class ReplicaState {
        boolean isRunning;
        long excusedMicros;

        /** The excused lag of the running time at the start of this process. */
        long rememberedMicros;

        long neededAt;
        long reportedAt;
        long canFollowUntil;

        /** Since when this replica has had the evidence to return. */
        long provenSince;
    }

    private final Context context;
    private final ReplicaState[] states;

    AmbiguousLags(Context context) {
        this.context = context;
        states = new ReplicaState[context.scenario().getReplicaCount()];
        Arrays.setAll(states, _ -> new ReplicaState());
    }

    void onStarted(int replica) {
        states[replica].excusedMicros = getExcusedMicros(1 << replica);
        states[replica].isRunning = true;
    }

    void onStopped(int replica) {
        states[replica].isRunning = false;
    }

    /** Returns the highest excused lag of the replicas in {@code replicaMask}. */
    long getExcusedMicros(int replicaMask) {
        return IntStream.range(0, states.length)
                .filter(replica -> (replicaMask >> replica & 1) != 0)
                .mapToObj(replica -> states[replica])
                .filter(state -> state.isRunning || context.getTime() - state.reportedAt <= WINDOW)
                .mapToLong(state -> state.excusedMicros)
                .reduce(0, Math::max);
    }

    /**
     * Takes the first established time of a start.
     *
     * @param ambiguousMicros how much of {@code lagMicros} a slow clock among too few can have caused
     */
    void onEstablished(int replica, long lagMicros, long ambiguousMicros) {
        long runningMicros = getExcusedMicros(-1);
        long maxMicros = Math.clamp(ambiguousMicros, runningMicros, runningMicros + MAX_LAG_PER_START);
        ReplicaState state = states[replica];
        state.excusedMicros = Math.clamp(lagMicros, 0, maxMicros);
        state.rememberedMicros = runningMicros;
        state.neededAt = context.getTime();
        state.provenSince = context.getTime();
    }

    /** Takes an established time. The replica may have followed a peer unless it samples a majority of correct clocks. */
    void onLag(int replica, long lagMicros, boolean hasCorrectMajority) {
        ReplicaState state = states[replica];
        long now = context.getTime();
        if (!hasCorrectMajority || now - state.reportedAt > MAX_HEARTBEAT_GAP) {
            state.provenSince = now;
        }
        state.reportedAt = now;
        state.canFollowUntil = hasCorrectMajority ? state.canFollowUntil : now + MAX_HEARTBEAT_GAP;
        if (now < state.canFollowUntil && lagMicros > state.excusedMicros) {
            state.excusedMicros = Math.min(lagMicros, getExcusedMicros(-1));
        }
        if (lagMicros > MAX_SLEWED_LAG) {
            state.neededAt = now;
        } else if (now - state.neededAt > WINDOW) {
            state.excusedMicros = Math.clamp(lagMicros, 0, state.excusedMicros);
        }
    }

    /** Ends the excuse as far as the replica remembers a later time, or samples one from {@code establishedPeerMask}. */
    void expireExcuse(int replica, int establishedPeerMask) {
        ReplicaState state = states[replica];
        long remainingMicros = IntStream.range(0, states.length)
                .filter(peer -> (establishedPeerMask >> peer & 1) != 0)
                .mapToLong(peer -> states[peer].excusedMicros)
                .reduce(state.rememberedMicros + MAX_SLEWED_LAG, Math::min);
        if (remainingMicros >= state.excusedMicros) {
            state.provenSince = context.getTime();
        } else if (context.getTime() - state.provenSince > WINDOW) {
            state.excusedMicros = remainingMicros;
        }
    }
}
