package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The content of a control instance that ends an epoch. A binary must be able to read the seal of a cluster version that it
 * does not support, so the encoding never changes.
 *
 * @param founders by member ID, the incarnation that voted when the seal was proposed. Only that one may vote in
 *     {@code successor} without a rejoin, since a later one may have forgotten votes in it.
 */
public record Seal(Epoch successor, Map<Integer, Long> founders) {
    public Seal {
        founders = ImmutableSortedMap.copyOf(founders);
    }

    /** Returns the end of an epoch that is sealed at {@code timestamp}. Every later instance covers the seal. */
    public static long computeEndMicros(long timestamp) {
        return ResultSums.findCheckpoint(timestamp + Proposal.STALENESS_BOUND_MICROS);
    }

    /** Returns the last timestamp that applies in the sealed epoch. */
    public long getEndMicros() {
        return successor.startMicros();
    }

    public void encodeSeal(ByteWriter output) {
        encodeEpoch(successor, output);
        output.writeVarint(founders.size());
        founders.forEach((memberId, incarnation) -> {
            output.writeVarint(memberId);
            output.writeVarint(incarnation);
        });
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static Seal decodeSeal(ByteReader input) {
        Epoch successor = decodeEpoch(input);
        Map<Integer, Long> founders = new TreeMap<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            founders.put(readInt(input), input.readVarint());
        }
        return new Seal(successor, founders);
    }

    public static void encodeEpoch(Epoch epoch, ByteWriter output) {
        output.writeVarint(epoch.number());
        output.writeVarint(epoch.startMicros());
        output.writeVarint(epoch.members().size());
        for (Member member : epoch.members()) {
            output.writeVarint(member.id());
            writeText(member.name(), output);
            writeText(member.host(), output);
            output.writeVarint(member.peerPort());
            output.writeVarint(member.attributes().size());
            member.attributes().forEach((key, value) -> {
                writeText(key, output);
                writeText(value, output);
            });
        }
        output.writeVarint(epoch.maxFailures());
        output.writeVarint(epoch.maxFastPathFailures());
        output.writeVarint(epoch.nextMemberId());
        output.writeVarint(epoch.clusterVersion());
        output.writeVarint(epoch.capacity().size());
        epoch.capacity().forEach((key, value) -> {
            writeText(key, output);
            output.writeVarint(value);
        });
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static Epoch decodeEpoch(ByteReader input) {
        long number = input.readVarint();
        long startMicros = input.readVarint();
        checkArgument(number > 0 && startMicros >= 0, "epoch has the number %s and the start %s", number, startMicros);
        List<Member> members = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            members.add(new Member(
                    readInt(input), readText(input), readText(input), readInt(input), readAttributes(input)));
        }
        var thresholds = new Thresholds(members.size(), readInt(input), readInt(input));
        int nextMemberId = readInt(input);
        int clusterVersion = readInt(input);
        Map<String, Long> capacity = new TreeMap<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            capacity.put(readText(input), input.readVarint());
        }
        return new Epoch(
                number,
                startMicros,
                members,
                thresholds.maxFailures(),
                thresholds.maxFastPathFailures(),
                nextMemberId,
                clusterVersion,
                capacity);
    }

    private static Map<String, String> readAttributes(ByteReader input) {
        Map<String, String> attributes = new TreeMap<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            attributes.put(readText(input), readText(input));
        }
        return attributes;
    }

    private static void writeText(String text, ByteWriter output) {
        byte[] bytes = text.getBytes(UTF_8);
        output.writeVarint(bytes.length);
        output.writeBytes(bytes, 0, bytes.length);
    }

    private static String readText(ByteReader input) {
        return new String(input.readBytes(input.readCount()), UTF_8);
    }

    private static int readInt(ByteReader input) {
        long value = input.readVarint();
        checkArgument(value >= 0 && value <= Integer.MAX_VALUE, "seal has the value %s, expected an int", value);
        return (int) value;
    }
}
