package io.seatlog.bench.check;

import io.seatlog.bench.workload.RequestIds;
import io.seatlog.bench.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * What the checker knows about a run in advance.
 *
 * @param isExclusive true if no other client uses the cluster, so that any other command is a violation
 * @param isSentElsewhere whether another generator sends the submission with this index, and sees its reply
 */
public record CheckedRun(
        Workload workload,
        RequestIds requestIds,
        List<String> replicaNames,
        int seatCount,
        Duration retryWindow,
        boolean isExclusive,
        boolean hasCorrectClocks,
        LongPredicate isSentElsewhere) {}
