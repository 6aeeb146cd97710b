package io.seatlog.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.Epoch;
import io.seatlog.command.ExecutionListener;
import io.seatlog.command.StateMachine;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.Executor;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeDecoder;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.EpochTag;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ReplayExecutor;
import io.seatlog.storage.FileDisk;
import io.seatlog.storage.WriteAheadLog;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the directories of a single replica that has stopped at the steps of two changes, with one command in each epoch. */
class EpochReplayTest {
    private static final int SEGMENT_BYTES = 4096;
    private static final long SECOND = 1_000_000;
    private static final long START_MICROS = 1_800_000_000 * SECOND;

    /** Appends the number of the epoch in which each command executes. */
    private static final class EpochRecorder implements StateMachine {
        private long epochNumber = Epoch.FIRST_NUMBER;
        private String numbers = "";
        private int executionCount;

        @Override
        public void startEpoch(Epoch epoch) {
            epochNumber = epoch.number();
        }

        @Override
        public void execute(Command command, long timestampMicros, ByteWriter result) {
            numbers += epochNumber;
            executionCount++;
        }

        @Override
        public List<byte[]> captureSnapshot() {
            return List.of(("=" + numbers).getBytes(StandardCharsets.UTF_8));
        }

        @Override
        public void restoreSnapshot(List<byte[]> parts) {
            numbers = new String(parts.getFirst(), StandardCharsets.UTF_8).substring(1);
        }
    }

    private static final class LogWriter {
        private final WriteAheadLog log;
        private CoreConfig config;
        private long position;
        private long previousTimestamp;
        private long timestamp = START_MICROS;
        private @Nullable Seal seal;

        LogWriter(WriteAheadLog log, CoreConfig config) {
            this.log = log;
            this.config = config;
            appendRecord(Rejoin.createInitialState(config));
        }

        LogWriter commitCommand() {
            timestamp += 5 * SECOND;
            var builder = new BatchBuilder();
            builder.addCommand(((timestamp / 1000) << 16) + 0x7000, 1, new long[] {1}, 1, new ByteWriter(1));
            return commitProposal(createProposal(builder.build()));
        }

        LogWriter skipCommand() {
            timestamp += 5 * SECOND;
            return this;
        }

        LogWriter commitSeal() {
            timestamp += SECOND;
            seal = new Seal(
                    config.getEpoch().createSuccessor().withStartMicros(Seal.computeEndMicros(timestamp)), Map.of());
            return commitProposal(createProposal(new Batch(new byte[0], 0)).withSeal(seal));
        }

        LogWriter reachEnd() {
            return appendRecord(new Message.CommitNop(0, List.of(new Interval(timestamp, timestamp + 2 * SECOND))));
        }

        LogWriter proposeAtEpochStart() {
            timestamp = previousTimestamp + 1000;
            Proposal proposal = createProposal(new Batch(new byte[0], 0));
            previousTimestamp = timestamp;
            return appendRecord(new Message.Payload(proposal));
        }

        /** Commits an instance that applies nothing, and depends on undecided timestamps. */
        LogWriter commitAfterGap() {
            previousTimestamp = timestamp + 4 * SECOND;
            return commitCommand();
        }

        LogWriter startEpoch(boolean hasState) {
            config = config.enterEpoch(seal);
            previousTimestamp = seal.getEndMicros();
            return appendRecord(new Message.EpochStarted(seal, hasState), Rejoin.createInitialState(config));
        }

        private Proposal createProposal(Batch batch) {
            return new Proposal(
                    new InstanceId(0, timestamp),
                    previousTimestamp,
                    TimestampVector.create(1, _ -> timestamp - 1),
                    batch);
        }

        private LogWriter commitProposal(Proposal proposal) {
            previousTimestamp = timestamp;
            return appendRecord(
                    new Message.Payload(proposal), new Message.Commit(proposal.id(), proposal.initialDeps()));
        }

        private LogWriter appendRecord(Message... messages) {
            var record = new Envelope(EpochTag.createForEpoch(config.getEpoch()), 0, ++position, List.of(messages));
            log.append(new EnvelopeEncoder().encode(record), timestamp);
            return this;
        }
    }

    @TempDir
    Path directory;

    /** Release 0.5.0 logged {@code hasState} as false after a slow restore. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void backupAndStartContinueTheFinalStateOfAnEarlierEpoch(boolean hasState) {
        writeLog("replica", log -> log.commitCommand().commitSeal().reachEnd().startEpoch(hasState));

        assertThat(replayLogs("replica")).isEqualTo("1");
        assertThat(startReplica("replica")).containsExactly("", "1");
        assertThat(advanceSnapshot("replica")).isEqualTo(START_MICROS + 7 * SECOND);
        assertThat(replayLogs("replica")).isEqualTo("1");
    }

    @Test
    void backupHasTheCommandsOfEveryEpochOfAnyDirectory() {
        writeLog("sealed", log -> log.commitCommand().commitSeal());
        writeLog("reached", log -> log.commitCommand().commitSeal().reachEnd());
        writeLog("second", log -> startSecondEpoch(log).commitCommand());
        writeLog(
                "third",
                log -> startSecondEpoch(log)
                        .commitCommand()
                        .commitSeal()
                        .reachEnd()
                        .startEpoch(true)
                        .commitCommand());

        assertThat(replayLogs("second")).isEqualTo("12");
        assertThat(replayLogs("third")).isEqualTo("123");
        assertThat(replayLogs("sealed", "third", "reached", "second")).isEqualTo("123");
        advanceSnapshot("second");
        assertThat(replayLogs("reached", "second", "third")).isEqualTo("123");
    }

    @Test
    void commandsOfAnEpochNeedTheStateAtItsStart() {
        writeLog(
                "laggard",
                log -> log.commitCommand().commitSeal().startEpoch(false).commitCommand());
        writeLog("reached", log -> log.commitCommand().commitSeal().reachEnd());
        writeLog("second", log -> startSecondEpoch(log).commitCommand());
        advanceSnapshot("second");

        assertThat(replayLogs("laggard")).isEqualTo("1");
        assertThat(replayLogs("laggard", "reached")).isEqualTo("12");
        assertThatThrownBy(() -> replayLogs("laggard", "second"))
                .hasMessageMatching(
                        ".*laggard is in epoch 1, but that of .*second in epoch 2; leave out the earlier one");
    }

    @Test
    void backupFailsRatherThanOmitTheCommandsOfAnEpochThatHadItsState() {
        writeLog(
                "replica",
                log -> log.commitCommand().commitSeal().startEpoch(true).commitCommand());

        assertThatThrownBy(() -> replayLogs("replica"))
                .hasMessageContaining("has served in epoch 2, but its files do not determine");
    }

    @Test
    void executorFinishesTwoEarlierEpochsAfterTheStart() {
        writeLog(
                "replica",
                log -> startSecondEpoch(log)
                        .commitCommand()
                        .commitSeal()
                        .reachEnd()
                        .commitAfterGap()
                        .startEpoch(true));

        assertThat(startReplica("replica")).containsExactly("", "12");
    }

    @Test
    void startExecutesNothingOfAnEpochWhoseFirstStateIsUndetermined() {
        writeLog(
                "replica",
                log -> log.commitCommand().commitSeal().startEpoch(false).commitCommand());

        assertThat(startReplica("replica")).containsExactly("", "");
    }

    @Test
    void undecidedInstanceInTheFirstSecondOfAnEpochLeavesItsFinalStateUndetermined() {
        writeLog(
                "replica",
                log -> startSecondEpoch(log)
                        .proposeAtEpochStart()
                        .commitCommand()
                        .commitSeal()
                        .reachEnd()
                        .startEpoch(false));

        // Only the execution before the start can tell. The second command conflicts with no undecided instance.
        assertThat(startReplica("replica").getFirst()).isEqualTo("12");
    }

    @Test
    void logOfTwoEpochsDoesNotDelayTheStart() {
        writeLog("replica", EpochReplayTest::startSecondEpoch);
        var recorder = new EpochRecorder();

        try (var disk = new FileDisk(directory.resolve("replica"))) {
            CoreConfig config = createOptions("replica").createCoreConfig();
            ReplicaStorage.open(disk, new MemoryMarker(), config, SEGMENT_BYTES, 1, recorder)
                    .log()
                    .close();
        }

        assertThat(recorder.numbers).isEmpty();
    }

    @Test
    void snapshotAfterTheSameSealMustHaveTheCommandsOfTheEarlierEpoch() {
        writeLog("original", EpochReplayTest::startSecondEpoch);
        writeLog(
                "forked",
                log -> log.skipCommand()
                        .commitSeal()
                        .reachEnd()
                        .startEpoch(true)
                        .commitCommand());
        advanceSnapshot("forked");

        assertThatThrownBy(() -> replayLogs("original", "forked")).hasMessageContaining("compare the exports");
    }

    @Test
    @Tag("slow")
    void logOfTwoEpochsIsKeptWhileTheListenerHasNotWrittenIt() {
        // Only an execution shows that this log determines the final state.
        writeLog(
                "replica",
                log -> log.commitCommand()
                        .commitSeal()
                        .reachEnd()
                        .commitAfterGap()
                        .startEpoch(false));
        var failingListener = new ExecutionListener() {
            @Override
            public boolean requestDurability(long watermarkMicros) {
                return watermarkMicros == 0;
            }
        };
        var recorder = new EpochRecorder();
        CoreConfig config = createOptions("replica").createCoreConfig();

        try (var disk = new FileDisk(directory.resolve("replica"))) {
            assertThatThrownBy(() -> ReplicaStorage.open(
                            disk, new MemoryMarker(), config, SEGMENT_BYTES, 1, new EpochRecorder(), failingListener))
                    .hasMessageContaining("the execution listener has not stored its commands within 10 s");
            ReplicaStorage.open(disk, new MemoryMarker(), config, SEGMENT_BYTES, 1, recorder)
                    .log()
                    .close();
        }

        assertThat(recorder.numbers).isEqualTo("1");
        assertThat(recorder.executionCount).isOne();
    }

    private static LogWriter startSecondEpoch(LogWriter log) {
        return log.commitCommand().commitSeal().reachEnd().startEpoch(true);
    }

    private void writeLog(String name, Consumer<LogWriter> script) {
        CoreConfig config = createOptions(name).createCoreConfig();
        try (var disk = new FileDisk(directory.resolve(name));
                var log = WriteAheadLog.read(disk, config.identity(), _ -> {})) {
            log.startWriting(SEGMENT_BYTES);
            script.accept(new LogWriter(log, config));
            log.sync();
        }
    }

    /** Returns what has executed before the start, and what the executor then has. */
    private List<String> startReplica(String name) {
        var recorder = new EpochRecorder();
        CoreConfig config = createOptions(name).createCoreConfig();
        try (var disk = new FileDisk(directory.resolve(name))) {
            ReplicaStorage storage = ReplicaStorage.open(disk, new MemoryMarker(), config, SEGMENT_BYTES, 1, recorder);
            String numbersBeforeStart = recorder.numbers;
            storage.core().setTime(1, START_MICROS + 60 * SECOND);
            storage.core().start();
            storage.core().runTimers();
            var executor =
                    new Executor(storage.core().getExecutorConfig(), recorder, new ExecutionListener() {}, _ -> {});
            storage.core().takeOutput().executorInputs().forEach(executor::addInput);
            executor.executeReadyInstances();
            storage.log().close();
            return List.of(numbersBeforeStart, recorder.numbers);
        }
    }

    /** Saves a checkpoint of the log, and returns its watermark. */
    private long advanceSnapshot(String name) {
        CoreConfig config = createOptions(name).createCoreConfig();
        try (var disk = new FileDisk(directory.resolve(name))) {
            ReplicaStorage storage = ReplicaStorage.open(disk, new MemoryMarker(), config, SEGMENT_BYTES, 1);
            storage.log().close();
            CheckpointStore checkpoints = storage.checkpoints();
            var executor =
                    new ReplayExecutor(config, new EpochRecorder(), new ExecutionListener() {}, checkpoints, null);
            WriteAheadLog.read(
                    disk, record -> executor.replayRecord(new EnvelopeDecoder(1).decode(record), Long.MAX_VALUE));
            checkpoints.runTask(
                    new CheckpointTask.Save(executor.sealCheckpoint(), CheckpointTask.Save.Condition.NONE),
                    WritePace.URGENT);
        }
        return SavedState.loadSnapshot(directory.resolve(name)).watermarkMicros();
    }

    private String replayLogs(String... names) {
        var recorder = new EpochRecorder();
        SavedState.replayLogs(
                createOptions("unused"),
                Arrays.stream(names).map(directory::resolve).toList(),
                recorder,
                false);
        return recorder.numbers;
    }

    private ReplicaOptions createOptions(String name) {
        return new ReplicaOptions(new UUID(0, 1), 1, 0, directory.resolve(name));
    }
}
