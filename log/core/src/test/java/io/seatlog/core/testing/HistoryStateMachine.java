package io.seatlog.core.testing;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Command;
import io.seatlog.command.StateMachine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps the executions on each key. The result of a {@link Request} is its index in the history of its last key. */
public class HistoryStateMachine implements StateMachine {
    public record Execution(String name, long timestamp) {}

    private final Map<Long, List<Execution>> histories = new TreeMap<>();
    private final Map<String, Long> startMicrosByName = new HashMap<>();

    /** Returns the time from which a hold would last, or null if this process has not executed {@code name}. */
    public Long getStartMicros(String name) {
        return startMicrosByName.get(name);
    }

    public Map<Long, List<Execution>> getHistories() {
        return histories;
    }

    public List<String> listNames(long key) {
        return histories.getOrDefault(key, List.of()).stream()
                .map(Execution::name)
                .toList();
    }

    @Override
    public void execute(Command command, long timestampMicros, ByteWriter result) {
        var execution = new Execution(Request.readName(command.readPayload()), timestampMicros);
        startMicrosByName.put(execution.name, command.getStartMillis(timestampMicros / 1000) * 1000);
        int historyIndex = 0;
        for (int index = 0; index < command.getKeyCount(); index++) {
            List<Execution> history = histories.computeIfAbsent(command.getKey(index), _ -> new ArrayList<>());
            historyIndex = history.size();
            history.add(execution);
        }
        result.writeVarint(historyIndex);
    }

    @Override
    public List<byte[]> captureSnapshot() {
        return histories.keySet().stream()
                .map(key -> encodeHistory(key).toByteArray())
                .toList();
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        histories.clear();
        parts.forEach(part -> restoreHistory(ByteReader.wrap(part)));
    }

    ByteWriter encodeHistory(long key) {
        var output = new ByteWriter(64);
        output.writeVarint(key);
        for (Execution execution : histories.get(key)) {
            byte[] name = execution.name.getBytes(StandardCharsets.UTF_8);
            output.writeVarint(name.length);
            output.writeBytes(name, 0, name.length);
            output.writeVarint(execution.timestamp);
        }
        return output;
    }

    void restoreHistory(ByteReader input) {
        List<Execution> history = new ArrayList<>();
        histories.put(input.readVarint(), history);
        while (input.getRemaining() > 0) {
            history.add(new Execution(Request.readName(input), input.readVarint()));
        }
    }
}
