package io.seatlog.cli;

import static io.seatlog.client.CatalogValues.createGeneralSection;
import static io.seatlog.client.CatalogValues.selectBest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.EventInfo;
import io.seatlog.client.CatalogClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state in which an import leaves an event, for each state before it and each state in its rows. */
@Timeout(120)
@Tag("slow")
class ImportOpeningTest {
    private static final Instant OPENING = Instant.parse("2131-03-01T10:00:00Z");

    enum Origin {
        ABSENT,
        CREATED_OPEN,
        CREATED_CLOSED,
        CREATED_SCHEDULED,
        INTERRUPTED,
        INTERRUPTED_THEN_BLOCKED,
        INTERRUPTED_THEN_CLOSED
    }

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;
    private static CatalogClient client;
    private static long lastEventId;

    private long eventId;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new InProcessCluster(directory, 10, 1, "sydney");
        client = new CatalogClient(cluster.createClientOptions().withRequestTimeout(InProcessCluster.TIMEOUT));
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void selectEventId() {
        eventId = allocateEventId();
    }

    private static long allocateEventId() {
        return ++lastEventId;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ABSENT                   | ,                  | 0 | OPEN                 |
            ABSENT                   | closed,            | 0 | CLOSED               |
            ABSENT                   | ,2131-03-01 10:00Z | 0 | 2131-03-01T10:00:00Z |
            CREATED_OPEN             | ,                  | 0 | OPEN                 |
            CREATED_OPEN             | ,2020-03-01 10:00Z | 0 | OPEN                 |
            CREATED_OPEN             | ,2131-03-01 10:00Z | 3 | OPEN                 | remains OPEN, although
            CREATED_OPEN             | closed,            | 3 | OPEN                 | remains OPEN, although
            CREATED_CLOSED           | ,                  | 0 | CLOSED               | remains CLOSED, since
            CREATED_CLOSED           | open,              | 0 | OPEN                 |
            CREATED_SCHEDULED        | ,                  | 0 | 2131-03-01T10:00:00Z | remains CLOSED until
            CREATED_SCHEDULED        | ,2131-03-01 10:00Z | 0 | 2131-03-01T10:00:00Z |
            CREATED_SCHEDULED        | ,2131-03-01 18:00Z | 3 | 2131-03-01T10:00:00Z | say opens_at 2131-03-01T18:00:00Z
            CREATED_SCHEDULED        | open,              | 3 | 2131-03-01T10:00:00Z | say open
            CREATED_SCHEDULED        | closed,            | 3 | 2131-03-01T10:00:00Z | say closed
            INTERRUPTED              | ,                  | 0 | OPEN                 |
            INTERRUPTED              | closed,            | 0 | CLOSED               |
            INTERRUPTED_THEN_BLOCKED | open,              | 0 | OPEN                 |
            INTERRUPTED_THEN_BLOCKED | ,2131-03-01 10:00Z | 0 | 2131-03-01T10:00:00Z |
            INTERRUPTED_THEN_CLOSED  | ,                  | 0 | CLOSED               | remains CLOSED, since
            INTERRUPTED_THEN_CLOSED  | open,              | 3 | CLOSED               | say open
            """)
    void differenceIsAppliedOrReported(Origin origin, String fields, int exitCode, String expectedState, String notice)
            throws IOException {
        prepareEvent(origin);

        CliResult result = runImport(eventId + ",0,general,10," + fields + ",,,\n");

        assertThat(result.exitCode()).as(result.errors()).isEqualTo(exitCode);
        assertThat(result.errors()).contains(notice == null ? "" : notice);
        assertThat(result.errors().contains("remains")).isEqualTo(notice != null);
        CatalogResponse event =
                client.readEventVersion(eventId).join().requireSuccess().response();
        assertThat(event.hasOpensAtMs() ? Instant.ofEpochMilli(event.getOpensAtMs()) : event.getEventState())
                .hasToString(expectedState);
    }

    @Test
    void openingTimeInSecondsIsInvalid() {
        assertThatThrownBy(() -> createEvent(EventInfo.State.CLOSED, OPENING.getEpochSecond()))
                .hasMessageContaining("is " + OPENING.getEpochSecond() + "; expected Unix milliseconds");
        createEvent(EventInfo.State.CLOSED, 0);
        assertThatThrownBy(() -> client.openEvent(eventId, 0, Instant.ofEpochMilli(OPENING.getEpochSecond()))
                        .join())
                .hasMessageContaining("expected Unix milliseconds");
    }

    private void prepareEvent(Origin origin) throws IOException {
        switch (origin) {
            case ABSENT -> {}
            case CREATED_OPEN -> createEvent(EventInfo.State.OPEN, 0);
            case CREATED_CLOSED -> createEvent(EventInfo.State.CLOSED, 0);
            case CREATED_SCHEDULED -> createEvent(EventInfo.State.CLOSED, OPENING.toEpochMilli());
            case INTERRUPTED -> runFailingImport();
            case INTERRUPTED_THEN_BLOCKED -> {
                runFailingImport();
                client.blockSeats(eventId, 0, "press", selectBest(eventId, 0, 2))
                        .join()
                        .requireSuccess();
            }
            case INTERRUPTED_THEN_CLOSED -> {
                runFailingImport();
                client.closeEvent(eventId, 0).join().requireSuccess();
            }
        }
    }

    private void createEvent(EventInfo.State state, long opensAtMs) {
        client.createEvent(CatalogRequest.CreateEvent.newBuilder()
                        .setEventId(eventId)
                        .setState(state)
                        .setOpensAtMs(opensAtMs)
                        .addSections(createGeneralSection(10))
                        .build())
                .join()
                .requireSuccess();
    }

    /** Its cart also has an item in an unknown event. */
    private void runFailingImport() throws IOException {
        CliResult result =
                runImport("%1$d,0,general,10,,,,,\n%1$d,0,,,,,%1$d,42,1\n999,0,,,,,%1$d,42,1\n".formatted(eventId));
        assertThat(result.errors()).contains("is not opened");
    }

    private static CliResult runImport(String rows) throws IOException {
        Path file = Files.writeString(
                directory.resolve("import.csv"),
                "event,section,kind,capacity,state,opens_at,cart,owner,count\n" + rows);
        return CliResult.runCommand("import", file, "--config", directory, "--timeout", "60s");
    }
}
