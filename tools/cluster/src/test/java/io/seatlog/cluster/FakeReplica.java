package io.seatlog.cluster;

import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SetFaultsResponse;
import io.seatlog.config.ConfigFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A replica program that is always ready, and reports the faults that it has received in its status. */
final class FakeReplica {
    static final String MARKER_FILE = "initialized";
    static final String SHUTDOWN_MESSAGE = "the shutdown hook ran";
    static final LocalClusterOptions OPTIONS = createOptions("init", "start");

    private static volatile Faults faults = Faults.getDefaultInstance();

    private FakeReplica() {}

    static LocalClusterOptions createOptions(String initializeMode, String startMode) {
        return LocalClusterOptions.DEFAULTS
                .withReplicaCount(2)
                .withJvmOptions(List.of("-XX:-UseZGC", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"))
                .withProgram(
                        new ReplicaProgram(FakeReplica.class.getName(), List.of(initializeMode), List.of(startMode)));
    }

    /** The arguments are {@code MODE --config FILE --name NAME --data-dir DIRECTORY}. */
    public static void main(String[] arguments) throws Exception {
        ReplicaProgram.haltWhenOwnerExits();
        String mode = arguments[0];
        if (mode.startsWith("init")) {
            Files.createFile(Path.of(arguments[6], MARKER_FILE));
        }
        if (mode.endsWith("fail")) {
            System.err.println("simulated failure");
            System.exit(7);
        }
        if (mode.equals("start")) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> System.err.println(SHUTDOWN_MESSAGE)));
            NettyServerBuilder.forAddress(ConfigFile.loadConfig(Path.of(arguments[2]))
                            .getReplica(arguments[4])
                            .getGrpcAddress())
                    .intercept(new ResponseMarker())
                    .addService(new StatusService())
                    .addService(new FaultService())
                    .build()
                    .start()
                    .awaitTermination();
        }
    }

    private static final class StatusService extends SeatLogGrpc.SeatLogImplBase {
        @Override
        public void getStatus(GetStatusRequest request, StreamObserver<ReplicaStatus> response) {
            response.onNext(ReplicaStatus.newBuilder()
                    .setReady(true)
                    .addAllSuspectedReplicas(faults.getBlockedSendersList())
                    .putMetrics("disk_delay_ms", faults.getDiskDelayMs())
                    .build());
            response.onCompleted();
        }
    }

    private static final class FaultService extends FaultInjectionGrpc.FaultInjectionImplBase {
        @Override
        public void setFaults(Faults request, StreamObserver<SetFaultsResponse> response) {
            faults = request;
            response.onNext(SetFaultsResponse.getDefaultInstance());
            response.onCompleted();
        }
    }
}
