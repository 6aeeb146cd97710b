package io.seatlog.server.backup;

import com.google.common.base.Throwables;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.command.LogStatus;
import io.seatlog.config.ClusterConfig;
import io.seatlog.replica.Backup;
import io.seatlog.replica.Replica;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The gRPC service {@code Backups}. It serves one download at a time, because each keeps a snapshot in memory. */
public final class BackupService extends BackupsGrpc.BackupsImplBase {
    private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterConfig config;
    private final Replica replica;
    private final TransferLimiter downloads = new TransferLimiter("a backup", 1, 1);

    private volatile @Nullable Download latestDownload;

    public BackupService(ClusterConfig config, Replica replica) {
        this.config = config;
        this.replica = replica;
    }

    /** Returns the size of the backup that is being sent, or 0. */
    public long getRetainedBytes() {
        Download download = latestDownload;
        return download == null ? 0 : download.getRetainedBytes();
    }

    /** Releases the backup that is being sent, and fails its call with UNAVAILABLE. */
    public void abortDownload(String reason) {
        Download download = latestDownload;
        if (download != null) {
            download.abortSending(reason);
        }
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
        var download = new Download(call, request.getAllowStale());
        latestDownload = download;
        // gRPC calls exactly one of these two handlers.
        call.setOnCloseHandler(permit::releasePermit);
        call.setOnCancelHandler(() -> {
            download.releaseChunks();
            permit.releasePermit();
        });
        call.setOnReadyHandler(download::sendChunks);
        CompletableFuture<Backup> capture = request.getAllowStale()
                ? replica.captureLocalBackup(CAPTURE_TIMEOUT)
                : replica.captureBackup(CAPTURE_TIMEOUT);
        var _ = capture.whenComplete((backup, failure) -> {
            if (failure == null) {
                download.startSending(backup);
            } else {
                call.onError(Status.UNAVAILABLE
                        .withDescription("no backup in state "
                                + replica.getStatus().state() + ": " + Throwables.getRootCause(failure))
                        .asException());
            }
        });
    }

    private final class Download {
        private final ServerCallStreamObserver<BackupChunk> call;
        private final boolean allowsStale;
        private @Nullable Iterator<BackupChunk> chunks;
        private long byteCount;
        private boolean isReleased;

        Download(ServerCallStreamObserver<BackupChunk> call, boolean allowsStale) {
            this.call = call;
            this.allowsStale = allowsStale;
        }

        synchronized void startSending(Backup backup) {
            if (!isReleased) {
                chunks = BackupFile.createChunks(config, backup);
                byteCount =
                        backup.parts().stream().mapToLong(part -> part.length).sum();
                sendChunks();
            }
        }

        synchronized long getRetainedBytes() {
            return chunks == null ? 0 : byteCount;
        }

        synchronized void releaseChunks() {
            isReleased = true;
            chunks = null;
        }

        synchronized void abortSending(String reason) {
            if (chunks != null) {
                releaseChunks();
                call.onError(Status.UNAVAILABLE.withDescription(reason).asException());
            }
        }

        synchronized void sendChunks() {
            while (chunks != null && call.isReady()) {
                LogStatus status = replica.getStatus();
                if (allowsStale ? status.hasDiverged() : status.hasDisputedResults()) {
                    abortSending("the replica has diverged, or its results are disputed");
                    return;
                }
                call.onNext(chunks.next());
                if (!chunks.hasNext()) {
                    chunks = null;
                    call.onCompleted();
                }
            }
        }
    }
}
