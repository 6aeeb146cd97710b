package io.seatlog.cli.imports;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.charset.Charset;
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
            8,0,general,2,000,,,,,,                              | line 4: the row "8,0,general,2,000,,,,,," has more fields
            8,0,seated,2,500                                     | line 4: "2,500" may be one number or two
            8,0,general,2.000                                    | line 4: capacity is "2.000", expected an integer from 1 to 1000000 without a separator
            8,0,general,20.5                                     | line 4: capacity is "20.5"
            7,1,,,,,9,9007199254740992.0,,2                      | line 4: owner is "9007199254740992.0", expected an integer from 1 to 9223372036854775807 as plain digits
            7,1,,,,,9,1234567890123450.00,,2                     | line 4: owner is "1234567890123450.00"
            8,0,general,50,closed,2020-03-01 10:00Z              | line 4: event 8 has the state closed and an opens_at
            8,0,general,50,closed / 8,1,general,5,,2131-03-01 10:00Z | line 5: event 8 has the state closed and an opens_at
            8,0,general,50,,1970-01-23 10:00Z                    | line 4: opens_at is "1970-01-23 10:00Z", expected a time from 2001
            7,0,,,,,9,42,0,2 / 7,0,,,,,10,43,1,2                 | line 5: cart 10: first_seat is 1 and count is 2 in section 0 of event 7, which overlaps
            8,0,,,,,9,42,0,2 / 8,0,,,,,10,43,1,2                 | line 5: cart 10: first_seat is 1 and count is 2 in section 0 of event 8, which overlaps
            7,1,,,,,9,42,,50 / 7,1,,,,,10,43,,1                  | line 2: event 7: capacity is 50 in section 1, but the carts have a total count of 51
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
                "2031-03-01 10:00:00 +0100",
                "2031-03-01 10:00 +01:00",
                "2031-03-01 09:00:00 UTC",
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            event,section,cart,owner,count,note / 7,0,9,42,1,"VIP / 7,0,10,43,1,none          | Unclosed quoted field
            event,section,kind,capacity,note,state / 7,0,general,9,"old,closed                 | Unclosed quoted field
            event,section,cart,owner,count,note / 7,0,9,42,1,"VIP / 7,0,10,43,1,size 5"        | line 2: the quoted field "VIP
            note;event;section;cart;owner;count / "VIP;7;0;9;42;1 / size 5";7;0;10;43;1        | line 2: the quoted field "VIP
            7,0,9,42,1 / event,section,cart,owner,count / 7,0,10,43,1                          | line 1: the row "7,0,9,42,1" precedes the header
            event,section,kind,capacity,row_length,state / 7,0,seated,2,500                    | "2,500" may be one number or two
            event,section,kind,capacity,row_length,state / 7,0,seated,120,020                  | "120,020" may be one number or two
            event,section,kind,capacity,price,note / 7,0,seated,120,100                        | "120,100" may be one number or two
            event,section,cart,owner,first_seat,count,price,note / 7,0,9,42,120,5,2            | "42,120" may be one number or two
            event,section,cart,owner,first_seat,count,a,b,c / 7,0,1,234,42,002,5000,2          | "1,234" may be one number or two
            event,section,note,kind,capacity,cart,owner,count / 7,0,"a,general,9 / 7,1,b",general,9 | seems to enclose rows
            event,section,cart,owner,count,transferred / 7,0,9,42,1,maybe                      | transferred is "maybe"
            event;section;kind;capacity / 7;0;general;2,000                                    | without a separator
            event,section,kind,capacity,opensAtMs / 7,0,general,9,1930154400000                | has the column opensatms, expected opens_at
            event,section,kind,capacity,limit_group,ticket_limit / 7,0,general,9,3,4 / 8,0,general,9,3,6 | line 3: event 8: ticket_limit is 6, expected 4 as for event 7
            """)
    void fileThatCouldBeMisreadIsRefusedWithTheCause(String lines, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> checkFile(lines.replace(" / ", "\n")))
                .withMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Spring tour, 2031\n\nevent,section,kind,capacity,ticket_limit\n7,0,seated,2000,4",
                "sep=;\nevent;section;kind;capacity;ticketLimit;Name, first name\n7;0;seated;2\u00a0000;4,00;x",
                "#TYPE System.Object\nevent,section,kind,capacity,ticket_limit\n\"=\"\"7\"\"\",0,seated,\"2,000\",4.00",
                "event\tsection\tkind\tcapacity\tTicket Limit\tPrice (EUR, gross)\t\u672c\u043b\n7\t0\tseated\t2.000E+03\t4",
                "event,section,note,kind,capacity,ticket_limit\n7,0,\"Hall 2,\n10115 Berlin\",seated,2000,4"
            })
    void ordinaryFormGivesTheSameEventInEachEncoding(String text) throws IOException {
        List<Object> expected = listContent(checkFile("event,section,kind,capacity,ticket_limit\n7,0,seated,2000,4"));

        for (Charset charset : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
            Path file = Files.writeString(directory.resolve("saved.csv"), "\uFEFF" + text, charset);
            assertThat(listContent(ImportPlan.checkFiles(List.of(file), 2, notices::add)))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "7;0;9;42;1",
                "7\t0\t9\t42\t1",
                "7|0|9|42|1",
                "7 0 general 50",
                "VIP;\"7\";\"0\";general;\"50\"",
                "VIP,'7,'0,general,5.0E+01",
                "7\0;\0000\0;\0009\0",
                "Event;Section;Cart;Owner;Count"
            })
    void possibleRowBeforeTheHeaderIsRejected(String line) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> checkFile("Spring tour\n" + line + "\n" + HEADER + SECTIONS))
                .withMessageContainingAll("line 2: the row", "precedes the header in line 3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Tour 2031, hall 2", "Exported,2031-03-01 10:00", "Season 2030/31", "Event,Spring tour,1.3.2031"
            })
    void skippedTitleIsReported(String title) throws IOException {
        assertThat(checkFile(title + "\n" + HEADER + SECTIONS).getEventCount()).isEqualTo(1);
        assertThat(notices).singleElement().asString().endsWith("ignoring the title \"" + title + '"');
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ",no",
                ",0,,12,100",
                ",N,\"12 Main St\nSpringfield, IL\n62704\"",
                ",,\"Rua Augusta, 1500\nSao Paulo\"",
                ",,\"Via Roma, 12\n00100, Roma, Italia\""
            })
    void unambiguousShortRowsLoadAsWritten(String suffix) throws IOException {
        String header = "event,section,kind,capacity,row_length,cart,owner,first_seat,count";
        List<Object> expected = listContent(checkFile(header + "\n7,0,seated,400,100,,,,\n7,0,,,,9001,42,120,2"));

        ImportPlan plan = checkFile(
                header + ",transferred,address,age,price,note\n7,0,seated,400,100\n7,0,,,,9001,42,120,2" + suffix);

        assertThat(listContent(plan)).hasSize(2).isEqualTo(expected);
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
