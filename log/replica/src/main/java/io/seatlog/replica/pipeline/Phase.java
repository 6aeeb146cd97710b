package io.seatlog.replica.pipeline;

import java.util.Locale;

/** The consecutive parts of a command's time in the replica to which it was submitted. */
public enum Phase {
    /** Until its batch is proposed. */
    ADMISSION,
    /** Until the proposal is synced. */
    PROPOSAL_SYNC,
    /** Until the batch is committed. */
    QUORUM,
    /** Until the commit is synced. */
    COMMIT_SYNC,
    /** Until every replica's batches up to its timestamp are known. */
    ANNOUNCEMENTS,
    /** Until those batches are decided. */
    DEPENDENCIES,
    /** Until the executor starts the step that executes it. */
    EXECUTOR_QUEUE,
    /** That step, with the batches that precede it there. */
    EXECUTION,
    /** Until the submitter has the result. */
    REPLY;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
