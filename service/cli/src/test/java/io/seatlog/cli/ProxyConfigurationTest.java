package io.seatlog.cli;

import static io.seatlog.cli.Programs.requirePrograms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.seatlog.api.SeatState;
import io.seatlog.api.Status;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatResult;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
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

    private final Closer closer = Closer.create();
    private final Map<Integer, Integer> delayedPorts = new HashMap<>();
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

    private void startReplicas(Path directory) throws Exception {
        deployment = TestDeployment.createWithTls(directory);
        closer.register(deployment::close);
        deployment.initializeReplicas();
        deployment.startReplicas();
    }

    private List<ReplicaConfig> startProxies() throws Exception {
        runScript("cat security/sydney.pem security/sydney-key.pem >proxy.pem");
        List<ReplicaConfig> proxies = PortLayout.assignFreePorts(List.of("nginx", "haproxy"));
        startNginx(proxies.getFirst());
        startProcess("haproxy", "-db", "-f", writeConfig("haproxy/haproxy.cfg", proxies.getLast()));
        return proxies;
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
        for (int index = 0; index < deployment.config.replicas().size(); index++) {
            ReplicaConfig replica = deployment.config.replicas().get(index);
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
        closer.register(() -> process.destroyForcibly().onExit().join());
    }

    private String runScript(String script) throws IOException, InterruptedException {
        return Programs.runScript(deployment.directory, Map.of(), script);
    }

    private static String formatCurl(ReplicaConfig proxy, String path, String options) {
        return "curl -si --cacert security/ca.pem https://127.0.0.1:" + proxy.httpPort() + path + " " + options;
    }

    private void waitUntilReady(ReplicaConfig proxy) throws Exception {
        runScript(formatCurl(proxy, "/v1/seats/0", AUTHORIZATION + " -f --retry 30 --retry-all-errors --retry-delay 1")
                + " || { cat " + proxy.name() + ".log; false; }");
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
        assertThat(runScript("for _ in {1..20}; do " + read + "; done")).contains("X-Cache: HIT", "Age: 2");
        assertThat(runScript(read + " >/dev/null; " + formatCurl(nginx, path, "-I")))
                .startsWith("HTTP/1.1 401");
        for (String header : List.of("Sec-Fetch-Site: cross-site", "Origin: https://other.example")) {
            assertThat(runScript(read + " >/dev/null; " + read + " -H '" + header + "'"))
                    .startsWith("HTTP/1.1 403");
        }
        assertThat(runScript(read + " >/dev/null; " + read + " -H 'Seatlog-Min-Epoch: " + deployment.config.clusterId()
                        + "/9'"))
                .startsWith("HTTP/1.1 503");
    }
}
