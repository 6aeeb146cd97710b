package io.seatlog.feed;

/** Receives the values, such as seats, by which the index finds a change. */
public interface IndexTerms {
    /** Adds the {@code count} consecutive terms from {@code firstTerm}. */
    void addTerms(long firstTerm, int count);

    default void addTerm(long term) {
        addTerms(term, 1);
    }
}
