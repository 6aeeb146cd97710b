package io.seatlog.cli;

import static io.seatlog.cli.Programs.requirePrograms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.SeatState;
import io.seatlog.api.Status;
import io.seatlog.api.WatchRequest;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatResult;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the configurations of deploy/, with only their addresses and paths replaced, in front of a cluster with TLS. */
@Timeout(180)
@Tag("slow")
class ProxyConfigurationTest {
    private static final String AUTHORIZATION = "--oauth2-bearer $(cat security/client-token)";

    private static final String RETRY_OPTIONS = "--retry 30 --retry-all-errors --retry-delay 1";

    private final Closer closer = Closer.create();
    private final Map<Integer, Integer> delayedPorts = new HashMap<>();
    private final List<Process> proxyProcesses = new ArrayList<>();
    private TestDeployment deployment;

    @Test
    void nginxAndHaproxyServeBothApisAndFailOver(@TempDir Path directory) throws Exception {
        requirePrograms("nginx", "haproxy", "curl");
        try (closer) {
            startReplicas(directory);
            List<ReplicaConfig> proxies = startProxies();

            int seat = 0;
            for (ReplicaConfig proxy : proxies) {
                waitUntilReady(proxy);
                checkHttp(proxy, ++seat);
                checkGrpc(proxy, ++seat);
            }
            checkMapCache(proxies.getFirst());
            for (ReplicaConfig proxy : proxies) {
                resetCalls(proxy);
                checkGrpcWithoutRetries(proxy);
            }

            deployment.stopReplica("sydney");
            for (ReplicaConfig proxy : proxies) {
                waitUntilReady(proxy);
                checkHttp(proxy, ++seat);
                checkGrpc(proxy, ++seat);
            }
        }
    }

    @Test
    void nginxAndHaproxyUseAReplicaAtARoundTripOf250Millis(@TempDir Path directory) throws Exception {
        requirePrograms("nginx", "haproxy", "curl");
        try (closer) {
            startReplicas(directory);
            for (ReplicaConfig replica : deployment.config.replicas()) {
                for (int port : List.of(replica.httpPort(), replica.grpcPort())) {
                    delayedPorts.put(
                            port,
                            closer.register(new DelayingProxy(port, Duration.ofMillis(250)))
                                    .getPort());
                }
            }
            List<ReplicaConfig> proxies = startProxies();

            deployment.stopReplica("sydney");
            int seat = 0;
            for (ReplicaConfig proxy : proxies) {
                waitUntilReady(proxy);
                checkHttp(proxy, ++seat);
                checkGrpc(proxy, ++seat);
            }
        }
    }

    @Test
    void haproxyEndsTheStreamsOfAReplicaThatIsNotReady(@TempDir Path directory) throws Exception {
        requirePrograms("nginx", "haproxy", "curl");
        try (closer) {
            startReplicas(directory);
            ReplicaConfig nearest = deployment.config.replicas().getFirst();
            DelayingProxy healthLink = closer.register(new DelayingProxy(nearest.httpPort(), Duration.ZERO));
            delayedPorts.put(nearest.httpPort(), healthLink.getPort());
            ReplicaConfig haproxy = startProxies().getLast();
            waitUntilReady(haproxy);
            ManagedChannel channel = ClusterCredentials.loadCredentials(deployment.config)
                    .createChannelBuilder("127.0.0.1", haproxy.grpcPort())
                    .build();
            closer.register(channel::shutdownNow);
            Iterator<ChangeBatch> stream = ChangeFeedGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(Duration.ofSeconds(60))
                    .watch(WatchRequest.getDefaultInstance());
            stream.next();

            healthLink.close();

            assertThatThrownBy(() -> stream.forEachRemaining(_ -> {}))
                    .isInstanceOf(StatusRuntimeException.class)
                    .hasMessageNotContaining("DEADLINE_EXCEEDED");
        }
    }

    /** After a failure of the replica's machine, each of them would make a request hang. By default, they stay for 60 s. */
    @Test
    void nginxKeepsNoIdleConnections(@TempDir Path directory) throws Exception {
        requirePrograms("nginx", "curl");
        try (closer) {
            startReplicas(directory);
            ReplicaConfig nearest = deployment.config.replicas().getFirst();
            List<DelayingProxy> links = new ArrayList<>();
            for (int port : List.of(nearest.httpPort(), nearest.grpcPort())) {
                links.add(closer.register(new DelayingProxy(port, Duration.ZERO)));
                delayedPorts.put(port, links.getLast().getPort());
            }
            ReplicaConfig nginx = PortLayout.assignFreePorts(List.of("nginx")).getFirst();
            runScript("cat security/sydney.pem security/sydney-key.pem >proxy.pem");
            startNginx(nginx);
            waitUntilReady(nginx);
            checkGrpcWithoutRetries(nginx);

            long deadlineNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
            while (links.stream().anyMatch(link -> link.openConnectionCount.get() > 0)) {
                assertThat(System.nanoTime() - deadlineNanos).isNegative();
                Thread.sleep(100);
            }
        }
    }

    /** A replica takes up to 1 s of the promised 2 s to reload its tokens. */
    @Test
    void nginxServesNoCachedMapHalfASecondAfterTheReplicaRejectsItsToken(@TempDir Path directory) throws Exception {
        requirePrograms("nginx", "haproxy", "curl");
        try (closer) {
            startReplicas(directory);
            List<ReplicaConfig> nginx = startProxies().subList(0, 1);
            Files.writeString(directory.resolve("fan"), runCommand("token add fan --scopes read"));
            waitForStatus(nginx, "fan", 200);
            String read = formatCurl(
                    nginx.getFirst(),
                    "/v1/seat-map?seatCount=$1",
                    "-o /dev/null -w '%{http_code}' --oauth2-bearer $(head -1 fan)");

            // Each new seatCount misses the cache, and fills it until the replica rejects the token.
            String status = runScript("""
                    get_status() { %s; }
                    until [ $(get_status 1) = 200 ]; do sleep 0.1; done
                    sed -i '/^fan /d' security/tokens
                    for ((count = 1; $(get_status $((count + 1))) == 200; count++)); do :; done
                    sleep 0.5
                    get_status $count""".formatted(read));

            assertThat(status).isEqualTo("401");
        }
    }

    /** Follows docs/deployment.md and docs/membership.md. All machines share one security directory. */
    @Test
    @Timeout(400)
    void namedTokenWorksThroughARotationAndAReplacement(@TempDir Path directory) throws Exception {
        requirePrograms("nginx", "haproxy", "curl");
        try (closer) {
            startReplicas(directory);
            List<ReplicaConfig> proxies = startProxies();
            Files.writeString(directory.resolve("checkout"), runCommand("token add checkout --scopes read,sell"));
            waitForStatus(proxies, "checkout", 200);

            runCommand("renew --output-dir " + directory.resolve("renewed"));
            runScript(
                    "cp security/client-token old-token; for f in ca.pem client-token; do cat renewed/$f >>security/$f; done");
            reloadProxies(proxies);
            waitForStatus(proxies, "renewed/client-token", 200);
            runScript(
                    "cp renewed/{sydney,tokyo,frankfurt,ca}-key.pem renewed/{sydney,tokyo,frankfurt}.pem security; cat renewed/client-token old-token >security/client-token");
            // Only the new authority verifies it, so each replica has loaded its new certificate.
            for (ReplicaConfig replica : deployment.config.replicas()) {
                runScript(formatCurl(replica, "/health/ready", "--cacert renewed/ca.pem -f " + RETRY_OPTIONS));
            }
            waitForStatus(proxies, "checkout", 200);
            runScript("cp renewed/ca.pem renewed/client-token security");
            reloadProxies(proxies);
            waitForStatus(proxies, "old-token", 401);
            waitForStatus(proxies, "checkout", 200);

            int port = PortLayout.assignFreePorts(List.of("osaka")).getFirst().httpPort();
            runCommand("member add osaka=127.0.0.1 --replace sydney --base-port " + port);
            closer.register(SeatServer.start(
                    ConfigFile.loadConfig(deployment.configFile), "osaka", directory.resolve("osaka"))::close);
            runCommand("status --wait 2m");
            runCommand("member list --update-config");
            deployment.stopReplica("sydney");
            reloadProxies(proxies);
            // Now every quorum needs the newcomer.
            deployment.stopReplica("tokyo");
            int seat = 0;
            for (ReplicaConfig proxy : proxies) {
                waitUntilReady(proxy);
                checkHttp(proxy, ++seat);
                checkGrpc(proxy, ++seat);
            }
            waitForStatus(proxies, "checkout", 200);
            runCommand("token revoke checkout");
            waitForStatus(proxies, "checkout", 401);
        }
    }

    private String runCommand(String commandLine) {
        CliResult result = CliResult.runCommand(ObjectArrays.concat(
                commandLine.split(" ", -1), new Object[] {"--config", deployment.configFile}, Object.class));
        TestDeployment.requireSuccess(result);
        return result.output();
    }

    private void waitForStatus(List<ReplicaConfig> proxies, String tokenFile, int expectedStatus) throws Exception {
        for (ReplicaConfig proxy : proxies) {
            String read = formatCurl(
                    proxy,
                    "/v1/seats/0",
                    "-o /dev/null -w '%{http_code}' --oauth2-bearer $(head -1 " + tokenFile + ")");
            runScript("for _ in {1..120}; do [ $(%s) = %d ] && exit; sleep 0.5; done; cat %s.log; false"
                    .formatted(read, expectedStatus, proxy.name()));
        }
    }

    private void startReplicas(Path directory) throws Exception {
        deployment = TestDeployment.createWithTls(directory);
        closer.register(deployment::close);
        deployment.initializeReplicas();
        deployment.startReplicas();
    }

    private List<ReplicaConfig> startProxies() throws Exception {
        List<ReplicaConfig> proxies = PortLayout.assignFreePorts(List.of("nginx", "haproxy"));
        reloadProxies(proxies);
        return proxies;
    }

    private void reloadProxies(List<ReplicaConfig> proxies) throws Exception {
        proxyProcesses.forEach(process -> process.destroyForcibly().onExit().join());
        runScript("cat security/sydney.pem security/sydney-key.pem >proxy.pem");
        startNginx(proxies.getFirst());
        startProcess("haproxy", "-db", "-f", writeConfig("haproxy/haproxy.cfg", proxies.getLast()));
    }

    private String formatUpstream(int port) {
        return "127.0.0.1:" + delayedPorts.getOrDefault(port, port);
    }

    private String writeConfig(String name, ReplicaConfig proxy) throws IOException {
        String text = Files.readString(Manual.ROOT.resolve("deploy").resolve(name))
                .replace("/etc/seatlog", deployment.directory.toString())
                .replace("/var/cache/nginx/seatlog", deployment.directory + "/cache")
                .replaceAll(" :?8443 ", " 127.0.0.1:" + proxy.httpPort() + " ")
                .replaceAll(" :?8444 ", " 127.0.0.1:" + proxy.grpcPort() + " ");
        List<ReplicaConfig> replicas =
                ConfigFile.loadConfig(deployment.configFile).replicas();
        for (int index = 0; index < replicas.size(); index++) {
            ReplicaConfig replica = replicas.get(index);
            text = text.replace("10.0.0." + (index + 1) + ":7000", formatUpstream(replica.httpPort()))
                    .replace("10.0.0." + (index + 1) + ":7100", formatUpstream(replica.grpcPort()));
        }
        assertThat(text).doesNotContain("10.0.0.");
        return Files.writeString(deployment.directory.resolve(proxy.name() + ".conf"), text)
                .toString();
    }

    private void startNginx(ReplicaConfig proxy) throws IOException {
        Path mainFile = Files.writeString(
                deployment.directory.resolve("main.conf"), """
                daemon off; master_process off; pid nginx.pid; events {}
                http {
                  access_log off;
                  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
                  uwsgi_temp_path uwsgi; scgi_temp_path scgi;
                  include %s;
                }
                """.formatted(writeConfig("nginx/seatlog.conf", proxy)));
        startProcess("nginx", "-e", "stderr", "-p", deployment.directory.toString(), "-c", mainFile.toString());
    }

    private void startProcess(String... command) throws IOException {
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        deployment.directory.resolve(command[0] + ".log").toFile())
                .start();
        proxyProcesses.add(process);
        closer.register(() -> process.destroyForcibly().onExit().join());
    }

    private String runScript(String script) throws IOException, InterruptedException {
        return Programs.runScript(deployment.directory, Map.of(), script);
    }

    private static String formatCurl(ReplicaConfig proxy, String path, String options) {
        return "curl -si --cacert security/ca.pem https://127.0.0.1:" + proxy.httpPort() + path + " " + options;
    }

    private void waitUntilReady(ReplicaConfig proxy) throws Exception {
        runScript(formatCurl(proxy, "/v1/seats/0", AUTHORIZATION + " -f " + RETRY_OPTIONS) + " || { cat " + proxy.name()
                + ".log; false; }");
    }

    private void checkHttp(ReplicaConfig proxy, int seat) throws Exception {
        String read = formatCurl(proxy, "/v1/seats/" + seat, AUTHORIZATION + " --retry 10");
        assertThat(runScript(read)).contains("FREE", "seatlog-response: 1");
        String hold = """
                 --retry 10 -d '{"requestId": "%s", "operation": "hold", "seats": [%d], "owner": 1, "ttlMs": 600000}'""".formatted(RequestIds.createRequestId(), seat);
        assertThat(runScript(formatCurl(proxy, "/v1/commands", AUTHORIZATION + " " + hold)))
                .contains("\"OK\"");
        assertThat(runScript(read)).contains("HELD");
    }

    private void checkGrpc(ReplicaConfig proxy, int seat) throws Exception {
        ClientOptions options = new ClientOptions(List.of(new Endpoint("127.0.0.1", proxy.grpcPort())))
                .withCredentials(ClusterCredentials.loadCredentials(deployment.config))
                .withRequestTimeout(Duration.ofSeconds(50))
                .withMaxAttempts(100);
        try (var client = new SeatClient(options);
                var feed = new FeedSubscription(options)) {
            assertThat(feed.pollChanges(Duration.ofSeconds(50))).isPresent();
            assertThat(client.hold(1, Duration.ofMinutes(10), seat).join())
                    .isInstanceOfSatisfying(
                            SeatResult.Executed.class,
                            result -> assertThat(result.status()).isEqualTo(Status.OK));
            assertThat(client.getSeat(seat).join().getState()).isEqualTo(SeatState.HELD);
            // Only the replica's marker makes this error final.
            assertThatThrownBy(() -> client.getSeat(Integer.MAX_VALUE).join())
                    .hasRootCauseInstanceOf(IllegalArgumentException.class);
            int commandCount = 0;
            while (commandCount == 0) {
                commandCount =
                        feed.pollChanges(Duration.ofSeconds(50)).orElseThrow().getCommandCount();
            }
        }
    }

    /** A replica resets a call with so long a path before any header. */
    private void resetCalls(ReplicaConfig proxy) throws Exception {
        runScript(
                "for _ in {1..6}; do curl -s --http2 --cacert security/ca.pem -H 'content-type: application/grpc' -d '' https://127.0.0.1:"
                        + proxy.grpcPort() + "/" + "a".repeat(300) + " || true; done");
    }

    private void checkGrpcWithoutRetries(ReplicaConfig proxy) throws Exception {
        assertThat(runScript(
                        "curl -si --http2 --cacert security/ca.pem -H 'content-type: application/grpc' -d '' https://127.0.0.1:"
                                + proxy.grpcPort() + "/seatlog.v1.SeatLog/GetStatus"))
                .contains("seatlog-response: 1");
    }

    private void checkMapCache(ReplicaConfig nginx) throws Exception {
        String path = "/v1/seat-map?seatCount=8";
        String read = formatCurl(nginx, path, AUTHORIZATION + " -I");
        assertThat(runScript("for _ in {1..20}; do " + read + "; done")).contains("X-Cache: HIT", "Age: 1");
        assertThat(sendBesideCachedMap(read, formatCurl(nginx, path, "-I"))).startsWith("401");
        for (String header : List.of("Sec-Fetch-Site: cross-site", "Origin: https://other.example")) {
            assertThat(sendBesideCachedMap(read, read + " -H '" + header + "'")).startsWith("403");
        }
        assertThat(sendBesideCachedMap(read, read + " -H 'Seatlog-Min-Epoch: " + deployment.config.clusterId() + "/9'"))
                .startsWith("503");
    }

    /** Returns the response to {@code request} from its status code on. The reads around it have used one cache entry. */
    private String sendBesideCachedMap(String read, String request) throws Exception {
        String curl = read + request.replaceFirst("curl", " --next") + read.replaceFirst("curl", " --next");
        return runScript("""
                until heads=$(%s); [[ ${heads##*HTTP/1.1 } == *'X-Cache: HIT'* ]]; do :; done
                echo "${heads#*HTTP/1.1 *HTTP/1.1 }"
                """.formatted(curl));
    }
}
