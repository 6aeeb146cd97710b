package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The memory and CPU time of one replica, accumulated over the processes that have run it. Not thread-safe. */
final class ResourceUsage {
    private static final Path PROC = Path.of("/proc");
    private static final boolean HAS_PROC = Files.isDirectory(PROC);
    private static final Pattern RSS_PATTERN = Pattern.compile("VmRSS:\\s*(\\d+)");
    private static final Pattern PEAK_RSS_PATTERN = Pattern.compile("VmHWM:\\s*(\\d+)");
    private static final Pattern PS_PATTERN = Pattern.compile("(\\d+)");

    private long rssKib;
    private long peakRssKib;
    private long sampledPid;
    private Duration sampledProcessCpuTime = Duration.ZERO;
    private Duration earlierProcessesCpuTime = Duration.ZERO;

    void sampleProcess(ProcessHandle process) {
        if (process.pid() != sampledPid) {
            sampledPid = process.pid();
            earlierProcessesCpuTime = earlierProcessesCpuTime.plus(sampledProcessCpuTime);
            sampledProcessCpuTime = Duration.ZERO;
        }
        sampledProcessCpuTime = process.info().totalCpuDuration().orElse(sampledProcessCpuTime);
        try {
            if (HAS_PROC) {
                String status = Files.readString(PROC.resolve(process.pid() + "/status"));
                rssKib = findNumber(RSS_PATTERN, status);
                peakRssKib = Math.max(peakRssKib, findNumber(PEAK_RSS_PATTERN, status));
            } else {
                Process ps = new ProcessBuilder("ps", "-o", "rss=", "-p", Long.toString(process.pid())).start();
                rssKib = findNumber(PS_PATTERN, new String(ps.getInputStream().readAllBytes(), UTF_8));
            }
        } catch (IOException processHasExited) {
            rssKib = 0;
        }
        peakRssKib = Math.max(peakRssKib, rssKib);
    }

    void recordNoProcess() {
        rssKib = 0;
    }

    long getRssMib() {
        return Math.ceilDiv(rssKib, 1024);
    }

    long getPeakRssMib() {
        return Math.ceilDiv(peakRssKib, 1024);
    }

    double getCpuSeconds() {
        return earlierProcessesCpuTime.plus(sampledProcessCpuTime).toMillis() / 1000.0;
    }

    private static long findNumber(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }
}
