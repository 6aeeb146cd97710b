package io.seatlog.feed;

import io.seatlog.command.ByteReader;

/** What the feed needs to know about a state machine's commands. Each thread has its own instance. */
public interface ChangeSchema {
    enum Kind {
        /** Not in the feed, and without influence on ranks, such as a read. */
        IGNORED,
        /** Retained in memory only. */
        FAILED,
        /** Its keys are its index terms. */
        SUCCESSFUL,
        /** Its payload has all that its keys say, so the disk stores it without them. */
        SUCCESSFUL_WITHOUT_KEYS
    }

    /** Ranks depend on it, so it must never change for a command that a release has executed. */
    Kind classifyCommand(ByteReader payload, ByteReader result);

    /** Reports the values, such as seats, by which the index finds a change that is {@link Kind#SUCCESSFUL_WITHOUT_KEYS}. */
    void listIndexTerms(ByteReader payload, ByteReader result, IndexTerms terms);

    /**
     * Unlike the other methods, it is thread-safe.
     *
     * @param terms gets the index terms of each change that is packed
     */
    ChangePacker createPacker(IndexTerms terms);
}
