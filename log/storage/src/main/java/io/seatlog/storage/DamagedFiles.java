package io.seatlog.storage;

import java.util.List;

/** See {@link Quarantine#viewDamagedFiles}. */
record DamagedFiles(Disk disk, String prefix) implements Disk {
    @Override
    public int getBlockBytes() {
        return disk.getBlockBytes();
    }

    @Override
    public List<String> listFiles() {
        return disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public long getSize(String name) {
        return disk.getSize(prefix + name);
    }

    @Override
    public void read(String name, long offset, byte[] target, int targetIndex, int length) {
        disk.read(prefix + name, offset, target, targetIndex, length);
    }

    @Override
    public void create(String name) {
        throw describeWrite();
    }

    @Override
    public void setSize(String name, long sizeBytes) {
        throw describeWrite();
    }

    @Override
    public void write(String name, long offset, byte[] source, int length) {
        throw describeWrite();
    }

    @Override
    public void sync(String name) {
        throw describeWrite();
    }

    @Override
    public void rename(String sourceName, String targetName) {
        throw describeWrite();
    }

    @Override
    public void delete(String name) {
        throw describeWrite();
    }

    @Override
    public void syncDirectory() {
        throw describeWrite();
    }

    @Override
    public long generateId() {
        throw describeWrite();
    }

    @Override
    public String toString() {
        return disk + "/" + prefix + "*";
    }

    private UnsupportedOperationException describeWrite() {
        return new UnsupportedOperationException(this + " is read-only");
    }
}
