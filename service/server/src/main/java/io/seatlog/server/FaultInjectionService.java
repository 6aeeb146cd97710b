package io.seatlog.server;

import io.grpc.stub.StreamObserver;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.SetFaultsResponse;
import io.seatlog.replica.ReplicaFaults;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.transport.NetworkEmulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies test faults to one replica. It has no authentication, so only an emulated cluster registers it. */
final class FaultInjectionService extends FaultInjectionGrpc.FaultInjectionImplBase {
    private static final long MAX_DISK_DELAY_MILLIS = Duration.ofHours(1).toMillis();
    private static final long MAX_CLOCK_OFFSET_MILLIS = Duration.ofDays(3650).toMillis();

    private final List<String> replicaNames;
    private final double configuredLossRatio;
    private final NetworkEmulation network;
    private final ReplicaFaults replicaFaults;

    FaultInjectionService(
            List<String> replicaNames,
            double configuredLossRatio,
            NetworkEmulation network,
            ReplicaFaults replicaFaults) {
        this.replicaNames = replicaNames;
        this.configuredLossRatio = configuredLossRatio;
        this.network = network;
        this.replicaFaults = replicaFaults;
    }

    @Override
    public void setFaults(Faults faults, StreamObserver<SetFaultsResponse> observer) {
        try {
            applyFaults(faults);
            observer.onNext(SetFaultsResponse.getDefaultInstance());
            observer.onCompleted();
        } catch (InvalidInputException exception) {
            observer.onError(exception.createGrpcError());
        }
    }

    private synchronized void applyFaults(Faults faults) throws InvalidInputException {
        Set<Integer> blockedSenders = new HashSet<>();
        for (String name : faults.getBlockedSendersList()) {
            if (!replicaNames.contains(name)) {
                throw new InvalidInputException(
                        "blocked_senders",
                        "has " + InvalidInputException.quoteText(name) + "; expected one of " + replicaNames);
            }
            blockedSenders.add(replicaNames.indexOf(name));
        }
        if (!(faults.getLossRatio() >= 0 && faults.getLossRatio() <= 1)) {
            throw new InvalidInputException("loss_ratio", faults.getLossRatio(), "0 to 1");
        }
        checkRange("disk_delay_ms", faults.getDiskDelayMs(), 0, MAX_DISK_DELAY_MILLIS);
        checkRange("disk_bytes_per_second", faults.getDiskBytesPerSecond(), 0, Long.MAX_VALUE);
        checkRange("clock_offset_ms", faults.getClockOffsetMs(), -MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS);
        checkRange("bandwidth_bytes_per_second", faults.getBandwidthBytesPerSecond(), 0, Long.MAX_VALUE);
        network.setBlockedSenders(blockedSenders);
        network.setBytesPerSecond(faults.getBandwidthBytesPerSecond());
        network.setLossRatio(Math.max(configuredLossRatio, faults.getLossRatio()));
        replicaFaults.setDiskDelayMillis(faults.getDiskDelayMs());
        replicaFaults.setDiskBytesPerSecond(faults.getDiskBytesPerSecond());
        replicaFaults.setClockOffsetMillis(faults.getClockOffsetMs());
    }

    private static void checkRange(String field, long value, long minimum, long maximum) throws InvalidInputException {
        if (value < minimum || value > maximum) {
            throw new InvalidInputException(field, value, minimum + " to " + maximum);
        }
    }
}
