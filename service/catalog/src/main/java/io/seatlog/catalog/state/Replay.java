package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogResult.Success;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.SoldCart;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Schedules changes that a voter has executed under any cluster version, and compares their results. */
final class Replay {
    private final ScheduledCommands schedule;
    private final List<CatalogCommand> commands;
    private final CatalogKeys keys = new CatalogKeys();
    private final ByteWriter expectedResults;
    private final int[] expectedEnds;

    Replay(ScheduledCommands schedule, List<? extends CatalogCommand> changes, List<? extends Success> results) {
        this.schedule = schedule;
        commands = new ArrayList<>(changes.size());
        expectedResults = new ByteWriter(LaneWork.TYPICAL_RESULT_BYTES * changes.size());
        expectedEnds = new int[changes.size() + 1];
        for (int position = 0; position < changes.size(); position++) {
            Success result = results.get(position);
            if (changes.get(position) instanceof ImportCarts command && result instanceof ImportResult imported) {
                addImport(imported.selectImportedCarts(command), command.areTransferred(), result.timeMs());
            } else {
                addChange(changes.get(position), result);
            }
        }
        schedule.endWindow();
    }

    /** The failed carts are left out like failed commands, since the reasons depend on the cluster version. */
    private void addImport(List<SoldCart> carts, boolean areTransferred, long timeMs) {
        if (!carts.isEmpty()) {
            addChange(
                    new ImportCarts(carts, areTransferred),
                    new ImportResult(timeMs, Collections.nCopies(carts.size(), CatalogStatus.OK)));
        }
    }

    private void addChange(CatalogCommand command, Success result) {
        schedule.addCommand(command, keys.load(command), result.timeMs(), inferStartMs(command, result));
        ResultCodec.writeResult(expectedResults, result);
        commands.add(command);
        expectedEnds[commands.size()] = expectedResults.getLength();
    }

    private static long inferStartMs(CatalogCommand command, CatalogResult result) {
        long ttlMs =
                command instanceof Hold hold ? hold.ttlMs() : command instanceof Extend extend ? extend.ttlMs() : 0;
        return result instanceof CartResult cart ? cart.expiresAtMs() - ttlMs : 0;
    }

    /** @throws IllegalStateException if the executed schedule has another result than the voter */
    void verifyResults() {
        var expected = new ByteReader();
        for (int position = 0; position < commands.size(); position++) {
            ByteReader replayed = schedule.readNextResult();
            expected.reset(expectedResults.getArray(), expectedEnds[position], expectedEnds[position + 1]);
            if (!replayed.hasSameRemaining(expected)) {
                verifyResult(
                        commands.get(position), ResultCodec.readResult(replayed), ResultCodec.readResult(expected));
            }
        }
    }

    private static void verifyResult(CatalogCommand command, CatalogResult replayed, CatalogResult expected) {
        // Cluster version 1 omits the scanned items of a transfer.
        boolean isEquivalent = command instanceof Transfer
                && replayed instanceof CartResult cart
                && expected instanceof CartResult recorded
                && cart.timeMs() == recorded.timeMs()
                && cart.version() == recorded.version()
                && cart.items().containsAll(recorded.items());
        if (!isEquivalent) {
            throw new IllegalStateException(command + " has the result " + replayed + "; expected " + expected);
        }
    }
}
