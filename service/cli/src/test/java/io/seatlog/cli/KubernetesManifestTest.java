package io.seatlog.cli;

import static io.seatlog.cli.Manual.ROOT;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Runs the containers of deploy/kubernetes as processes, with a directory for each volume. */
@Timeout(180)
@Tag("slow")
class KubernetesManifestTest {
    private static final List<String> POD_NAMES = List.of("seatlog-0", "seatlog-1", "seatlog-2");

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private Path memoryDirectory;

    @AfterEach
    void deletePods() throws Exception {
        killContainers();
        MoreFiles.deleteRecursively(memoryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Test
    void quorumServesAfterEveryContainerHasCrashed() throws Exception {
        memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "seatlog-pods");
        Path configFile = configureCluster();
        for (String name : POD_NAMES) {
            assertThat(startContainer("init.yaml", "Job", name).waitFor())
                    .as(Files.readString(directory.resolve(name + ".log")))
                    .isZero();
            startContainer("seatlog.yaml", "StatefulSet", name);
        }
        requireSuccess(CliResult.runCommand("status", "--wait", "1m", "--config", configFile));
        requireSuccess(CliResult.runCommand("hold", "1", "--owner", "42", "--ttl", "10m", "--config", configFile));

        killContainers();
        startContainer("seatlog.yaml", "StatefulSet", "seatlog-0");
        startContainer("seatlog.yaml", "StatefulSet", "seatlog-1");

        // Without their markers, the two would wait for the third.
        requireSuccess(CliResult.runCommand("status", "--wait", "1m", "--except", "seatlog-2", "--config", configFile));
        requireSuccess(CliResult.runCommand("purchase", "1", "--owner", "42", "--config", configFile));
    }

    private Path configureCluster() throws IOException {
        List<String> arguments = new ArrayList<>(List.of("configure", "--output-dir", directory + "/config"));
        POD_NAMES.forEach(name -> arguments.add(name + "=127.0.0.1"));
        requireSuccess(CliResult.runCommand(arguments.toArray()));
        Path configFile = directory.resolve("config/cluster.toml");
        ConfigFile.saveConfig(
                ConfigFile.loadConfig(configFile)
                        .withReplicas(PortLayout.assignFreePorts(POD_NAMES))
                        .withSetting(Setting.SEAT_COUNT, 100)
                        .withSetting(Setting.WARMUP_MS, 0),
                configFile);
        return configFile;
    }

    private Process startContainer(String manifestName, String kind, String podName) throws IOException {
        JsonNode pod = readPodSpec(manifestName, kind);
        JsonNode container = pod.path("containers").path(0);
        Map<String, String> substitutions = new HashMap<>();
        for (JsonNode mount : container.path("volumeMounts")) {
            substitutions.put(
                    mount.path("mountPath").asString(),
                    createVolume(pod, kind, podName, mount.path("name").asString())
                            .toString());
        }
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + ROOT.resolve("bin/jvm/common.options"),
                "-XX:TieredStopAtLevel=1",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                SeatlogCommand.class.getName());
        // A container's own /dev/shm ends with it.
        builder.environment()
                .put(
                        "SEATLOG_MARKER_ROOT",
                        Files.createTempDirectory(memoryDirectory, "shm").toString());
        Map<String, String> podFields = Map.of("metadata.name", podName, "status.podIP", "127.0.0.1");
        for (JsonNode variable : container.path("env")) {
            String name = variable.path("name").asString();
            if (variable.has("value")) {
                builder.environment().put(name, substitute(variable.path("value"), substitutions));
            } else {
                String field = variable.at("/valueFrom/fieldRef/fieldPath").asString();
                substitutions.put("$(" + name + ")", podFields.get(field));
            }
        }
        for (JsonNode argument : container.path("args")) {
            builder.command().add(substitute(argument, substitutions).replace("=POD_NAME", "=" + podName));
        }
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve(podName + ".log").toFile())
                .start();
        processes.add(process);
        return process;
    }

    private Path createVolume(JsonNode pod, String kind, String podName, String volumeName) throws IOException {
        JsonNode volume = pod.path("volumes")
                .valueStream()
                .filter(candidate -> candidate.path("name").asString().equals(volumeName))
                .findFirst()
                .orElse(pod.path("volumeClaimTemplate"));
        if (volume.has("configMap")) {
            return directory.resolve("config");
        }
        if (volume.has("secret")) {
            return directory.resolve("config/security");
        }
        boolean isInMemory = volume.at("/emptyDir/medium").asString("").equals("Memory");
        return Files.createDirectories(
                isInMemory
                        ? memoryDirectory.resolve(kind + podName + volumeName)
                        : directory.resolve(volumeName + "-" + podName));
    }

    private static JsonNode readPodSpec(String manifestName, String kind) {
        return new YAMLMapper()
                        .readerFor(JsonNode.class)
                        .<JsonNode>readValues(ROOT.resolve("deploy/kubernetes").resolve(manifestName))
                        .readAll()
                        .stream()
                        .filter(document -> document.path("kind").asString().equals(kind))
                        .findFirst()
                        .orElseThrow()
                        .at("/spec/template/spec");
    }

    private static String substitute(JsonNode text, Map<String, String> substitutions) {
        String result = text.asString();
        for (Map.Entry<String, String> entry : substitutions.entrySet()) {
            result = result.replace(entry.getKey(), entry.getValue());
        }
        return result;
    }

    private void killContainers() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }
}
