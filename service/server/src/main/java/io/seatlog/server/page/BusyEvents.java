package io.seatlog.server.page;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Finds the events with the most commands. The executor only picks a sample of its commands, and the caller of {@link
 * #endInterval} decodes them.
 */
public final class BusyEvents implements ExecutionListener {
    static final int MAX_LISTED_COUNT = 8;
    private static final int MAX_TRACKED_COUNT = 64;
    private static final int TARGET_SAMPLE_COUNT = 1_000;

    /** A sample takes a scan of its batch, so at a high rate this many are consecutive commands. */
    private static final int MAX_RUN_LENGTH = 8;

    private static final int MIN_GAP_PER_RUN_ENTRY = 32;
    private static final int MAX_SAMPLE_COUNT = 2 * TARGET_SAMPLE_COUNT;

    /** The share of a score that remains after an interval. It keeps the order steady, and idle events listed. */
    private static final double SCORE_RETENTION = 0.9;

    /** @param commandCount an estimate for the last interval, which is exact at a low, steady rate */
    public record Event(long id, double commandCount) {}

    private record Sample(Batch batch, Results results, int entry) {}

    private final SplittableRandom random = new SplittableRandom(0);
    private final Map<Long, Double> scores = new HashMap<>();

    private List<Sample> samples = new ArrayList<>();
    private long commandCount;
    private int meanSampleGap = 1;
    private int nextEntry;

    @Override
    public synchronized void onExecuted(int coordinator, long timestampMicros, Batch batch, Results results) {
        commandCount += results.getCount();
        int runLength = Math.clamp(meanSampleGap / MIN_GAP_PER_RUN_ENTRY, 1, MAX_RUN_LENGTH);
        while (nextEntry < results.getCount() && samples.size() < MAX_SAMPLE_COUNT) {
            samples.add(new Sample(batch, results, nextEntry));
            // A fixed gap would miss the events of a periodic load.
            nextEntry += samples.size() % runLength == 0 ? random.nextInt(1, 2 * runLength * meanSampleGap) : 1;
        }
        nextEntry = Math.max(0, nextEntry - results.getCount());
    }

    /** Returns the busiest events first. Call it from one thread, about once per second. */
    public List<Event> endInterval() {
        List<Sample> intervalSamples;
        double commandsPerSample;
        synchronized (this) {
            intervalSamples = samples;
            commandsPerSample = (double) commandCount / samples.size();
            meanSampleGap = Math.clamp(commandCount / TARGET_SAMPLE_COUNT, 1, Integer.MAX_VALUE / 4 / MAX_RUN_LENGTH);
            samples = new ArrayList<>();
            commandCount = 0;
            nextEntry = 0;
        }
        Map<Long, Double> counts = new HashMap<>();
        var commands = new BatchReader();
        for (Sample sample : intervalSamples) {
            listEvents(sample, commands).forEach(id -> counts.merge(id, commandsPerSample, Double::sum));
        }
        scores.replaceAll((_, score) -> score * SCORE_RETENTION);
        counts.forEach((id, count) -> scores.merge(id, count, Double::sum));
        List<Long> ranking = scores.keySet().stream()
                .sorted(Comparator.<Long, Double>comparing(scores::get)
                        .reversed()
                        .thenComparing(id -> id))
                .toList();
        ranking.stream().skip(MAX_TRACKED_COUNT).forEach(scores::remove);
        return ranking.stream()
                .limit(MAX_LISTED_COUNT)
                .map(id -> new Event(id, counts.getOrDefault(id, 0.0)))
                .toList();
    }

    private static List<Long> listEvents(Sample sample, BatchReader commands) {
        if (commands.getBatch() != sample.batch()) {
            commands.load(sample.batch());
        }
        commands.moveTo(sample.results().getCommandIndex(sample.entry()));
        if (sample.results().getOutcome(sample.entry()) != Outcome.EXECUTED
                || CommandCodec.findOperation(commands) == null) {
            return List.of();
        }
        try {
            return switch (CommandCodec.readPayload(commands.readPayload())) {
                case CatalogCommand.CartCommand command -> command.events();
                case CatalogCommand.EventCommand command -> List.of(command.eventId());
                default -> List.of();
            };
        } catch (IllegalArgumentException _) {
            // The executor has answered it as invalid.
            return List.of();
        }
    }
}
