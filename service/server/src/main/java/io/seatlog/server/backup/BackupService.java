package io.seatlog.server.backup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.api.backup.KnownPart;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.config.ClusterConfig;
import io.seatlog.replica.PinnedBackup;
import io.seatlog.replica.Replica;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.storage.StorageException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The gRPC service {@code Backups}. It serves one download at a time, because each keeps a checkpoint on disk. */
public final class BackupService extends BackupsGrpc.BackupsImplBase {
    public static final int MAX_REQUEST_BYTES = 4 << 20;

    private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(10);

    /** The replica first writes its deduplication table, beside the log. */
    private static final long MIN_TABLE_BYTES_PER_SECOND = 16 << 20;

    private static final Duration CONFIRMATION_POLL_INTERVAL = Duration.ofMillis(20);

    private final ClusterConfig config;
    private final Replica replica;
    private final TransferLimiter downloads = new TransferLimiter("a backup", 1, 1);

    public BackupService(ClusterConfig config, Replica replica) {
        this.config = config;
        this.replica = replica;
    }

    @Override
    public void download(DownloadRequest request, StreamObserver<BackupChunk> responses) {
        TransferLimiter.Permit permit = downloads.acquirePermit(ResponseStream.CURRENT_CALL.get(), 1);
        if (permit == null) {
            responses.onError(Status.RESOURCE_EXHAUSTED
                    .withDescription("another backup is in progress")
                    .asException());
            return;
        }
        var call = (ServerCallStreamObserver<BackupChunk>) responses;
        var download = new Download(call, request);
        // gRPC calls exactly one of these two handlers.
        call.setOnCloseHandler(permit::releasePermit);
        call.setOnCancelHandler(() -> {
            download.wakeups.release();
            permit.releasePermit();
        });
        call.setOnReadyHandler(download.wakeups::release);
        long tableBytes = replica.getStatus().metrics().getOrDefault(Metric.DEDUPLICATION_BYTES, 0L);
        Duration timeout = CAPTURE_TIMEOUT.plusSeconds(tableBytes / MIN_TABLE_BYTES_PER_SECOND);
        CompletableFuture<PinnedBackup> capture =
                request.getAllowStale() ? replica.pinLocalBackup(timeout) : replica.pinBackup(timeout);
        var _ = capture.whenComplete((backup, failure) -> {
            if (failure == null) {
                // The disk reads must not block an event loop.
                Thread.ofPlatform().daemon().name("backup").start(() -> download.sendBackup(backup));
            } else {
                call.onError(Status.UNAVAILABLE
                        .withDescription("no backup in state "
                                + replica.getStatus().state() + ": " + Throwables.getRootCause(failure))
                        .asException());
            }
        });
    }

    private final class Download {
        final Semaphore wakeups = new Semaphore(0);
        private final ServerCallStreamObserver<BackupChunk> call;
        private final DownloadRequest request;

        Download(ServerCallStreamObserver<BackupChunk> call, DownloadRequest request) {
            this.call = call;
            this.request = request;
        }

        void sendBackup(PinnedBackup backup) {
            try (backup) {
                Set<Long> knownParts = new HashSet<>(request.getKnownPartsList());
                for (int index = -1; index < backup.getPartCount(); index++) {
                    if (!waitUntilReady()) {
                        return;
                    }
                    LogStatus status = replica.getStatus();
                    if (request.getAllowStale() ? status.hasDiverged() : status.hasDisputedResults()) {
                        throw new IllegalStateException("the replica has diverged, or its results are disputed");
                    }
                    call.onNext(index < 0 ? createHeaderChunk(backup) : createPartChunk(backup, index, knownParts));
                }
                if (request.getRequireConfirmedResults()) {
                    awaitConfirmation(backup.getHorizonMicros());
                }
                call.onCompleted();
            } catch (IllegalStateException | StorageException exception) {
                call.onError(Status.UNAVAILABLE
                        .withDescription(exception.getMessage())
                        .asException());
            }
        }

        private void awaitConfirmation(long horizonMicros) {
            long startNanos = System.nanoTime();
            for (LogStatus status = replica.getStatus();
                    status.metrics().getOrDefault(Metric.CONFIRMED_RESULTS_MICROS, 0L) < horizonMicros;
                    status = replica.getStatus()) {
                checkState(
                        !status.hasDisputedResults() && System.nanoTime() - startNanos < CAPTURE_TIMEOUT.toNanos(),
                        "no quorum confirms the results in the backup");
                Uninterruptibles.sleepUninterruptibly(CONFIRMATION_POLL_INTERVAL);
            }
        }

        /** Returns false if the call is cancelled. */
        private boolean waitUntilReady() {
            while (!call.isReady() && !call.isCancelled()) {
                wakeups.acquireUninterruptibly();
            }
            return !call.isCancelled();
        }
    }

    private BackupChunk createHeaderChunk(PinnedBackup backup) {
        return BackupChunk.newBuilder()
                .setHeader(
                        BackupFile.createHeader(config.withCapacity(backup.getCapacity()), backup.getClusterVersion())
                                .setWatermarkMicros(backup.getWatermarkMicros())
                                .setHorizonMicros(backup.getHorizonMicros())
                                .setPartCount(backup.getPartCount()))
                .build();
    }

    private static BackupChunk createPartChunk(PinnedBackup backup, int index, Set<Long> knownParts) {
        Chunk name = backup.getPartName(index);
        if (name == null || !knownParts.contains(name.hashHigh())) {
            return BackupChunk.newBuilder()
                    .setPart(UnsafeByteOperations.unsafeWrap(backup.readPart(index)))
                    .build();
        }
        return BackupChunk.newBuilder()
                .setKnownPart(KnownPart.newBuilder()
                        .setHashHigh(name.hashHigh())
                        .setHashLow(name.hashLow())
                        .setByteCount(name.byteCount()))
                .build();
    }
}
