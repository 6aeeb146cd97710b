package io.seatlog.catalog.state;

import io.seatlog.command.BatchProcessor;
import io.seatlog.command.NewCommands;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Passes a batch to the processor of the numbered seats or to the catalog's, and splits one that has commands of both. */
final class InventoryProcessor implements BatchProcessor {
    private record Part(BatchProcessor processor, NewCommands commands) {}

    private final BatchProcessor seatProcessor;
    private final BatchProcessor catalogProcessor;
    private final List<Part> parts = new ArrayList<>(2);

    InventoryProcessor(BatchProcessor seatProcessor, BatchProcessor catalogProcessor) {
        this.seatProcessor = seatProcessor;
        this.catalogProcessor = catalogProcessor;
    }

    @Override
    public void prepareCommands(NewCommands commands) {
        int catalogCount = 0;
        for (int position = 0; position < commands.getCount(); position++) {
            catalogCount += Inventory.isForCatalog(commands.moveTo(position)) ? 1 : 0;
        }
        parts.clear();
        if (catalogCount == 0 || catalogCount == commands.getCount()) {
            parts.add(new Part(catalogCount == 0 ? seatProcessor : catalogProcessor, commands));
        } else {
            parts.add(new Part(seatProcessor, selectCommands(commands, false)));
            parts.add(new Part(catalogProcessor, selectCommands(commands, true)));
        }
        parts.forEach(part -> part.processor.prepareCommands(part.commands));
    }

    @Override
    public boolean omitCommands(BitSet positions) {
        return parts.size() == 1 && parts.getFirst().processor.omitCommands(positions);
    }

    private static NewCommands selectCommands(NewCommands commands, boolean isForCatalog) {
        int[] indexes = IntStream.range(0, commands.getCount())
                .filter(position -> Inventory.isForCatalog(commands.moveTo(position)) == isForCatalog)
                .map(commands::getCommandIndex)
                .toArray();
        var selected = new NewCommands(commands.getReader());
        selected.selectCommands(indexes, indexes.length, commands.getTimestampMicros());
        return selected;
    }

    @Override
    public void executeCommands(NewCommands commands) {
        parts.forEach(part -> part.processor.executeCommands(part.commands));
    }

    @Override
    public void encodeResults(NewCommands commands) {
        parts.forEach(part -> part.processor.encodeResults(part.commands));
        int[] mergedCounts = new int[parts.size()];
        for (int position = 0; parts.size() > 1 && position < commands.getCount(); position++) {
            int partIndex = Inventory.isForCatalog(commands.moveTo(position)) ? 1 : 0;
            NewCommands source = parts.get(partIndex).commands;
            int start = source.getResultOffsets()[mergedCounts[partIndex]++];
            int end = source.getResultOffsets()[mergedCounts[partIndex]];
            commands.getResultWriter().writeShortBytes(source.getResultWriter().getArray(), start, end - start);
            commands.endResult();
        }
    }
}
