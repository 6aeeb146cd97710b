package io.seatlog.command;

import java.util.List;

/**
 * A change of members that waits until its newcomers have copied the state.
 *
 * @param learners the newcomers, with ascending IDs. They execute every command, but neither vote nor serve.
 * @param replacedIds the members that leave when the learners start to vote
 * @param maxFailures f afterwards
 * @param maxFastPathFailures e afterwards
 */
public record Promotion(List<Member> learners, List<Integer> replacedIds, int maxFailures, int maxFastPathFailures) {
    public static final Promotion NONE = new Promotion(List.of(), List.of(), 0, 0);

    public Promotion {
        learners = List.copyOf(learners);
        replacedIds = List.copyOf(replacedIds);
    }
}
