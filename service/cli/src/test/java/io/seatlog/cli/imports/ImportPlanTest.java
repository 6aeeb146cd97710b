package io.seatlog.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportPlanTest {
    private static final String HEADER = "event,section,kind,capacity,state,opens_at,cart,owner,first_seat,count\n";
    private static final String SECTIONS = "7,0,seated,10,open\n7,1,general,50\n";

    @TempDir
    Path directory;

    private final List<String> notices = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7,1,general,50                                       | line 4: section is 1, which event 7 has already
            7,3,general,50                                       | line 2: event 7 has no section 2
            7,2,general,50,closed                                | line 4: state is CLOSED, but an earlier row of event 7 has OPEN
            8,0,general,50,,3/1/2031 10:00                       | line 4: opens_at is "3/1/2031 10:00", expected a time with its offset
            8,0,general,50,,,,42                                 | line 4: owner is "42", expected nothing in a row without a cart
            7,0,seated,,,,9,42,0,2                               | line 4: kind is "seated", expected nothing in a row with a cart
            7,0,,,,,9,1.23457E+11,0,2                            | line 4: owner is "1.23457E+11"
            7,0,,,,,9,42,,2                                      | line 4: cart 9: first_seat is empty
            7,0,,,,,9,42,9,2                                     | line 4: cart 9: first_seat is 9 and count is 2
            7,1,,,,,9,42,0,2                                     | line 4: cart 9: first_seat is 0, but general admission has no seats
            7,2,,,,,9,42,0,2                                     | line 4: cart 9: section is 2, expected 0 to 1
            8,0,,,,,9,42,0,2 / 7,1,,,,,10,42,,2 / 8,0,seated,1   | line 4: cart 9: first_seat is 0 and count is 2
            7,0,,,,,9,42,0,2 / 7,1,,,,,9,43,,2                   | line 5: owner is 43, expected 42
            7,0,,,,,9,42,0,2 / 7,0,,,,,9,42,1,2                  | line 4: in cart 9, items[1].firstSeat is 1, which overlaps
            7,1,,,,,9,42,,1 / 7,1,,,,,5,43,,1 / 7,1,,,,,6,43,,1 / 7,1,,,,,9,42,,1 | line 7: cart 9 also has earlier rows
            """)
    void invalidFileIsRefusedWithItsLineAndValue(String rows, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> checkFile(HEADER + SECTIONS + rows.replace(" / ", "\n")))
                .withMessageContaining("import.csv " + message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2031-03-01T09:00Z",
                "2031-03-01 10:00:00+01",
                "2031-03-01 10:30+0130",
                "2031-03-01 04:00:00.000-05:00"
            })
    void openingTimeMayHaveAnyFormOfOffset(String time) throws IOException {
        assertThat(checkFile(HEADER + "7,0,general,50,," + time).getEvents())
                .map(EventDraft::getOpensAtMs)
                .containsExactly(Instant.parse("2031-03-01T09:00:00Z").toEpochMilli());
    }

    @Test
    void spreadsheetFormGivesTheSameEventsAndCarts() throws IOException {
        ImportPlan clean = checkFile(HEADER + SECTIONS + "7,0,,,,,9,42,0,2\n7,1,,,,,9,42,,1\n7,1,,,,,5,43,,1\n");
        List<Object> expected = listContent(clean);

        ImportPlan saved = checkFile("\uFEFF" + """
                Cart;Owner;Event;Section;First Seat;Count;Kind;Capacity;State;Venue
                9;42.0;7;0;0;2;;;;
                ;;;;;;;;;
                9; 42 ;7;1;;1;;;;
                ;;7;1;;;General;50;OPEN;"Hall; east"
                ;;7;0;;;SEATED;10;;
                5;43;7;1;;1;;;;
                """.replace("\n", "\r\n"));

        assertThat(expected).hasSize(3);
        assertThat(listContent(saved)).isEqualTo(expected);
        assertThat(notices).singleElement().asString().endsWith("ignoring the columns [venue]");
    }

    private ImportPlan checkFile(String text) throws IOException {
        return ImportPlan.checkFiles(
                List.of(Files.writeString(directory.resolve("import.csv"), text)), /* maxSortedIds= */ 2, notices::add);
    }

    private static List<Object> listContent(ImportPlan plan) throws IOException {
        List<Object> content = new ArrayList<>();
        plan.getEvents().forEach(event -> content.add(event.buildCommand()));
        ImportScanner.scanCarts(plan.files, record -> content.add(record.cart()));
        return content;
    }
}
