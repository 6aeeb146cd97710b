package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;

import io.seatlog.simulator.Scenario.ClockFaults;

/** Steps wall clocks and monotonic clocks, and suspends machines. */
final class ClockFaultInjector {
    /** The largest error of a correct clock. */
    private static final long HOUR = 3600 * SECOND;

    private static final long YEAR = 365 * 24 * HOUR;

    private final Cluster cluster;
    private final SeededRandom random;
    private final ClockFaults mode;

    /** The replicas whose clocks can be wrong. */
    private final int faultyMask;

    ClockFaultInjector(Cluster cluster) {
        this.cluster = cluster;
        Scenario scenario = cluster.context.scenario();
        random = cluster.context.random();
        mode = scenario.clockFaults();
        int maxMinoritySize = (scenario.getReplicaCount() - 1) / 2;
        faultyMask = switch (mode) {
            case SKEW -> 0;
            case WRONG_MINORITY -> random.chooseBits(scenario.getAllMask(), 1 + random.drawIndex(maxMinoritySize));
            case WRONG_MAJORITY -> scenario.getAllMask();
        };
    }

    /** A cluster that starts with a wrong majority has no correct time to keep, so most start with correct clocks. */
    void initializeClocks() {
        boolean canBeWrong = mode == ClockFaults.WRONG_MINORITY || random.drawBoolean(0.2);
        for (Host host : cluster.hosts) {
            setWallOffset(host, canBeWrong && isFaulty(host) ? drawError() : drawSkew());
        }
    }

    /** Steps the clock of {@code host}, and sometimes those in {@code targetMask} that share its time source. */
    void stepClocks(Host host, int targetMask) {
        ReplicaProcess process = host.getProcess();
        if (!isFaulty(host)) {
            setWallOffset(host, drawSkew());
        } else if (process != null && random.drawBoolean(Integer.bitCount(faultyMask) == 1 ? 0.5 : 0.05)) {
            long jumpMicros = Math.abs(drawError());
            host.printEvent("has its monotonic clock advanced by " + Trace.formatSeconds(jumpMicros));
            process.advanceMonotonicClock(jumpMicros);
            cluster.checkers.times.onMonotonicJump(host.index, jumpMicros);
        } else {
            long errorMicros = drawError();
            int sharedMask = random.chooseBits(faultyMask & targetMask, random.drawIndex(cluster.hosts.size() + 1));
            cluster.listHosts(sharedMask | 1 << host.index).forEach(other -> setWallOffset(other, errorMicros));
        }
    }

    /** Returns false if the replica is down. A faulty wall clock may stand still too. */
    boolean suspendMachine(Host host, long durationMicros) {
        ReplicaProcess process = host.getProcess();
        if (process == null) {
            return false;
        }
        host.printEvent("is suspended for " + Trace.formatSeconds(durationMicros));
        process.suspendMachine();
        cluster.checkers.times.onSuspension(host.index, durationMicros);
        if (isFaulty(host) && random.drawBoolean(0.5)) {
            setWallOffset(host, host.clockOffsetMicros - durationMicros);
        }
        host.scheduleAction(durationMicros, () -> process.setPaused(false));
        return true;
    }

    /** The cluster must make progress whether or not its clocks are corrected. */
    void healClocks() {
        if (random.drawBoolean(0.5)) {
            cluster.listHosts(faultyMask).forEach(host -> setWallOffset(host, 0));
        }
    }

    private boolean isFaulty(Host host) {
        return (faultyMask >> host.index & 1) != 0;
    }

    private long drawSkew() {
        return random.drawUniform(-Scenario.MAX_SKEW, Scenario.MAX_SKEW);
    }

    private long drawError() {
        long maxError = random.chooseValue(Scenario.MAX_SKEW, SECOND, 5 * SECOND, HOUR, YEAR);
        return random.drawUniform(-maxError, maxError);
    }

    private void setWallOffset(Host host, long offsetMicros) {
        host.clockOffsetMicros = offsetMicros;
        host.printEvent("has the clock offset " + Trace.formatSeconds(offsetMicros));
        cluster.checkers.times.onWallOffset(host.index, offsetMicros);
    }
}
