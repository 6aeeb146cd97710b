package io.seatlog.peer;

import static com.google.common.base.Preconditions.checkArgument;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.impl.core.AppendEntriesRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.RequestVoteRequestProcessor;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.seatlog.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's remote calls over a {@link Transport}, so that both systems have the same sockets and the same emulated WAN.
 * A message is its type index, the call ID and the protobuf. JRaft's pipeline limit bounds the calls and the requests.
 */
final class TransportRpc implements RpcClient {
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    /** Below the queue of the bulk lane. On a round trip of 200 ms it allows 320 MiB/s to each follower. */
    private static final long WINDOW_BYTES = 64 << 20;

    private static final List<Message> PROTOTYPES = List.of(
            AppendEntriesRequest.getDefaultInstance(),
            AppendEntriesResponse.getDefaultInstance(),
            RequestVoteRequest.getDefaultInstance(),
            RequestVoteResponse.getDefaultInstance(),
            ErrorResponse.getDefaultInstance());

    private record Call(long id, RequestWindow window, InvokeCallback callback, long deadlineNanos) {
        void completeCall(@Nullable Message response, @Nullable Throwable failure) {
            window.removeRequest(id);
            callback.executor().execute(() -> callback.complete(response, failure));
        }
    }

    private final Transport transport;
    private final List<Endpoint> endpoints;
    private final List<RequestWindow> windows;
    private final Map<Long, Call> calls = new ConcurrentHashMap<>();
    // Starts at the time, so that a response to an earlier process matches no call.
    private final AtomicLong nextCallId = new AtomicLong(System.currentTimeMillis() * 1000);
    // One thread, because pipelined requests must stay in order.
    private final ExecutorService requestExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("raft-requests").factory());
    private final AppendEntriesRequestProcessor appendProcessor = new AppendEntriesRequestProcessor(requestExecutor);
    private final RequestVoteRequestProcessor voteProcessor = new RequestVoteRequestProcessor(requestExecutor);

    /** @param endpoints the endpoint of each replica, by index */
    TransportRpc(Transport transport, List<Endpoint> endpoints) {
        this.transport = transport;
        this.endpoints = endpoints;
        windows = IntStream.range(0, endpoints.size())
                .mapToObj(peer ->
                        new RequestWindow(WINDOW_BYTES, data -> transport.send(peer, Transport.Lane.BULK, data)))
                .toList();
    }

    @Override
    public void invokeAsync(
            Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis)
            throws RemotingException {
        if (!(request instanceof AppendEntriesRequest || request instanceof RequestVoteRequest)) {
            throw createUnsupportedError(endpoint, request);
        }
        long callId = nextCallId.getAndIncrement();
        int peer = endpoints.indexOf(endpoint);
        calls.put(
                callId,
                new Call(
                        callId,
                        windows.get(peer),
                        callback,
                        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis)));
        byte[] data = encodeMessage(callId, (Message) request);
        if (request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0) {
            windows.get(peer).addRequest(callId, data);
        } else {
            transport.send(peer, Transport.Lane.CONSENSUS, data);
        }
    }

    @Override
    public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis)
            throws RemotingException {
        throw createUnsupportedError(endpoint, request);
    }

    private static RemotingException createUnsupportedError(Endpoint endpoint, Object request) {
        return new RemotingException("cannot send " + request.getClass().getSimpleName() + " to " + endpoint
                + ": the benchmark supports only elections and log replication");
    }

    void receiveMessage(int peer, byte[] data) {
        Message message = decodeMessage(data);
        long callId = ByteBuffer.wrap(data).getLong(1);
        switch (message) {
            case AppendEntriesRequest request ->
                requestExecutor.execute(() -> appendProcessor.handleRequest(new Responder(peer, callId), request));
            case RequestVoteRequest request ->
                requestExecutor.execute(() -> voteProcessor.handleRequest(new Responder(peer, callId), request));
            default -> {
                Call call = calls.remove(callId);
                if (call != null) {
                    call.completeCall(message, null);
                }
            }
        }
    }

    /** Fails the calls that are past their timeout. Call it periodically. */
    void expireCalls() {
        long nowNanos = System.nanoTime();
        calls.forEach((callId, call) -> {
            if (nowNanos - call.deadlineNanos > 0 && calls.remove(callId) != null) {
                call.completeCall(null, new InvokeTimeoutException("call " + callId + " has timed out"));
            }
        });
    }

    private static byte[] encodeMessage(long callId, Message message) {
        byte[] data = new byte[HEADER_BYTES + message.getSerializedSize()];
        int typeIndex = 0;
        while (PROTOTYPES.get(typeIndex).getClass() != message.getClass()) {
            typeIndex++;
        }
        ByteBuffer.wrap(data).put((byte) typeIndex).putLong(callId);
        try {
            message.writeTo(CodedOutputStream.newInstance(data, HEADER_BYTES, data.length - HEADER_BYTES));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return data;
    }

    private static Message decodeMessage(byte[] data) {
        checkArgument(
                data.length >= HEADER_BYTES && data[0] >= 0 && data[0] < PROTOTYPES.size(),
                "message of %s bytes has no valid header",
                data.length);
        // Aliasing avoids a copy of the entries.
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(data, HEADER_BYTES, data.length - HEADER_BYTES)
                .newCodedInput();
        input.enableAliasing(true);
        try {
            return PROTOTYPES.get(data[0]).getParserForType().parseFrom(input);
        } catch (IOException exception) {
            throw new IllegalArgumentException("message of type " + data[0] + " is malformed", exception);
        }
    }

    private final class Responder implements RpcContext {
        private final int peer;
        private final long callId;

        Responder(int peer, long callId) {
            this.peer = peer;
            this.callId = callId;
        }

        @Override
        public void sendResponse(Object response) {
            transport.send(peer, Transport.Lane.CONSENSUS, encodeMessage(callId, (Message) response));
        }

        @Override
        public @Nullable Connection getConnection() {
            return null;
        }

        @Override
        public String getRemoteAddress() {
            return endpoints.get(peer).toString();
        }
    }

    // The transport manages its connections, and a call to an unreachable peer times out.

    @Override
    public boolean checkConnection(Endpoint endpoint) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
        return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public boolean init(RpcOptions options) {
        return true;
    }

    @Override
    public void shutdown() {
        requestExecutor.shutdown();
    }
}
