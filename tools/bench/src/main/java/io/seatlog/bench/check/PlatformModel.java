package io.seatlog.bench.check;

import io.seatlog.bench.workload.PlatformCatalog;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.SoldCart;
import io.seatlog.command.Command;
import io.seatlog.command.Epoch;
import io.seatlog.model.CatalogModel;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;

/**
 * The {@link CatalogModel} of a platform run. A loaded event or cart enters it when a command first names it, so that its size
 * follows the run and not the catalog. Not thread-safe.
 */
final class PlatformModel {
    private final PlatformWorkload workload;
    private final PlatformCatalog catalog;
    private final CatalogModel model = new CatalogModel(Long.MAX_VALUE, this::enterEvent);
    private final BitSet enteredRanks = new BitSet();

    // The latest submission time by key. The keys of the loaded events descend from that of rank 0.
    private final long firstEventKey;
    private final long[] submissionMillisByOffset;
    private final Long2LongHashMap submissionMillisByKey = new Long2LongHashMap(0);

    PlatformModel(PlatformWorkload workload) {
        this.workload = workload;
        catalog = workload.getCatalog();
        firstEventKey = CatalogKeys.getEventKey(catalog.getEventId(0));
        submissionMillisByOffset = new long[catalog.getEventCount()];
    }

    /** @param reportedCode the replica's {@link RequestLedger#encodeResult result}, from which the model learns only the cluster version */
    CatalogResult executeCommand(CatalogCommand command, long timestampMillis, long startMillis, int reportedCode) {
        if (command instanceof EventCommand eventCommand) {
            enterEvent(eventCommand.eventId());
        } else if (command instanceof CartCommand cartCommand) {
            SoldCart cart = catalog.findSoldCart(cartCommand.cartId());
            if (cart != null) {
                enterEvent(cart.items().getFirst().event());
                model.adoptSoldCart(cart);
            }
        }
        CatalogResult result = model.executeCommand(command, timestampMillis, startMillis);
        // In this workload, the versions differ only where the first has a failure, which changes nothing. No cluster
        // returns to it.
        if (result instanceof CatalogResult.Failure && RequestLedger.encodeResult(result) != reportedCode) {
            model.setClusterVersion(Epoch.SECOND_CLUSTER_VERSION);
            result = model.executeCommand(command, timestampMillis, startMillis);
        }
        // Carts that outlive a collection cost as much CPU time as the model; see journal/history-checker.md.
        if (result instanceof CatalogResult.CartResult cart && workload.isLastOfCart(command, cart.version())) {
            model.dropLastReleasedCart();
        }
        return result;
    }

    private void enterEvent(long eventId) {
        int rank = catalog.findRank(eventId);
        if (rank >= 0 && !enteredRanks.get(rank)) {
            enteredRanks.set(rank);
            model.addPartlySoldEvent(
                    catalog.createEvent(rank), catalog.listSoldSeats(rank), catalog.countSoldCarts(rank));
        }
    }

    /** Records the submission time of a command, and returns the latest of the earlier commands on its events. */
    long recordSubmission(Command command, long submissionMillis) {
        long latestMillis = 0;
        for (int index = 0; index < command.getKeyCount() && CatalogKeys.isEventKey(command.getKey(index)); index++) {
            latestMillis = Math.max(latestMillis, raiseSubmissionMillis(command.getKey(index), submissionMillis));
        }
        return latestMillis;
    }

    /** Returns the previous time. */
    private long raiseSubmissionMillis(long key, long submissionMillis) {
        long offset = firstEventKey - key;
        if (offset >= 0 && offset < submissionMillisByOffset.length) {
            long earlierMillis = submissionMillisByOffset[(int) offset];
            submissionMillisByOffset[(int) offset] = Math.max(earlierMillis, submissionMillis);
            return earlierMillis;
        }
        long earlierMillis = submissionMillisByKey.get(key);
        submissionMillisByKey.put(key, Math.max(earlierMillis, submissionMillis));
        return earlierMillis;
    }

    /** Returns the version and the sold seats per section of the most popular events that the run has named, by ID. */
    Map<Long, List<Long>> finishEvents(int maxEventCount) {
        return enteredRanks.stream()
                .limit(maxEventCount)
                .mapToObj(catalog::getEventId)
                .collect(Collectors.toMap(id -> id, model::finishEvent));
    }

    void advanceWatermark(long watermarkMicros) {
        model.dropReleasedCarts(watermarkMicros / 1000);
    }
}
