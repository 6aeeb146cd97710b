package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.StateMachine;
import io.seatlog.model.CatalogBug;
import io.seatlog.model.CatalogLedger;
import io.seatlog.model.CatalogModel;
import io.seatlog.model.RandomCommands;
import io.seatlog.simulator.Violation.Property;
import java.lang.reflect.Proxy;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The catalog's part of a simulation: it draws the commands, computes their results on a model that shares no code with the
 * replicas, checks the promises from those results alone, and checks each access of a replica against the command's keys.
 */
final class CatalogChecker {
    private static final long MAX_TTL_MILLIS = 6_000;

    private final CatalogModel model = new CatalogModel(RandomCommands.CATALOG_SEATS);
    private final CatalogLedger ledger = new CatalogLedger();
    private final RandomCommands commands;
    private final CatalogBug bug;
    private final Coverage coverage;
    private long latestMillis;

    CatalogChecker(long seed, CatalogBug bug, Coverage coverage) {
        this.bug = bug;
        this.coverage = coverage;
        commands = new RandomCommands(new SplittableRandom(seed), MAX_TTL_MILLIS);
    }

    CatalogCommand drawCommand(long nowMillis) {
        return commands.drawCommand(nowMillis);
    }

    /** Takes each first execution, in the order of its keys, and appends its expected result. */
    void executeOnModel(Command command, long timestampMillis, ByteWriter output) {
        CatalogCommand decoded = CommandCodec.readPayload(command.readPayload());
        CatalogResult result = model.executeCommand(
                bug.rewriteCommand(decoded), timestampMillis, command.getStartMillis(timestampMillis));
        ResultCodec.writeResult(output, result);
        commands.recordResult(decoded, result);
        coverage.addCount(result.status() == CatalogStatus.OK ? decoded.getOperation() : result.status(), 1);
        latestMillis = Math.max(latestMillis, timestampMillis);
        checkDuration(command, decoded, result);
        checkInvariants(() -> ledger.recordResult(decoded, result));
    }

    private static void checkDuration(Command command, CatalogCommand decoded, CatalogResult result) {
        long ttlMillis = switch (decoded) {
            case CatalogCommand.Hold hold -> hold.ttlMs();
            case CatalogCommand.Extend extend -> extend.ttlMs();
            default -> 0;
        };
        long requestMillis = Command.decodeRequestMillis(command.getRequestIdHigh());
        if (ttlMillis > 0 && result instanceof CartResult cart && cart.expiresAtMs() < requestMillis + ttlMillis) {
            throw new Violation(
                    Property.HOLD_DURATION,
                    "%s with a request time of %d has the result %s",
                    decoded,
                    requestMillis,
                    result);
        }
    }

    void checkFinalState(Inventory inventory, long watermarkMicros) {
        checkInvariants(
                () -> ledger.checkView(inventory.getCatalog(), Math.max(latestMillis, watermarkMicros / MILLISECOND)));
    }

    private static void checkInvariants(Runnable check) {
        try {
            check.run();
        } catch (IllegalStateException | NoSuchElementException exception) {
            throw new Violation(Property.CATALOG_INVARIANT, "%s", exception.getMessage());
        }
    }

    /** Returns {@code inventory} behind the check of key access and the planted bug, with all its interfaces. */
    StateMachine wrapInventory(Inventory inventory) {
        return (StateMachine) Proxy.newProxyInstance(
                Inventory.class.getClassLoader(), Inventory.class.getInterfaces(), (_, method, arguments) -> {
                    if (method.getName().equals("execute") && CommandCodec.isCatalogCommand((Command) arguments[0])) {
                        executeOnReplica(
                                inventory, (Command) arguments[0], (long) arguments[1], (ByteWriter) arguments[2]);
                        return null;
                    }
                    return MistimedStateMachine.invokeMethod(inventory, method, arguments);
                });
    }

    private void executeOnReplica(Inventory inventory, Command command, long timestampMicros, ByteWriter output) {
        CatalogCommand decoded = CommandCodec.readPayload(command.readPayload());
        inventory.getCatalog().setAccessListener(key -> {
            if (IntStream.range(0, command.getKeyCount()).noneMatch(index -> command.getKey(index) == key)) {
                throw new Violation(Property.KEY_ACCESS, "%s uses the state of key %d, which it lacks", decoded, key);
            }
        });
        if (bug.equals(CatalogBug.NONE)) {
            inventory.execute(command, timestampMicros, output);
        } else {
            long timestampMillis = timestampMicros / MILLISECOND;
            ResultCodec.writeResult(
                    output,
                    bug.executeCommand(
                            inventory.getCatalog(), decoded, timestampMillis, command.getStartMillis(timestampMillis)));
        }
        inventory.getCatalog().setAccessListener(null);
    }
}
