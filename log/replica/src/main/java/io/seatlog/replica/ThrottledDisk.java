package io.seatlog.replica;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.storage.Disk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Applies the injected bandwidth limit to all writes, so that the log and the snapshots share it. */
final class ThrottledDisk implements Disk {
    /** As under a control group's limit, bandwidth that was unused for this long is still available. */
    private static final long BURST_NANOS = Duration.ofMillis(100).toNanos();

    private final Disk disk;
    private final ReplicaFaults faults;
    private final Ticker ticker;
    private final Consumer<Duration> sleeper;
    private long busyUntilNanos;

    ThrottledDisk(Disk disk, ReplicaFaults faults) {
        this(disk, faults, Ticker.systemTicker(), Uninterruptibles::sleepUninterruptibly);
    }

    ThrottledDisk(Disk disk, ReplicaFaults faults, Ticker ticker, Consumer<Duration> sleeper) {
        this.disk = disk;
        this.faults = faults;
        this.ticker = ticker;
        this.sleeper = sleeper;
        busyUntilNanos = ticker.read();
    }

    @Override
    public void write(String name, long offset, byte[] source, int length) {
        long bytesPerSecond = faults.getDiskBytesPerSecond();
        if (bytesPerSecond > 0) {
            sleeper.accept(reserveTime(length * 1_000_000_000L / bytesPerSecond));
        }
        disk.write(name, offset, source, length);
    }

    /** Returns the time until the end of a transfer of {@code transferNanos} that follows all earlier ones. */
    private synchronized Duration reserveTime(long transferNanos) {
        long now = ticker.read();
        busyUntilNanos = Math.max(busyUntilNanos, now - BURST_NANOS) + transferNanos;
        return Duration.ofNanos(Math.max(0, busyUntilNanos - now));
    }

    @Override
    public long generateId() {
        return disk.generateId();
    }

    @Override
    public int getBlockBytes() {
        return disk.getBlockBytes();
    }

    @Override
    public List<String> listFiles() {
        return disk.listFiles();
    }

    @Override
    public void create(String name) {
        disk.create(name);
    }

    @Override
    public long getSize(String name) {
        return disk.getSize(name);
    }

    @Override
    public void setSize(String name, long sizeBytes) {
        disk.setSize(name, sizeBytes);
    }

    @Override
    public void read(String name, long offset, byte[] target, int targetIndex, int length) {
        disk.read(name, offset, target, targetIndex, length);
    }

    @Override
    public void sync(String name) {
        disk.sync(name);
    }

    @Override
    public void rename(String sourceName, String targetName) {
        disk.rename(sourceName, targetName);
    }

    @Override
    public void delete(String name) {
        disk.delete(name);
    }

    @Override
    public void syncDirectory() {
        disk.syncDirectory();
    }

    @Override
    public String toString() {
        return disk.toString();
    }
}
