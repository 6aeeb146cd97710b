package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.cluster.Fault.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FaultScheduleTest {
    private static final String HEADER = "offset_ms,action,target,value\n";
    private static final List<Fault> EXPECTED_FAULTS = List.of(
            new Fault(5, Action.CUT, List.of("tokyo", "sydney"), 0), new Fault(9, Action.DISK_DELAY, List.of(), 20));

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "5,cut,tokyo;sydney,\n9,disk_delay,,20\n",
                HEADER + "9,disk_delay,*,20.0\n5,cut,tokyo;sydney",
                "\uFEFFOffset_MS, Action ,TARGET,Value\r\n\r\n 5 , CUT , \"Tokyo; Sydney\" ,\r\n,,,\r\n9,Disk Delay,all,20\r\n",
                "offset_ms;action;target;value\n5;cut;\"tokyo;sydney\";\n;;;\n9;disk_delay;;20\n",
                "\t\noffset_ms\taction\ttarget\tvalue\n5\tcut\ttokyo;sydney\t\n9\tdisk_delay\t\t20\n",
                "value,target,comment,action,offset_ms\n,tokyo;sydney,\"one, way\",cut,5\n20,,,disk_delay,9\n"
            })
    void readsEquivalentSpellings(String text) {
        assertThat(FaultSchedule.parse(text).getFaults()).isEqualTo(EXPECTED_FAULTS);
    }

    @Test
    void readsUtf16WithAByteOrderMark(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("faults.csv");
        Files.writeString(file, "\uFEFF" + HEADER + "5,cut,tokyo;sydney,\n9,disk_delay,,20\n", UTF_16LE);
        assertThat(FaultSchedule.load(file).getFaults()).isEqualTo(EXPECTED_FAULTS);
    }

    @Test
    void keepsRowOrderAtEqualOffsets() {
        assertThat(FaultSchedule.parse(HEADER + "7,wipe,a\n7,restart,a\n7,clock_offset,a,-500\n7,loss,,0.05")
                        .getFaults())
                .map(Fault::toString)
                .containsExactly("wipe a", "restart a", "clock_offset a -500", "loss 0.05");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    -1,kill,tokyo,        | offset_ms is "-1"
                    1s,kill,tokyo,        | offset_ms is "1s"
                    1E+3,kill,tokyo,      | offset_ms is "1E+3", expected an integer from 0 to 31536000000 without an exponent
                    1,ki\u200Bll,tokyo,   | action is "ki<U+200B>ll"
                    1,stop,tokyo,         | action is "stop", expected one of kill, restart
                    1,kill,,              | target is ""
                    1,cut,tokyo;tokyo,    | target is "tokyo;tokyo"
                    1,kill,paris,         | target is "paris", expected one of tokyo, sydney
                    1,pause,tokyo,10000   | value is "10000"
                    1,loss,,5             | value is "5", expected a number from 0 to 1
                    1,loss,,NaN           | value is "NaN"
                    1,loss,,0,05          | the row "1,loss,,0,05" has more fields
                    1,disk_delay,,2,      | the row "1,disk_delay,,2," has more fields
                    1,disk_delay,tokyo    | value is ""
                    1,bandwidth,tokyo,-1  | value is "-1"
                    """)
    void namesLineFieldAndValue(String row, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultSchedule.parse(HEADER + "\n" + row).checkTargets(List.of("tokyo", "sydney")))
                .withMessageContaining("line 3: " + expectedMessage);
    }

    @Test
    void rejectsUnquotedListBetweenSemicolonSeparators() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultSchedule.parse("offset_ms;action;target;value\n1;loss;tokyo;0;"))
                .withMessageContaining("has 5 fields, expected 4");
    }

    @Test
    void namesTheExpectedHeader() {
        for (String text : List.of("", "offset_ms|action|target|value", "1,kill,tokyo,")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> FaultSchedule.parse(text))
                    .withMessageContaining("header " + HEADER.strip());
        }
    }
}
