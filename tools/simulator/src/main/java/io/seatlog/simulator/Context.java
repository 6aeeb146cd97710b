package io.seatlog.simulator;

/** What all parts of one simulation share. */
record Context(Scenario scenario, SeededRandom random, Scheduler scheduler, Trace trace) {
    long getTime() {
        return scheduler.getTime();
    }
}
