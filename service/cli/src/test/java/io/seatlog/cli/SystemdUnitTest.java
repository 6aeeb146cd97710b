package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell commands of the units, without systemd. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class SystemdUnitTest {
    private static final String REPLICA_UNIT = "seatlog@.service";
    private static final String CLOCK_UNIT = "seatlog-clock.service";

    @TempDir
    Path directory;

    @Test
    void replicaStartsOnceTheClockIsSynchronized() throws Exception {
        assertThat(readSetting(REPLICA_UNIT, "Wants").split(" ")).contains(CLOCK_UNIT);
        assertThat(readSetting(REPLICA_UNIT, "After").split(" ")).contains(CLOCK_UNIT);
        Path timedatectl = Files.writeString(directory.resolve("timedatectl"), """
                #!/bin/sh
                echo NTP=yes
                if [ -e asked ]; then touch synchronized; echo NTPSynchronized=yes; else touch asked; echo NTPSynchronized=no; fi
                """);
        assertThat(timedatectl.toFile().setExecutable(true)).isTrue();

        assertThat(runCommand(readSetting(CLOCK_UNIT, "ExecStart"))).isEmpty();

        assertThat(directory.resolve("synchronized")).exists();
    }

    /** The JVM writes a crash report to its working directory, or else to /tmp, which PrivateTmp deletes. */
    @Test
    void workingDirectoryKeepsTheLatestCrashReports() throws Exception {
        assertThat(readSetting(REPLICA_UNIT, "WorkingDirectory"))
                .isEqualTo("/var/log/" + readSetting(REPLICA_UNIT, "LogsDirectory"));
        for (int pid = 100; pid < 125; pid++) {
            Files.setLastModifiedTime(
                    Files.createFile(directory.resolve("hs_err_pid" + pid + ".log")), FileTime.fromMillis(1000L * pid));
        }

        assertThat(runCommand(readSetting(REPLICA_UNIT, "ExecStartPre").substring("-".length())))
                .isEmpty();

        assertThat(directory.toFile().list()).hasSize(20).contains("hs_err_pid105.log", "hs_err_pid124.log");
    }

    private static String readSetting(String unit, String key) throws IOException {
        List<String> lines = Files.readAllLines(Path.of("../../deploy/systemd", unit)).stream()
                .filter(line -> line.startsWith(key + "="))
                .toList();
        assertThat(lines).as("%s in %s", key, unit).hasSize(1);
        return lines.getFirst().substring(key.length() + 1);
    }

    private String runCommand(String command) throws Exception {
        var builder = new ProcessBuilder("sh", "-c", command)
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().put("PATH", directory + ":" + System.getenv("PATH"));
        Process process = builder.start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
