package io.seatlog.example.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A server from Debian's package {@code postgresql}, in its own directory and on a free loopback port. */
final class PostgresServer implements AutoCloseable {
    static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");

    private final Path directory;
    private final Path binaries;
    private final int port;

    /** @param directory empty */
    PostgresServer(Path directory) throws IOException, InterruptedException {
        this.directory = Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        try (var versions = Files.list(INSTALLATIONS);
                var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            binaries = versions.max(Comparator.naturalOrder()).orElseThrow().resolve("bin");
            port = socket.getLocalPort();
        }
        runProgram("initdb", "--no-sync", "--auth=trust", "--username=test", "data");
        startServer();
    }

    String getUrl() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
    }

    void startServer() throws IOException, InterruptedException {
        runProgram("pg_ctl", "start", "--pgdata=data", "--log=log", "--options=-h 127.0.0.1 -k '' -p " + port);
    }

    /** The next start recovers from the write-ahead log. */
    void crashServer() throws IOException, InterruptedException {
        runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
    }

    private void runProgram(String name, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        // PostgreSQL must run unprivileged, and its package creates this user for that.
        if (System.getProperty("user.name").equals("root")) {
            command.addAll(List.of("runuser", "-u", "postgres", "--"));
        }
        command.add(binaries.resolve(name).toString());
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    @Override
    public void close() throws IOException, InterruptedException {
        if (Files.exists(directory.resolve("data/postmaster.pid"))) {
            crashServer();
        }
    }
}
