package io.seatlog.transport;

import static io.seatlog.transport.TestCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.seatlog.transport.TestCluster.Node;
import io.seatlog.transport.Transport.Lane;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

@Tag("slow")
class HandshakeTest {
    private final BlockingQueue<String> logLines = new LinkedBlockingQueue<>();
    private final Logger logger = (Logger) LoggerFactory.getLogger(FailureLog.class);
    private TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeEach
    void captureLog() throws IOException {
        cluster = new TestCluster();
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                logLines.add(event.getFormattedMessage());
            }
        };
        appender.start();
        logger.addAppender(appender);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
        logger.detachAndStopAllAppenders();
    }

    @ParameterizedTest
    @CsvSource({
        "0, magic number",
        "7, wire version",
        "8, cluster ID",
        "31, configuration fingerprint",
        "39, receiver index",
        "40, lane"
    })
    void rejectsDifferentHelloWithOneLogLine(int byteIndex, String field) throws IOException {
        cluster.startNode(0);
        byte[] hello = encodeHello();
        hello[byteIndex] ^= 8;
        for (int attempt = 0; attempt < 3; attempt++) {
            try (Socket socket = connectSocket()) {
                socket.getOutputStream().write(hello);
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
        assertThat(logLines)
                .filteredOn(line -> !line.startsWith("Cannot reach replica"))
                .singleElement()
                .asString()
                .contains(field + " is ", "expected");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 2, 3})
    void rejectsInvalidOwnOrRemovedSenderWithOneLogLine(int sender) throws IOException {
        cluster.startNode(0).transport().updatePeers(Map.of(), id -> id == 2 || id == 3);
        byte[] hello = encodeHello();
        ByteBuffer.wrap(hello).putInt(32, sender);
        for (int attempt = 0; attempt < 3; attempt++) {
            try (Socket socket = connectSocket()) {
                socket.getOutputStream().write(hello);
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
        assertThat(logLines)
                .filteredOn(line -> !line.startsWith("Cannot reach replica"))
                .singleElement()
                .asString()
                .contains("sender index is " + sender, "expected");
    }

    @Test
    void voterReachesReplicaWhoseConfigurationAlreadyOmitsIt() throws Exception {
        CertificateAuthority authority = createAuthority("trusted");
        Node replaced = cluster.startNode(Transports.create(new TransportOptions(
                cluster.clusterId,
                7,
                1,
                cluster.addresses.subList(0, 2),
                authority.issueCredentials(1, "b", List.of()))));
        Node staying = cluster.startNode(Transports.create(new TransportOptions(
                cluster.clusterId,
                7,
                0,
                Map.of(0, cluster.addresses.getFirst(), 3, cluster.addresses.get(2)),
                authority.issueCredentials(0, "a", List.of()))));

        replaced.waitUntilConnected(0, staying, Lane.CONSENSUS);
        replaced.transport().send(0, Lane.CONSENSUS, createMessage(9));

        assertThat(staying.takeMessage().peer()).isEqualTo(1);
    }

    @Test
    void laterMemberReachesRemovedReplicaThatDoesNotKnowIt() throws Exception {
        CertificateAuthority authority = createAuthority("trusted");
        Node later = cluster.startNode(Transports.create(new TransportOptions(
                cluster.clusterId,
                7,
                5,
                Map.of(5, cluster.addresses.get(1)),
                authority.issueCredentials(5, "b", List.of()))));
        later.transport().updatePeers(Map.of(0, cluster.addresses.getFirst()), id -> id < 5);
        Node removed = cluster.startNode(Transports.create(new TransportOptions(
                cluster.clusterId,
                7,
                0,
                cluster.addresses.subList(0, 1),
                authority.issueCredentials(0, "a", List.of()))));

        later.waitUntilConnected(0, removed, Lane.CONSENSUS);
        later.transport().send(0, Lane.CONSENSUS, createMessage(9));

        assertThat(removed.takeMessage().peer()).isEqualTo(5);
        assertThat(logLines).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, Transport.MAX_MESSAGE_BYTES + 1, 13})
    void closesOnlyTheConnectionWithBadFrame(int length) throws Exception {
        Node receiver = cluster.startNode(0);
        try (Socket socket = connectSocket()) {
            socket.getOutputStream().write(encodeHello());
            assertThat(socket.getInputStream().read()).isZero();
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
            output.writeInt(length);
            output.write(new byte[13]);
            output.flush();
            // The limit ends the read if the connection stays open and keepalives go on.
            assertThat(socket.getInputStream().readNBytes(100)).hasSizeLessThan(100);
        }
        Node sender = cluster.startNode(2);
        sender.waitUntilConnected(0, receiver, Lane.CONSENSUS);
        sender.transport().send(0, Lane.CONSENSUS, createMessage(9));
        assertThat(receiver.takeMessage().message()).isEqualTo(createMessage(9));
    }

    @Test
    void rejectsCertificateFromAnotherAuthority() throws Exception {
        PeerCredentials trusted = createAuthority("trusted").issueCredentials(0, "a", List.of());
        PeerCredentials foreign = createAuthority("foreign").issueCredentials(1, "b", List.of());
        cluster.startNode(Transports.create(cluster.createOptions(0, trusted)));
        startNode(cluster.createOptions(
                1, new PeerCredentials(trusted.certificateAuthority(), foreign.certificate(), foreign.privateKey())));
        waitUntilLogged("from 127.0.0.1", "PKIX");
        waitUntilLogged("to replica 1", "PKIX");
    }

    @Test
    void rejectsServerWithCertificateOfAnotherReplica() throws Exception {
        CertificateAuthority authority = createAuthority("trusted");
        startNode(cluster.createOptions(0, authority.issueCredentials(0, "a", List.of())));
        List<InetSocketAddress> swapped = new ArrayList<>(cluster.addresses);
        Collections.swap(swapped, 1, 2);
        startNode(
                new TransportOptions(cluster.clusterId, 7, 2, swapped, authority.issueCredentials(2, "c", List.of())));
        waitUntilLogged("to replica 1", "/replica/2], expected seatlog://" + cluster.clusterId + "/replica/1");
    }

    @Test
    void rejectsClientWithCertificateOfAnotherReplica() throws Exception {
        CertificateAuthority authority = createAuthority("trusted");
        startNode(cluster.createOptions(0, authority.issueCredentials(0, "a", List.of())));
        PeerTls tls = new PeerTls(cluster.clusterId, 2, authority.issueCredentials(2, "c", List.of()));
        try (EventLoops loops = new EventLoops(cluster.createOptions(0, null), Network.REAL)) {
            var channel = loops.createTcpClient(loops.getDatagramLoop())
                    .handler(new ChannelInboundHandlerAdapter())
                    .connect(cluster.addresses.getFirst())
                    .sync()
                    .channel();
            channel.pipeline().addFirst(tls.createClientHandler(channel));
            channel.writeAndFlush(Unpooled.wrappedBuffer(encodeHello())).sync();
            waitUntilLogged("from 127.0.0.1", "/replica/2], expected seatlog://" + cluster.clusterId + "/replica/1");
            assertThat(channel.closeFuture().await(TestCluster.TIMEOUT.toMillis()))
                    .isTrue();
        }
    }

    @Test
    void rejectsPlaintextPeer() throws Exception {
        startNode(cluster.createOptions(0, createAuthority("trusted").issueCredentials(0, "a", List.of())));
        cluster.startNode(1);
        waitUntilLogged("from 127.0.0.1", "not an SSL/TLS record");
    }

    @Test
    void reportsPeerThatDoesNotAnswerOnUdp() throws Exception {
        cluster.startNode(0);
        try (var proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            InetSocketAddress target = cluster.addresses.set(0, (InetSocketAddress) proxy.getLocalSocketAddress());
            Thread.startVirtualThread(() -> forwardTcpConnections(proxy, target));
            cluster.startNode(Transports.create(cluster.createOptions(1, null), Carrier.UDP));
            waitUntilLogged("Replica 0", "answers on TCP but not on UDP");
        }
    }

    private static void forwardTcpConnections(ServerSocket proxy, InetSocketAddress target) {
        try {
            while (true) {
                Socket client = proxy.accept();
                var server = new Socket(target.getAddress(), target.getPort());
                Thread.startVirtualThread(() -> copyBytes(client, server));
                Thread.startVirtualThread(() -> copyBytes(server, client));
            }
        } catch (IOException _) {
            // The test has closed the proxy.
        }
    }

    private static void copyBytes(Socket source, Socket target) {
        try (source;
                target) {
            source.getInputStream().transferTo(target.getOutputStream());
        } catch (IOException _) {
            // The other direction has closed both sockets.
        }
    }

    @Test
    void refusesUnusableCredentials() throws IOException {
        PeerCredentials valid = createAuthority("trusted").issueCredentials(1, "b", List.of());
        assertThatThrownBy(() -> Transports.create(cluster.createOptions(0, valid)))
                .hasMessageContainingAll("b.pem", "/replica/1], expected", "/replica/0");
        assertThatThrownBy(
                        () -> Transports.create(new TransportOptions(new UUID(0, 0), 7, 1, cluster.addresses, valid)))
                .hasMessageContaining("expected seatlog://00000000-");
        PeerCredentials missing =
                new PeerCredentials(valid.certificateAuthority(), valid.certificate(), directory.resolve("none.pem"));
        assertThatThrownBy(() -> Transports.create(cluster.createOptions(1, missing)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("none.pem");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesPlaintextBeyondLoopback(int replica) {
        cluster.addresses.set(replica, new InetSocketAddress("0.0.0.0", 1));
        assertThatThrownBy(() -> Transports.create(cluster.createOptions(0, null)))
                .hasMessageContainingAll("addresses[" + replica + "] is 0.0.0.0:1", "no TLS credentials");
    }

    @Test
    void namesAddressThatIsInUse() {
        cluster.startNode(0);
        assertThatThrownBy(() -> cluster.startNode(0))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(":" + cluster.addresses.getFirst().getPort());
    }

    @Test
    void generatesPrivateKeyAndHostNamesWithoutOverwriting() throws Exception {
        CertificateAuthority authority = createAuthority("trusted");
        PeerCredentials credentials = authority.issueCredentials(0, "sydney", List.of("localhost", "127.0.0.1"));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(credentials.privateKey())))
                .isEqualTo("rw-------");
        try (InputStream input = Files.newInputStream(credentials.certificate())) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
            assertThat(certificate.getSubjectAlternativeNames())
                    .contains(List.of(2, "localhost"), List.of(7, "127.0.0.1"));
        }
        assertThatThrownBy(() -> createAuthority("trusted")).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> authority.issueCredentials(1, "../x", List.of()))
                .hasMessageContaining("name is '../x'");
    }

    private void startNode(TransportOptions options) {
        cluster.startNode(Transports.create(options));
    }

    private CertificateAuthority createAuthority(String name) throws IOException {
        return CertificateAuthority.create(cluster.clusterId, directory.resolve(name));
    }

    private byte[] encodeHello() {
        return ByteBufUtil.getBytes(Hello.encode(cluster.createOptions(1, null), 0, Lane.CONSENSUS, Hello.NO_STREAM));
    }

    private Socket connectSocket() throws IOException {
        Socket socket = new Socket();
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        socket.connect(cluster.addresses.getFirst());
        return socket;
    }

    private void waitUntilLogged(String source, String reason) throws InterruptedException {
        List<String> seen = new ArrayList<>();
        do {
            String line = logLines.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            assertThat(line).as("'%s' and '%s' after %s", source, reason, seen).isNotNull();
            seen.add(line);
        } while (!seen.getLast().contains(source) || !seen.getLast().contains(reason));
        logLines.addAll(seen);
    }
}
