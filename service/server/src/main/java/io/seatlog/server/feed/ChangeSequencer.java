package io.seatlog.server.feed;

import io.seatlog.command.BatchReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatOperation;
import io.seatlog.seats.SeatPayload;
import io.seatlog.server.history.RecordedEvent;
import io.seatlog.server.submission.ResultDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sorts executed commands by a rank that all replicas agree on, so that one number is a cursor on any of them.
 *
 * <p>A command's rank is the maximum of its timestamp and the ranks of the earlier commands on its seats. It depends
 * only on the per-seat order, which is the same everywhere, and never decreases along that order. A command that has
 * yet to execute has a rank above the watermark, so the ranks through the watermark are complete. Ranks above a cursor
 * stem from timestamps above it, so the sequencer can start, with no state, at the first such timestamp.
 */
final class ChangeSequencer {
    /** Two groups with 64 seats in every command stay below gRPC's default message limit of 4 MiB. */
    static final int MAX_GROUP_COMMANDS = 4096;

    private static final int MIN_PURGE_SIZE = 1 << 16;

    /** Commands of one rank, in execution order. {@code isLast} is false if the next group has the same rank. */
    record Group(long rankMicros, ChangeColumns commands, boolean isLast) {}

    private final BatchReader reader = new BatchReader();
    private final SeatPayload payload = new SeatPayload();
    private final ResultDecoder result = new ResultDecoder();
    private final NavigableMap<Long, List<ChangeColumns>> groupsByRank = new TreeMap<>();
    private final long startMicros;
    private Long2LongHashMap ranksBySeat = new Long2LongHashMap(0);
    private Long2LongHashMap previousRanksBySeat = new Long2LongHashMap(0);
    private long maxRankMicros;
    private long previousMaxRankMicros;
    private long pendingBytes;

    /** Drops the commands whose rank is at most {@code startMicros}. */
    ChangeSequencer(long startMicros) {
        this.startMicros = startMicros;
    }

    /** Adds commands in execution order, from a point before which no timestamp is above the start. */
    void addCommands(RecordedEvent.Executed executed) {
        Results results = executed.results();
        reader.load(executed.batch());
        ChangeColumns group = null;
        long groupRankMicros = 0;
        for (int entry = 0; entry < results.getCount(); entry++) {
            reader.moveTo(results.getCommandIndex(entry));
            if (results.getOutcome(entry) != Outcome.EXECUTED
                    || !payload.decode(reader.readPayload())
                    || payload.getOperation() == SeatOperation.READ) {
                continue;
            }
            long rankMicros = assignRank(executed.timestampMicros());
            if (rankMicros > startMicros) {
                if (group == null || rankMicros != groupRankMicros || group.getCommandCount() == MAX_GROUP_COMMANDS) {
                    group = getOpenGroup(rankMicros);
                    groupRankMicros = rankMicros;
                }
                group.addCommand(reader, payload, result.decodeEntry(results, entry), executed.timestampMicros());
                pendingBytes += ChangeColumns.MIN_RETAINED_BYTES_PER_COMMAND + reader.getKeyCount();
            }
        }
    }

    /** Returns the size of the commands that have been added and not polled, by {@link ChangeColumns#estimateBytes}. */
    long getPendingBytes() {
        return pendingBytes;
    }

    private long assignRank(long timestampMicros) {
        long rankMicros = timestampMicros;
        // A table can raise the rank only if it holds a higher one.
        if (maxRankMicros > rankMicros) {
            rankMicros = findMaxRank(ranksBySeat, rankMicros);
        }
        if (previousMaxRankMicros > rankMicros) {
            rankMicros = findMaxRank(previousRanksBySeat, rankMicros);
        }
        for (int index = 0; index < reader.getKeyCount(); index++) {
            ranksBySeat.put(reader.getKey(index), rankMicros);
        }
        maxRankMicros = Math.max(maxRankMicros, rankMicros);
        return rankMicros;
    }

    private long findMaxRank(Long2LongHashMap ranks, long minRankMicros) {
        long rankMicros = minRankMicros;
        for (int index = 0; index < reader.getKeyCount(); index++) {
            rankMicros = Math.max(rankMicros, ranks.get(reader.getKey(index)));
        }
        return rankMicros;
    }

    private ChangeColumns getOpenGroup(long rankMicros) {
        List<ChangeColumns> groups = groupsByRank.computeIfAbsent(rankMicros, _ -> new ArrayList<>(1));
        if (groups.isEmpty() || groups.getLast().getCommandCount() == MAX_GROUP_COMMANDS) {
            groups.add(new ChangeColumns());
        }
        return groups.getLast();
    }

    /** Removes the group of the lowest rank, unless that is above {@code watermarkMicros}. */
    @Nullable
    Group pollGroup(long watermarkMicros) {
        // Ranks through the watermark can raise no other. Two tables in turn drop them without a scan.
        if (previousMaxRankMicros <= watermarkMicros && ranksBySeat.size() >= MIN_PURGE_SIZE) {
            Long2LongHashMap obsolete = previousRanksBySeat;
            obsolete.clear();
            previousRanksBySeat = ranksBySeat;
            previousMaxRankMicros = maxRankMicros;
            ranksBySeat = obsolete;
            maxRankMicros = 0;
        }
        Map.Entry<Long, List<ChangeColumns>> first = groupsByRank.firstEntry();
        if (first == null || first.getKey() > watermarkMicros) {
            return null;
        }
        ChangeColumns commands = first.getValue().removeFirst();
        pendingBytes -= commands.estimateBytes();
        boolean isLast = first.getValue().isEmpty();
        if (isLast) {
            groupsByRank.remove(first.getKey());
        }
        return new Group(first.getKey(), commands, isLast);
    }
}
