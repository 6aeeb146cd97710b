package io.seatlog.catalog.state;

/** Switches between variants every 100 windows, and times each. */
public final class X {
    static final String[] NAMES = {"base", "writeAll", "writeHeader", "oneThread", "cleanupOnCaller", "writeCells", "noPrefetch2"};
    static int v;
    static long zero;
    static long windowCount;
    static final long[][] T = new long[NAMES.length][16];
    static final long[][] L = new long[8][32];

    static void endWindow(long nanos, int count) {
        if (windowCount % 100 >= 10 && windowCount > 14_000) {
            long[] t = T[v];
            t[0] += count;
            t[1] += nanos;
            t[2] += L[0][16];
            t[3] += L[0][17];
            t[4] += L[0][18];
            for (int i = 1; i < 4; i++) {
                t[5] += L[i][17];
                t[6] += L[i][18];
            }
            t[7] += L[4][17];
        }
        for (long[] l : L) {
            l[16] = l[17] = l[18] = 0;
        }
        if (++windowCount % 100 == 0) {
            v = java.util.concurrent.ThreadLocalRandom.current().nextInt(NAMES.length - 1);
        }
    }

    public static void print() {
        for (int i = 0; i < NAMES.length - 1; i++) {
            long[] t = T[i];
            long n = Math.max(1, t[0]);
            System.out.printf("%16s window %d; lane0 %d%% prefetch %d exec %d; others prefetch %d exec %d; cleanup %d%n", NAMES[i], t[1] / n, 100 * t[2] / n, t[3] / n, t[4] / n, t[5] / n, t[6] / n, t[7] / n);
        }
    }
}
