package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import io.seatlog.command.Command;
import java.util.function.LongConsumer;

/** What the feed needs to know about a state machine's commands. Each thread has its own instance. */
public interface ChangeSchema {
    enum Kind {
        /** Not in the feed, and without influence on ranks, such as a read. */
        IGNORED,
        /** Retained in memory only. */
        FAILED,
        SUCCESSFUL
    }

    /** Ranks depend on it, so it must never change for a command that a release has executed. */
    Kind classifyCommand(Command command, ByteReader result);

    /**
     * Returns true if the keys are the index terms of {@code command}. Otherwise its payload must have all that the keys say,
     * and the disk stores it without them.
     */
    boolean areKeysNeeded(Command command);

    /** Reports the values, such as seats, by which the index finds the successful {@code change}, whose keys are not needed. */
    void listIndexTerms(Change change, LongConsumer terms);
}
