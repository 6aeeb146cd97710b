package io.seatlog.client.internal;

/** One transmission of some commands of a batch to one replica. */
final class Attempt {
    final long id;
    final PendingBatch batch;
    /** For each position in the transmission, the command's index in {@link #batch}. They ascend. */
    final int[] indexes;
    /** One bit per replica that these commands were sent to, this one included. */
    final long triedReplicas;

    final long sentNanos;
    /** The commands at lower positions were handed to a hedge. A late answer still counts, but starts no retry. */
    int supersededCount;

    private final boolean[] answered;
    private int unansweredCount;

    Attempt(long id, PendingBatch batch, int[] indexes, long triedReplicas, long sentNanos) {
        this.id = id;
        this.batch = batch;
        this.indexes = indexes;
        this.triedReplicas = triedReplicas;
        this.sentNanos = sentNanos;
        answered = new boolean[indexes.length];
        unansweredCount = indexes.length;
    }

    /** A sequence number encodes attempt and position, so that no table per command is needed. */
    long getFirstSequence() {
        return id * CommandBuffer.MAX_COMMANDS;
    }

    static long decodeId(long sequence) {
        return Math.floorDiv(sequence, CommandBuffer.MAX_COMMANDS);
    }

    static int decodePosition(long sequence) {
        return Math.floorMod(sequence, CommandBuffer.MAX_COMMANDS);
    }

    boolean isUnanswered(int position) {
        return position < answered.length && !answered[position];
    }

    /** @param index the command's index in {@link #batch} */
    boolean isSuperseded(int index) {
        return supersededCount > 0 && index <= indexes[supersededCount - 1];
    }

    boolean isFullyAnswered() {
        return unansweredCount == 0;
    }

    void markAnswered(int position) {
        answered[position] = true;
        unansweredCount--;
    }
}
