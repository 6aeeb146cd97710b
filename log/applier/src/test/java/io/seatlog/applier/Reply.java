package io.seatlog.applier;

import io.seatlog.command.ByteReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** One entry of {@link Results}, comparable by value. */
record Reply(int commandIndex, Outcome outcome, String resultHex) {
    static List<Reply> listReplies(Results results) {
        return IntStream.range(0, results.getCount())
                .mapToObj(entry -> {
                    ByteReader result = results.readResult(entry, new ByteReader());
                    String resultHex = HexFormat.of().formatHex(result.readBytes(result.getRemaining()));
                    return new Reply(results.getCommandIndex(entry), results.getOutcome(entry), resultHex);
                })
                .toList();
    }
}
