package io.seatlog.server;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLContext;

/** An HTTP/1.1 client over one socket, because the JDK's client cannot pipeline. */
final class HttpTestClient implements AutoCloseable {
    record Response(int status, Map<String, String> headers, String body) {}

    private final Socket socket;
    private final BufferedReader input;

    HttpTestClient(int port) throws IOException {
        this(port, new Socket());
    }

    HttpTestClient(int port, SSLContext context) throws IOException {
        this(port, context.getSocketFactory().createSocket());
    }

    private HttpTestClient(int port, Socket socket) throws IOException {
        this.socket = socket;
        socket.setReceiveBufferSize(65_536);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        input = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
    }

    static String formatGet(String path) {
        return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    }

    static String formatPost(String body) {
        return "POST /v1/commands HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                + body.getBytes(StandardCharsets.UTF_8).length + "\r\n\r\n" + body;
    }

    void sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }

    Response sendRequest(String text) throws IOException {
        sendText(text);
        return readResponse();
    }

    Response readHead() throws IOException {
        int status = Integer.parseInt(input.readLine().substring("HTTP/1.1 ".length(), "HTTP/1.1 200".length()));
        var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        for (String line = input.readLine(); !line.isEmpty(); line = input.readLine()) {
            String[] parts = line.split(": ", 2);
            headers.put(parts[0], parts[1]);
        }
        return new Response(status, headers, "");
    }

    Response readResponse() throws IOException {
        Response head = readHead();
        var body = new StringBuilder();
        for (int remaining = Integer.parseInt(head.headers().getOrDefault("Content-Length", "0"));
                remaining > 0;
                remaining--) {
            body.append((char) input.read());
        }
        if (head.headers().containsKey("Content-Encoding")) {
            byte[] compressed = body.toString().getBytes(StandardCharsets.ISO_8859_1);
            try (var content = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
                body = new StringBuilder(new String(content.readAllBytes(), StandardCharsets.ISO_8859_1));
            }
        }
        return new Response(head.status(), head.headers(), body.toString().strip());
    }

    /** Returns the number of body bytes that arrived. */
    long skipResponse() throws IOException {
        return input.skip(Long.parseLong(readHead().headers().getOrDefault("Content-Length", "0")));
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    boolean isAtEndOfStream() throws IOException {
        return input.read() < 0;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
