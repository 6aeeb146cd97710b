package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.command.Promotion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The content of a control instance that ends an epoch. A binary must be able to read the seal of a cluster version that it
 * does not support, so the encoding never changes.
 *
 * @param founders by member ID, the incarnation that voted when the seal was proposed. That one votes in {@code successor}
 *     at once, and the other members start as suspected.
 * @param learnerNonces the same for the learners that {@code successor} promotes. A learner has no incarnations, so a random
 *     number names its log.
 * @param formerMembers the last replicas that have left, oldest first. The members keep telling them of {@code successor}.
 */
public record Seal(
        Epoch successor, Map<Integer, Long> founders, Map<Integer, Long> learnerNonces, List<Member> formerMembers) {
    public Seal {
        formerMembers = List.copyOf(formerMembers);
        founders = ImmutableSortedMap.copyOf(founders);
        learnerNonces = ImmutableSortedMap.copyOf(learnerNonces);
    }

    public Seal(Epoch successor, Map<Integer, Long> founders) {
        this(successor, founders, Map.of(), List.of());
    }

    public boolean hasFounder(int memberId) {
        return founders.containsKey(memberId) || learnerNonces.containsKey(memberId);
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
        writeValuesById(founders, output);
        writeValuesById(learnerNonces, output);
        writeMembers(formerMembers, output);
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static Seal decodeSeal(ByteReader input) {
        return new Seal(decodeEpoch(input), readValuesById(input), readValuesById(input), readMembers(input));
    }

    public static void encodeEpoch(Epoch epoch, ByteWriter output) {
        output.writeVarint(epoch.number());
        output.writeVarint(epoch.startMicros());
        writeMembers(epoch.members(), output);

        output.writeVarint(epoch.maxFailures());
        output.writeVarint(epoch.maxFastPathFailures());
        output.writeVarint(epoch.nextMemberId());
        output.writeVarint(epoch.clusterVersion());
        output.writeVarint(epoch.capacity().size());
        epoch.capacity().forEach((key, value) -> {
            writeText(key, output);
            output.writeVarint(value);
        });
        Promotion promotion = epoch.promotion();
        writeMembers(promotion.learners(), output);
        output.writeVarint(promotion.replacedIds().size());
        promotion.replacedIds().forEach(output::writeVarint);
        output.writeVarint(promotion.maxFailures());
        output.writeVarint(promotion.maxFastPathFailures());
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static Epoch decodeEpoch(ByteReader input) {
        long number = input.readVarint();
        long startMicros = input.readVarint();
        checkArgument(number > 0 && startMicros >= 0, "epoch has the number %s and the start %s", number, startMicros);
        List<Member> members = readMembers(input);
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
                capacity,
                readPromotion(input));
    }

    private static Promotion readPromotion(ByteReader input) {
        List<Member> learners = readMembers(input);
        checkArgument(learners.size() <= Thresholds.MAX_REPLICA_COUNT, "epoch has %s learners", learners.size());
        List<Integer> replacedIds = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            replacedIds.add(readInt(input));
        }
        return new Promotion(learners, replacedIds, readInt(input), readInt(input));
    }

    private static void writeMembers(List<Member> members, ByteWriter output) {
        output.writeVarint(members.size());
        for (Member member : members) {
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
    }

    private static List<Member> readMembers(ByteReader input) {
        List<Member> members = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            members.add(new Member(
                    readInt(input), readText(input), readText(input), readInt(input), readAttributes(input)));
        }
        return members;
    }

    private static void writeValuesById(Map<Integer, Long> values, ByteWriter output) {
        output.writeVarint(values.size());
        values.forEach((memberId, value) -> {
            output.writeVarint(memberId);
            output.writeVarint(value);
        });
    }

    private static Map<Integer, Long> readValuesById(ByteReader input) {
        Map<Integer, Long> values = new TreeMap<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            values.put(readInt(input), input.readVarint());
        }
        return values;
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
