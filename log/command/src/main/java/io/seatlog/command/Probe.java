package io.seatlog.command;

/** Experiment: switches the executor's hand-offs every second, and sums its elapsed time by activity. */
public final class Probe {
    public static final String[] NAMES = "cmds steps windows wall lane0 taken await wake join own report capture cpu".split(" ");
    public static final int CMDS = 0, STEPS = 1, WINDOWS = 2, WALL = 3, LANE0 = 4, TAKEN = 5, AWAIT = 6, WAKE = 7, JOIN = 8, OWN = 9, REPORT = 10, CAPTURE = 11, CPU = 12;
    public static final long[] SUMS = new long[NAMES.length];
    public static final String[] VARIANTS = System.getenv().getOrDefault("VARIANTS", "-").split(",");
    public static volatile String variant = "-";

    public static boolean has(char flag) {
        return variant.indexOf(flag) >= 0;
    }

    public static long add(int index, long startNanos) {
        long now = System.nanoTime();
        SUMS[index] += now - startNanos;
        return now;
    }

    static {
        Thread.ofPlatform().daemon().name("probe").start(() -> {
            long[][] totals = new long[VARIANTS.length][NAMES.length];
            int[] seconds = new int[VARIANTS.length];
            boolean isDirty = false;
            while (true) {
                long second = System.currentTimeMillis() / 1000;
                int index = (int) ((second + second / VARIANTS.length * (second / VARIANTS.length)) % VARIANTS.length);
                variant = VARIANTS[index];
                SUMS[CPU] = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
                long[] before = SUMS.clone();
                java.util.concurrent.locks.LockSupport.parkNanos((1000 - System.currentTimeMillis() % 1000) * 1_000_000);
                SUMS[CPU] = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
                if (SUMS[CMDS] - before[CMDS] > 150_000 && SUMS[LANE0] > before[LANE0] + 50_000_000) {
                    seconds[index]++;
                    isDirty = true;
                    for (int field = 0; field < NAMES.length; field++) {
                        totals[index][field] += SUMS[field] - before[field];
                    }
                } else if (isDirty) {
                    isDirty = false;
                    for (int v = 0; v < VARIANTS.length; v++) {
                        System.err.println("PROBE " + VARIANTS[v] + " " + seconds[v] + " " + java.util.Arrays.toString(totals[v]).replaceAll("[\\[\\],]", ""));
                    }
                    totals = new long[VARIANTS.length][NAMES.length];
                    seconds = new int[VARIANTS.length];
                }
            }
        });
    }
}
