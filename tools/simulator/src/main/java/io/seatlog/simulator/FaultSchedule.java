package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The faults of a latency simulation. */
enum FaultSchedule {
    NONE,
    /** One replica is killed, and restarts 10 s later. */
    KILL,
    /** One replica pauses for 10 s. */
    PAUSE,
    /** A random replica pauses for 50 to 400 ms, 0.7 to 2.5 s after the previous one resumed. */
    STUTTER,
    /** One link is cut in both directions for 10 s. */
    CUT_LINK,
    /** One replica cannot send for 5 s, and later cannot receive for 5 s. */
    ONE_WAY_CUTS,
    /** One replica is cut off from its peers for 1 s of every 2 s. */
    FLAPPING,
    /** For 10 s, only the links of one replica work. */
    STAR,
    /** For 10 s, only a chain of links works. */
    LINK_CHAIN,
    /** For 10 s, only a triangle of links works, with a chain of two more at one corner. */
    TRIANGLE_TAIL,
    /** See {@link Isolation}. */
    ISOLATED_REGIONS;

    record Outage(int replica, long startMicros, long endMicros) {}

    /** Returns outages in order of time, which do not overlap. */
    List<Outage> drawOutages(SeededRandom random, long loadStartMicros, long loadEndMicros) {
        return switch (this) {
            case NONE, CUT_LINK, ONE_WAY_CUTS, FLAPPING, STAR, LINK_CHAIN, TRIANGLE_TAIL, ISOLATED_REGIONS -> List.of();
            case KILL, PAUSE -> {
                long start = loadStartMicros + random.drawUniform(2 * SECOND, 4 * SECOND);
                yield List.of(new Outage(random.drawIndex(Regions.COUNT), start, start + 10 * SECOND));
            }
            case STUTTER -> drawStutter(random, loadStartMicros, loadEndMicros);
        };
    }

    void scheduleCuts(LinkCuts cuts) {
        switch (this) {
            case CUT_LINK -> cuts.scheduleCuts(0, 10, (from, to) -> from + to == 1);
            case ONE_WAY_CUTS -> {
                cuts.scheduleCuts(0, 5, (from, _) -> from == 0);
                cuts.scheduleCuts(9, 14, (_, to) -> to == 0);
            }
            case FLAPPING -> {
                for (int second = 0; second < 14; second += 2) {
                    cuts.scheduleCuts(second, second + 1, (from, to) -> from == 0 || to == 0);
                }
            }
            case STAR -> cuts.scheduleCuts(0, 10, (from, to) -> from != 0 && to != 0);
            case LINK_CHAIN -> cuts.scheduleCuts(0, 10, (from, to) -> Math.abs(from - to) > 1);
            case TRIANGLE_TAIL ->
                cuts.scheduleCuts(0, 10, (from, to) -> Math.abs(from - to) > 1 && Math.max(from, to) > 2);
            default -> {}
        }
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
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
