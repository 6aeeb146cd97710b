package io.seatlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.seatlog.server.access.Caller;
import io.seatlog.server.access.TokenTable;
import io.seatlog.server.connection.ClientConnection;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.submission.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/1.1 connection. Pipelined requests run concurrently, and their responses leave in request order. Netty's
 * aggregator is not used, because it writes its own responses ahead of pending ones.
 */
public final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** A user event that closes the connection after its pending responses. */
    public static final Object DRAIN_EVENT = new Object();

    static final String CLOSE_HEADER = "connection: close";

    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
    // At a latency of 200 ms this allows 40,000 commands/s, about what one event loop can serve.
    public static final int MAX_PIPELINED_COMMANDS = 8192;
    // Other requests can have much larger responses, so each counts as several commands.
    private static final int OTHER_REQUEST_WEIGHT = 8;
    // The heap objects of a pending request, and of a response without its body.
    private static final long MESSAGE_OVERHEAD_BYTES = 512;
    // A client whose POSTs never match a pattern pays for few new ones.
    private static final int DECODED_POSTS_PER_PATTERN = 16;
    private static final int MAX_WRITES_PER_FLUSH = 1024;
    private static final int IDLE_TIMEOUT_SECONDS = 300;
    private static final int LINGER_SECONDS = 2;

    private static final class PendingResponse {
        private int weight;
        private @Nullable OutgoingResponse response;
        private TransferLimiter.@Nullable Permit permit;
        private BooleanSupplier isRevoked = () -> false;

        private void releasePermit() {
            if (permit != null) {
                permit.releasePermit();
            }
        }
    }

    private final SocketChannel channel;
    private final ClientConnection connection;
    private final Router router;
    private final @Nullable ClientSecurity security;
    private final Queue<PendingResponse> pendingResponses = new ArrayDeque<>(4);
    private final RequestDecoder decoder = new RequestDecoder(this::takeShortcut);
    private final IdleStateHandler idleTimer =
            new IdleStateHandler(/* observeOutput= */ true, 0, 0, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    private @Nullable ChannelHandlerContext shortcutOutput;
    private @Nullable KnownHeaders knownHeaders;
    private @Nullable KnownPost knownPost;
    private int decodedPostCount;

    /** As they were before the last authentication. */
    private @Nullable TokenTable tokens;

    private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    private Router.@Nullable Match request;
    private Caller caller = Caller.ANONYMOUS;
    private boolean isHeadRequest;
    private int pendingWeight;
    private boolean acceptingRequests = true;
    private boolean lingerRequired;
    private boolean closing;

    private HttpConnection(SocketChannel channel, Router router, @Nullable ClientSecurity security) {
        this.channel = channel;
        connection = ClientConnection.getConnection(channel);
        this.router = router;
        this.security = security;
    }

    public static void installHandlers(SocketChannel channel, Router router, @Nullable ClientSecurity security) {
        channel.config().setAllowHalfClosure(true);
        if (security != null) {
            security.installTlsHandler(channel);
        }
        var http = new HttpConnection(channel, router, security);
        channel.pipeline()
                .addLast(new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true), http.idleTimer, http.decoder, http);
        // The request has just reset the timer, so the response can bypass it.
        http.shortcutOutput = channel.pipeline().context(http.idleTimer);
    }

    private boolean takeShortcut(ByteBuf input) {
        return dispatchKnownPost(input) || answerKnownGet(input);
    }

    private boolean dispatchKnownPost(ByteBuf input) {
        KnownPost known = knownPost;
        // Netty's decoder keeps reading while it emits no message, which would defeat the backpressure.
        if (known == null
                || !channel.config().isAutoRead()
                || !acceptingRequests
                || connection.isEvicted()
                || haveTokensChanged()) {
            return false;
        }
        KnownPost.DecodedPost post = known.decodeRequest(input);
        if (post == null) {
            return false;
        }
        caller = known.caller;
        isHeadRequest = false;
        dispatchRequest(router.matchRequest(post.head()), post.body());
        return true;
    }

    private void rememberPost(HttpRequest head) {
        String text = decoder.takeRequestText();
        if (text != null && decodedPostCount++ % DECODED_POSTS_PER_PATTERN == 0) {
            knownPost = KnownPost.parseHead(text, head, caller);
        }
    }

    private boolean answerKnownGet(ByteBuf input) {
        if (knownHeaders == null
                || shortcutOutput == null
                || !acceptingRequests
                || !pendingResponses.isEmpty()
                || !channel.isWritable()
                || connection.isEvicted()) {
            return false;
        }
        ByteBuf response = haveTokensChanged() ? null : knownHeaders.answerRequest(input, channel.alloc());
        if (response == null) {
            return false;
        }
        var _ = shortcutOutput.writeAndFlush(response, channel.voidPromise());
        updateReading();
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean haveTokensChanged() {
        return security != null && security.getTokens() != tokens;
    }

    private void rememberHeaders(Router.Match match) {
        String text = decoder.takeRequestText();
        Shortcut shortcut = match.route().shortcut();
        HttpRequest head = match.head();
        if (text != null
                && shortcut != null
                && (knownHeaders == null || !knownHeaders.isDeclinedBy(shortcut))
                && router.permitsShortcut(caller, shortcut)
                && !HttpUtil.is100ContinueExpected(head)) {
            knownHeaders = KnownHeaders.parseRequest(
                    text,
                    head.headers().getAll(HttpHeaderNames.IF_NONE_MATCH).size(),
                    Request.acceptsGzip(head),
                    shortcut);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        if (!acceptingRequests || connection.isEvicted()) {
            return;
        }
        if (message instanceof HttpRequest head) {
            isHeadRequest = head.method().equals(HttpMethod.HEAD);
        }
        if (message.decoderResult().isFailure()) {
            rejectRequest(
                    HttpResponseStatus.BAD_REQUEST,
                    "request is not valid HTTP: "
                            + message.decoderResult().cause().getMessage());
            return;
        }
        if (message instanceof HttpRequest head) {
            startRequest(head);
        }
        if (message instanceof HttpContent content && request != null) {
            appendContent(request, content);
        }
    }

    private void startRequest(HttpRequest head) {
        try {
            RequestTarget.normalizeTarget(head);
        } catch (InvalidInputException exception) {
            rejectRequest(HttpResponseStatus.BAD_REQUEST, exception.getJsonMessage());
            return;
        }
        try {
            OriginPolicy.checkRequest(head, security != null);
        } catch (InvalidInputException exception) {
            rejectRequest(HttpResponseStatus.FORBIDDEN, exception.getJsonMessage());
            return;
        }
        Router.Match match = router.matchRequest(head);
        if (!authenticateCaller(match)) {
            return;
        }
        long contentLength = RequestDecoder.hasBody(head) ? HttpUtil.getContentLength(head, 0L) : 0;
        if (contentLength > match.route().maxBodyBytes()) {
            rejectOversizedBody(match, Long.toString(contentLength));
            return;
        }
        request = match;
        if (head.method().equals(HttpMethod.POST) && !match.route().access().isPublic()) {
            rememberPost(head);
        }
        if (HttpUtil.is100ContinueExpected(head)) {
            completeResponse(reserveResponse(), OutgoingResponse.CONTINUE);
        }
    }

    /** Returns false if it has rejected the request. */
    private boolean authenticateCaller(Router.Match match) {
        if (security != null && haveTokensChanged()) {
            tokens = security.getTokens();
            knownHeaders = null;
            knownPost = null;
            decodedPostCount = 0;
        }
        caller = security == null ? Caller.UNRESTRICTED : security.authenticateRequest(match.head());
        if (!match.route().access().isPublic()) {
            if (caller.isAnonymous()) {
                rejectRequest(HttpResponseStatus.UNAUTHORIZED, ClientSecurity.REJECTION_MESSAGE);
                return false;
            }
            connection.markAuthenticated();
        }
        return true;
    }

    private void appendContent(Router.Match match, HttpContent content) throws IOException {
        ByteBuf bytes = content.content();
        int bodyBytes = body.size() + bytes.readableBytes();
        if (bodyBytes > match.route().maxBodyBytes()) {
            rejectOversizedBody(match, "at least " + bodyBytes);
            return;
        }
        connection.requestMemory.addBytes(bytes.readableBytes());
        bytes.readBytes(body, bytes.readableBytes());
        if (content instanceof LastHttpContent) {
            request = null;
            byte[] wholeBody = takeBody();
            // The caller decides how long after the head the body arrives.
            if (!haveTokensChanged() || authenticateCaller(match)) {
                dispatchRequest(match, wholeBody);
            }
        }
    }

    private byte[] takeBody() {
        byte[] bytes = body.toByteArray();
        connection.requestMemory.addBytes(-bytes.length);
        body.reset();
        if (bytes.length > Route.DEFAULT_MAX_BODY_BYTES) {
            body = new ByteArrayOutputStream(0);
        }
        return bytes;
    }

    private void dispatchRequest(Router.Match match, byte[] bodyBytes) {
        HttpRequest head = match.head();
        acceptingRequests = HttpUtil.isKeepAlive(head);
        if (head.method().equals(HttpMethod.GET)) {
            rememberHeaders(match);
        }
        PendingResponse pending = reserveResponse();
        pending.weight = head.method().equals(HttpMethod.POST) ? 1 : OTHER_REQUEST_WEIGHT;
        pendingWeight += pending.weight;
        // The check retains the request, which the memory limits do not count for a completed response.
        if (security != null && match.route().method().equals(HttpMethod.GET)) {
            TokenTable requestTokens = tokens;
            pending.isRevoked = () -> isReadRevoked(match, requestTokens);
        }
        var _ = Router.handleRequest(
                        match, bodyBytes, caller, connection.socketOutput, permit -> pending.permit = permit)
                .thenAcceptAsync(
                        response -> completeResponse(
                                pending,
                                pending.isRevoked.getAsBoolean()
                                        ? encodeRejection(
                                                HttpResponseStatus.UNAUTHORIZED,
                                                ClientSecurity.REJECTION_MESSAGE,
                                                List.of(),
                                                head.method().equals(HttpMethod.HEAD))
                                        : response),
                        this::runOnEventLoop);
        updateReading();
    }

    /** A long poll can outlast its token. A command keeps its result, since an error would deny that it has executed. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isReadRevoked(Router.Match match, @Nullable TokenTable requestTokens) {
        return security != null
                && security.getTokens() != requestTokens
                && !security.authenticateRequest(match.head())
                        .hasAccess(match.route().access());
    }

    private void runOnEventLoop(Runnable task) {
        if (channel.eventLoop().inEventLoop()) {
            task.run();
        } else {
            channel.eventLoop().execute(task);
        }
    }

    private void rejectOversizedBody(Router.Match match, String byteCount) {
        rejectRequest(
                HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                "body has " + byteCount + " bytes; expected at most "
                        + match.route().maxBodyBytes());
    }

    /** Responds and closes, because the start of the next request is unknown. */
    private void rejectRequest(HttpResponseStatus status, String message) {
        request = null;
        acceptingRequests = false;
        lingerRequired = true;
        completeResponse(reserveResponse(), encodeRejection(status, message, List.of(CLOSE_HEADER), isHeadRequest));
    }

    private static OutgoingResponse encodeRejection(
            HttpResponseStatus status, String message, List<String> extraHeaders, boolean omitsBody) {
        List<String> headers = new ArrayList<>(extraHeaders);
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            ClientSecurity.HTTP_CHALLENGES.forEach(challenge -> headers.add("www-authenticate: " + challenge));
        }
        return OutgoingResponse.encodeResponse(
                Response.createError(status, message), CachePolicy.NO_STORE, headers, omitsBody);
    }

    private PendingResponse reserveResponse() {
        var pending = new PendingResponse();
        pendingResponses.add(pending);
        connection.requestMemory.addBytes(MESSAGE_OVERHEAD_BYTES);
        return pending;
    }

    private void completeResponse(PendingResponse pending, OutgoingResponse response) {
        pending.response = response;
        connection.requestMemory.addBytes(-MESSAGE_OVERHEAD_BYTES);
        connection.responseMemory.addBytes(estimateBytes(response));
        writeResponses();
    }

    private static long estimateBytes(OutgoingResponse response) {
        return MESSAGE_OVERHEAD_BYTES + response.body().size();
    }

    private void writeResponses() {
        while (channel.isWritable() && !closing) {
            PendingResponse next = pendingResponses.peek();
            if (next == null || next.response == null) {
                break;
            }
            OutgoingResponse response = next.response;
            connection.responseMemory.addBytes(-estimateBytes(response));
            BodyPart.Source remainder = response.remainder();
            if (remainder != null) {
                next.response = null;
                channel.writeAndFlush(response.createBuffer(channel.alloc())).addListener(write -> {
                    if (write.isSuccess()) {
                        continueResponse(next, response, remainder);
                    }
                });
                break;
            }
            pendingResponses.remove();
            pendingWeight -= next.weight;
            ChannelFuture write = channel.writeAndFlush(response.createBuffer(channel.alloc()));
            if (response.framing() == OutgoingResponse.Framing.CLOSE) {
                acceptingRequests = false;
                closing = true;
                write.addListener(_ -> {
                    next.releasePermit();
                    closeChannel();
                });
                return;
            }
            if (next.permit != null) {
                write.addListener(_ -> next.releasePermit());
            }
        }
        if (!acceptingRequests && pendingResponses.isEmpty() && !closing) {
            closing = true;
            closeAfterWrites();
        }
        updateReading();
    }

    /** After the head, only the end of the connection can report an error. */
    private void continueResponse(PendingResponse pending, OutgoingResponse previous, BodyPart.Source remainder) {
        var _ = remainder
                .readPart()
                .whenCompleteAsync(
                        (part, failure) -> {
                            if (failure != null || pending.isRevoked.getAsBoolean()) {
                                closeChannel();
                                return;
                            }
                            pending.response = previous.encodeNextPart(part);
                            connection.responseMemory.addBytes(estimateBytes(pending.response));
                            writeResponses();
                        },
                        channel.eventLoop());
    }

    private void updateReading() {
        boolean shouldRead = channel.isWritable()
                && pendingWeight < MAX_PIPELINED_COMMANDS
                && (pendingResponses.isEmpty() || !connection.requestMemory.isAboveShare());
        if (channel.config().isAutoRead() != shouldRead) {
            channel.config().setAutoRead(shouldRead);
        }
    }

    private void closeAfterWrites() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            if (lingerRequired && !channel.isInputShutdown()) {
                // Closing with unread input would reset the connection, and the client could lose the error response.
                var _ = channel.shutdownOutput();
                var _ = channel.eventLoop().schedule(this::closeChannel, LINGER_SECONDS, TimeUnit.SECONDS);
            } else {
                closeChannel();
            }
        });
    }

    private void closeChannel() {
        var _ = channel.close();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            // This event can fire in the middle of a write, which is not re-entrant.
            channel.eventLoop().execute(this::writeResponses);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws ReflectiveOperationException {
        if (event instanceof ChannelInputShutdownEvent) {
            EpollHalfClosure.keepRegistration(channel);
        }
        if (event instanceof IdleStateEvent || channel.isShutdown()) {
            closeChannel();
        } else if (event == DRAIN_EVENT || event instanceof ChannelInputShutdownEvent) {
            acceptingRequests = false;
            writeResponses();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        pendingResponses.forEach(PendingResponse::releasePermit);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The cause of a failed TLS handshake can quote what the client sent.
        if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
            LOGGER.warn("Closing the HTTP connection from {} after an error", channel.remoteAddress(), cause);
        }
        closeChannel();
    }
}
