package io.seatlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortLayoutTest {
    @ParameterizedTest
    @CsvSource({"32768, 32000", "16384, 16179", "1024, 32000"})
    void automaticPortsEndBelowTheEphemeralRangeIfPossible(
            int firstEphemeralPort, int expectedBound, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("range"), firstEphemeralPort + "\t60999\n");
        assertThat(PortLayout.findBasePortBound(file, 5)).isEqualTo(expectedBound);
    }
}
