package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Epoch;
import io.seatlog.command.StateMachine;
import io.seatlog.model.CatalogBug;
import io.seatlog.model.CatalogLedger;
import io.seatlog.model.CatalogModel;
import io.seatlog.model.RandomCommands;
import io.seatlog.model.ShuffledLaneRunner;
import io.seatlog.simulator.Violation.Property;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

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
    private final SplittableRandom laneRandom;
    private long latestMillis;

    CatalogChecker(long seed, CatalogBug bug, Coverage coverage) {
        this.bug = bug;
        this.coverage = coverage;
        laneRandom = new SplittableRandom(~seed);
        commands = new RandomCommands(new SplittableRandom(seed), MAX_TTL_MILLIS);
    }

    CatalogCommand drawCommand(long nowMillis) {
        return commands.drawCommand(nowMillis);
    }

    /** Selects the rules for the next executions on the model. */
    void setEpoch(Epoch epoch) {
        model.setClusterVersion(epoch.clusterVersion());
        ledger.setClusterVersion(epoch.clusterVersion());
        model.setEpochStartMs(epoch.startMicros() / MILLISECOND);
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
        inventory.getCatalog().setLaneRunner(new ShuffledLaneRunner(laneRandom.split()));
        inventory.getCatalog().setAccessListeners(CatalogChecker::createAccessCheck);
        if (bug.equals(CatalogBug.NONE)) {
            return inventory;
        }
        return (StateMachine) Proxy.newProxyInstance(
                Inventory.class.getClassLoader(), Inventory.class.getInterfaces(), (proxy, method, arguments) -> {
                    if (method.getName().equals("execute") && CommandCodec.isCatalogCommand((Command) arguments[0])) {
                        executeWithBug(
                                inventory, (Command) arguments[0], (long) arguments[1], (ByteWriter) arguments[2]);
                        return null;
                    }
                    // The default processor passes each command to the proxy.
                    return method.getName().equals("createBatchProcessor")
                            ? InvocationHandler.invokeDefault(proxy, method, arguments)
                            : MistimedStateMachine.invokeMethod(inventory, method, arguments);
                });
    }

    private static LongConsumer createAccessCheck(CatalogCommand command) {
        CatalogKeys keys = new CatalogKeys().load(command);
        return key -> {
            if (Arrays.stream(keys.getArray(), 0, keys.getCount()).noneMatch(ownKey -> ownKey == key)) {
                throw new Violation(Property.KEY_ACCESS, "%s uses the state of key %d, which it lacks", command, key);
            }
        };
    }

    private void executeWithBug(Inventory inventory, Command command, long timestampMicros, ByteWriter output) {
        CatalogCommand decoded = CommandCodec.readPayload(command.readPayload());
        long timestampMillis = timestampMicros / MILLISECOND;
        // The bug may execute another command, which must keep to the keys of this one.
        inventory.getCatalog().setAccessListeners(_ -> createAccessCheck(decoded));
        ResultCodec.writeResult(
                output,
                bug.executeCommand(
                        inventory.getCatalog(), decoded, timestampMillis, command.getStartMillis(timestampMillis)));
    }
}
