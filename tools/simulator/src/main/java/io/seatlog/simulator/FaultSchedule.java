package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;

/** The faults of a latency simulation. */
enum FaultSchedule {
    NONE,
    /** One replica is killed, and restarts 10 s later. */
    KILL,
    /** One replica pauses for 10 s. */
    PAUSE,
    /** A random replica pauses for 50 to 400 ms, 0.7 to 2.5 s after the previous one resumed. */
    STUTTER;

    record Outage(int replica, long startMicros, long endMicros) {}

    /** Returns outages in order of time, which do not overlap. */
    List<Outage> drawOutages(SeededRandom random, long loadStartMicros, long loadEndMicros) {
        return switch (this) {
            case NONE -> List.of();
            case KILL, PAUSE -> {
                long start = loadStartMicros + random.drawUniform(2 * SECOND, 4 * SECOND);
                yield List.of(new Outage(random.drawIndex(Regions.COUNT), start, start + 10 * SECOND));
            }
            case STUTTER -> drawStutter(random, loadStartMicros, loadEndMicros);
        };
    }

    void setFailed(SimulatedServer server, boolean isFailed) {
        if (this != KILL) {
            server.setPaused(isFailed);
        } else if (isFailed) {
            server.killProcess();
        } else {
            server.startProcess();
        }
    }

    private static List<Outage> drawStutter(SeededRandom random, long loadStartMicros, long loadEndMicros) {
        List<Outage> outages = new ArrayList<>();
        long end = loadStartMicros;
        while (true) {
            long start = end + random.drawUniform(700 * MILLISECOND, 2_500 * MILLISECOND);
            end = start + random.drawUniform(50 * MILLISECOND, 400 * MILLISECOND);
            if (end > loadEndMicros) {
                return outages;
            }
            outages.add(new Outage(random.drawIndex(Regions.COUNT), start, end));
        }
    }
}
