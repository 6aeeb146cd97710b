package io.seatlog.bench;

import io.grpc.stub.StreamObserver;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.SetFaultsResponse;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.Batch;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Results;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.FrontEnd;
import io.seatlog.server.access.Access;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.history.HistoryRecorder;
import io.seatlog.server.history.HistoryService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Real front ends, inventories and history services in one process, ordered by a lock instead of consensus. */
final class SequencedCluster implements AutoCloseable {
    private static final List<String> NAMES = List.of("sydney", "tokyo", "frankfurt", "virginia", "sao-paulo");

    final List<Member> members = new ArrayList<>();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private long timestampMicros;

    final class Member implements CommandLog {
        final SeatInventory inventory;
        final ExecutorService executor = Executors.newSingleThreadExecutor();
        final HistoryRecorder recorder;
        final CommandApplier applier;
        final FrontEnd frontEnd;
        volatile LogStatus.State state = LogStatus.State.SERVING;
        volatile boolean isSilent;

        Member(String name, int seatCount) throws IOException {
            inventory = new SeatInventory(seatCount);
            applier = new CommandApplier(inventory, 10_000_000);
            recorder = new HistoryRecorder(inventory, false);
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            frontEnd = FrontEnd.start(
                    this,
                    new FrontEndOptions(
                            name,
                            NAMES,
                            seatCount,
                            address,
                            address,
                            List.of(
                                    GrpcService.create(new HistoryService(recorder), Access.ANY_TOKEN),
                                    GrpcService.create(new FaultService(), Access.ANY_TOKEN))));
        }

        @Override
        public void submit(Batch commands, Consumer<Results> listener) {
            if (!isSilent) {
                orderBatch(this, commands, listener);
            }
        }

        @Override
        public LogStatus getStatus() {
            return new LogStatus(state, List.of(), Map.of());
        }
    }

    /** Confirms faults, which have no effect without peer links. */
    private static final class FaultService extends FaultInjectionGrpc.FaultInjectionImplBase {
        @Override
        public void setFaults(Faults request, StreamObserver<SetFaultsResponse> response) {
            response.onNext(SetFaultsResponse.getDefaultInstance());
            response.onCompleted();
        }
    }

    SequencedCluster(int replicaCount, int seatCount, Path configFile) throws IOException {
        List<ReplicaConfig> replicas = new ArrayList<>();
        for (String name : NAMES.subList(0, replicaCount)) {
            var member = new Member(name, seatCount);
            members.add(member);
            replicas.add(new ReplicaConfig(
                    name, "127.0.0.1", members.size(), member.frontEnd.getGrpcPort(), member.frontEnd.getHttpPort()));
        }
        ConfigFile.saveConfig(
                ClusterConfig.create(replicas)
                        .withSetting(Setting.SEAT_COUNT, seatCount)
                        .withSetting(Setting.RETRY_WINDOW_MS, 10_000),
                configFile);
        var _ = timer.scheduleWithFixedDelay(this::advanceWatermark, 0, 10, TimeUnit.MILLISECONDS);
    }

    private long takeTimestamp() {
        timestampMicros = Math.max(timestampMicros + 1, System.currentTimeMillis() * 1000);
        return timestampMicros;
    }

    private synchronized void orderBatch(Member coordinator, Batch commands, Consumer<Results> listener) {
        long timestamp = takeTimestamp();
        for (Member member : members) {
            member.executor.execute(() -> {
                Results results = member.applier.applyBatch(commands, timestamp, null);
                member.recorder.onExecuted(members.indexOf(coordinator), timestamp, commands, results);
                if (member == coordinator) {
                    listener.accept(results);
                }
            });
        }
    }

    private synchronized void advanceWatermark() {
        long watermark = takeTimestamp();
        for (Member member : members) {
            member.executor.execute(() -> {
                member.applier.expireResults(watermark);
                member.recorder.onWatermarkAdvanced(watermark);
            });
        }
    }

    @Override
    public void close() {
        timer.close();
        members.forEach(member -> member.frontEnd.close());
        members.forEach(member -> member.executor.close());
    }
}
