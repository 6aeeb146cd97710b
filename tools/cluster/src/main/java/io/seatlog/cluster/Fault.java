package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;

/**
 * One fault, or the end of one.
 *
 * @param offsetMs when to apply it, from the start of the run
 * @param targets replica names; empty means every replica, for the actions that allow it
 * @param value a ratio for {@code LOSS}, milliseconds for {@code DISK_DELAY} and {@code CLOCK_OFFSET}, bytes per
 *     second for {@code BANDWIDTH} and {@code DISK_BANDWIDTH}, otherwise 0
 */
public record Fault(long offsetMs, Action action, List<String> targets, double value) {
    public enum Action {
        /** Sends SIGKILL. */
        KILL,
        /** Starts the replica, after killing it if it runs. */
        RESTART,
        /** For one target after another: sends SIGTERM, starts it after its exit, and waits until it is ready. */
        ROLLING_RESTART,
        /** A rolling restart into a second build, which supports the next cluster version. */
        UPGRADE,
        /** A rolling restart into the first build. */
        DOWNGRADE,
        /** Raises the cluster version to the highest that every member supports. */
        FINALIZE_UPGRADE,
        /** Changes the epoch to one without the targets, and stops them. */
        REMOVE_MEMBER,
        /** Adds the targets as newcomers, and waits until they are ready. One that is a member is killed and replaced. */
        ADD_MEMBER,
        /** Kills the replica if it runs, and empties its directory. */
        WIPE,
        /** Sends SIGKILL and deletes the position marker, as a reboot does. Unsynced writes survive. */
        POWER_LOSS,
        /** Sends SIGSTOP. */
        PAUSE,
        /** Sends SIGCONT. */
        RESUME,
        /** Drops all messages between the targets and the other replicas. */
        PARTITION,
        /** A partition that also separates the clients in each side's regions from the replicas of the other side. */
        ISOLATE,
        /** Drops what the first target sends to the second. */
        CUT,
        /** Ends the partitions, isolations and cuts that involve a target. */
        HEAL,
        /** Sets the ratio of packets that are lost among those that the targets receive. */
        LOSS,
        /** Limits the bytes per second that each target receives from its peers; 0 removes the limit. */
        BANDWIDTH,
        /** Sets the delay added to each fsync. */
        DISK_DELAY,
        /** Limits the bytes per second that each target writes to its disk; 0 removes the limit. */
        DISK_BANDWIDTH,
        /** Sets the offset of the wall clock. */
        CLOCK_OFFSET;

        /** Returns true if the action works through the OS, and false if through the replica's fault service. */
        boolean isProcessFault() {
            return switch (this) {
                case KILL, POWER_LOSS, RESTART, ROLLING_RESTART, WIPE, PAUSE, RESUME -> true;
                case UPGRADE, DOWNGRADE, FINALIZE_UPGRADE, REMOVE_MEMBER, ADD_MEMBER -> true;
                case PARTITION, ISOLATE, CUT, HEAL, LOSS, BANDWIDTH, DISK_DELAY, DISK_BANDWIDTH, CLOCK_OFFSET -> false;
            };
        }

        boolean hasValue() {
            return this == LOSS
                    || this == BANDWIDTH
                    || this == DISK_DELAY
                    || this == DISK_BANDWIDTH
                    || this == CLOCK_OFFSET;
        }

        /** Describes the targets that this action needs, or returns an empty string if {@code targets} are valid. */
        String describeExpectedTargets(List<String> targets) {
            return switch (this) {
                case CUT ->
                    targets.size() == 2 && !targets.get(0).equals(targets.get(1))
                            ? ""
                            : "two different replica names, as sender;receiver";
                case KILL, POWER_LOSS, RESTART, WIPE, PAUSE, RESUME, PARTITION, ISOLATE, REMOVE_MEMBER, ADD_MEMBER ->
                    targets.isEmpty() ? "one or more replica names, joined by ;" : "";
                case FINALIZE_UPGRADE -> targets.isEmpty() ? "" : "none";
                case UPGRADE, DOWNGRADE -> "";
                case ROLLING_RESTART, HEAL, LOSS, BANDWIDTH, DISK_DELAY, DISK_BANDWIDTH, CLOCK_OFFSET -> "";
            };
        }

        /** Returns the name used in a fault file. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public Fault {
        targets = List.copyOf(targets);
        String expected = action.describeExpectedTargets(targets);
        checkArgument(expected.isEmpty(), "targets of %s are %s, expected %s", action, targets, expected);
    }

    /** Returns a fault without an offset or a value, to apply at once. */
    public static Fault of(Action action, String... targets) {
        return new Fault(0, action, List.of(targets), 0);
    }

    List<String> resolveTargets(List<String> replicaNames) {
        return targets.isEmpty() ? replicaNames : targets;
    }

    /** Returns the action, targets and value, such as {@code disk_delay tokyo 50}. */
    @Override
    public String toString() {
        String text = (action + " " + String.join(";", targets)).strip();
        return action.hasValue() ? text + " " + formatValue() : text;
    }

    /** Returns the row of a fault file. */
    String formatRow() {
        return offsetMs + "," + action + "," + String.join(";", targets) + ","
                + (action.hasValue() ? formatValue() : "");
    }

    private String formatValue() {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }
}
