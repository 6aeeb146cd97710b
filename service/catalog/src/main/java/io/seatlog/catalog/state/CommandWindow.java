package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.PrefetchList.WINDOW_SIZE;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import org.jspecify.annotations.Nullable;

/** Decodes the commands of a batch one window ahead of their execution, and prefetches for them. */
final class CommandWindow {
    private final Prefetcher prefetcher;
    private final CatalogKeys keys = new CatalogKeys();
    private @Nullable Batch batch;
    private int[] commandIndexes = {};

    /** The commands at the positions of {@link #commandIndexes} from {@link #start} to {@link #end}. */
    private @Nullable CatalogCommand[] commands = {};

    private int start;
    private int end;
    private int position;

    CommandWindow(Prefetcher prefetcher) {
        this.prefetcher = prefetcher;
    }

    void startBatch(BatchReader reader, int[] batchIndexes) {
        batch = reader.getBatch();
        commandIndexes = batchIndexes;
        end = 0;
        position = 0;
    }

    /** Returns null unless the payload is valid, and the command has exactly its keys. */
    @Nullable
    @SuppressWarnings("ReferenceEquality") // Comparing the content would take longer than decoding it.
    CatalogCommand takeCommand(Command command) {
        if (!(command instanceof BatchReader reader) || reader.getBatch() != batch) {
            return decodeCommand(command);
        }
        int commandIndex = reader.getCommandIndex();
        while (position < commandIndexes.length && commandIndexes[position] < commandIndex) {
            position++;
        }
        if (position == commandIndexes.length || commandIndexes[position] != commandIndex) {
            return decodeCommand(command);
        }
        if (position >= end) {
            decodeWindow(reader);
            reader.moveTo(commandIndex);
        }
        return commands[position - start];
    }

    private void decodeWindow(BatchReader reader) {
        // A young array needs no work of the collector's write barrier.
        commands = new CatalogCommand[WINDOW_SIZE];
        start = position;
        end = position;
        for (int cartCount = 0; cartCount < WINDOW_SIZE && end < commandIndexes.length; end++) {
            reader.moveTo(commandIndexes[end]);
            CatalogCommand decoded = reader.getKeyCount() > 0 && reader.getKey(0) < 0 ? decodeCommand(reader) : null;
            commands[end - start] = decoded;
            cartCount += decoded == null ? 1 : prefetcher.addCommand(decoded);
        }
        prefetcher.prefetchCommands();
    }

    private @Nullable CatalogCommand decodeCommand(Command command) {
        CatalogCommand decoded;
        try {
            decoded = CommandCodec.readPayload(command.readPayload());
        } catch (IllegalArgumentException _) {
            return null;
        }
        boolean hasKeys = keys.load(decoded).getCount() == command.getKeyCount();
        for (int index = 0; hasKeys && index < keys.getCount(); index++) {
            hasKeys = keys.getArray()[index] == command.getKey(index);
        }
        return hasKeys ? decoded : null;
    }
}
