package io.seatlog.server.metrics;

import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.seatlog.api.timing.GetPhaseTimesRequest;
import io.seatlog.api.timing.PhaseTimesResponse;
import io.seatlog.api.timing.TimingGrpc;
import io.seatlog.replica.pipeline.Phase;
import io.seatlog.replica.pipeline.PhaseTimes;
import java.util.stream.DoubleStream;

/** Publishes {@link PhaseTimes}, as the gRPC service {@code Timing} and as metrics. */
public final class TimingService extends TimingGrpc.TimingImplBase {
    private static final double[] UPPER_BOUNDS_SECONDS = DoubleStream.concat(
                    PhaseTimes.BOUNDS_MICROS.stream().mapToDouble(micros -> micros / 1e6),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final PhaseTimes times;

    public TimingService(PhaseTimes times) {
        this.times = times;
    }

    @Override
    public void getPhaseTimes(GetPhaseTimesRequest request, StreamObserver<PhaseTimesResponse> responses) {
        var response = PhaseTimesResponse.newBuilder();
        for (Phase phase : Phase.values()) {
            response.addPhases(phase.getLabel());
        }
        for (PhaseTimes.Group group : times.listGroups()) {
            response.addGroupsBuilder()
                    .setIndex(group.index())
                    .setCommandCount(group.commandCount())
                    .addAllPhaseMicros(group.phaseMicros());
        }
        responses.onNext(response.build());
        responses.onCompleted();
    }

    public static MetricSnapshots collectMetrics(PhaseTimes times) {
        var snapshot = HistogramSnapshot.builder()
                .name("seatlog_phase_duration_seconds")
                .help("Time of an executed command in each phase, from its admission to its reply");
        for (Phase phase : Phase.values()) {
            snapshot.dataPoint(HistogramDataPointSnapshot.builder()
                    .labels(Labels.of("phase", phase.getLabel()))
                    .classicHistogramBuckets(
                            ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, times.copyHistogram(phase)))
                    .sum(times.sumMicros(phase) / 1e6)
                    .build());
        }
        return MetricSnapshots.of(snapshot.build());
    }
}
