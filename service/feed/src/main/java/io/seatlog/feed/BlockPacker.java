package io.seatlog.feed;

import static io.seatlog.feed.ChangeBlock.FLAG_BITS;
import static io.seatlog.feed.ChangeBlock.NEW_RUN_FLAG;
import static io.seatlog.feed.ChangeBlock.PAYLOADS;
import static io.seatlog.feed.ChangeBlock.RESULTS;
import static io.seatlog.feed.ChangeBlock.SHAPES;
import static io.seatlog.feed.ChangeBlock.STORED_KEYS_FLAG;
import static io.seatlog.feed.ChangeBlock.SUCCESS_FLAG;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The form of a block in a segment of format 3. The changes that a {@link ChangePacker} accepts leave the payloads and results for the
 * column that has the transients in memory. That is smaller than compressing them, and shares one decoding with the index. Not thread-safe.
 */
final class BlockPacker {
    static final int PACKED_CHANGES = ChangeBlock.TRANSIENTS;

    /** No other shape has this flag without {@link ChangeBlock#SUCCESS_FLAG}. */
    private static final int PACKED_SHAPE = STORED_KEYS_FLAG;

    private final ChangeSchema schema;
    private final ByteReader payload = new ByteReader();
    private final ByteReader result = new ByteReader();
    private final ByteWriter shapes = new ByteWriter(1024);
    private final ByteWriter payloads = new ByteWriter(1024);
    private final ByteWriter results = new ByteWriter(1024);
    private final ByteWriter packedChanges = new ByteWriter(1024);

    BlockPacker(ChangeSchema schema) {
        this.schema = schema;
    }

    /** Returns the packed form of the {@code parts} of one block, and adds their terms to {@code terms}. */
    List<ChangeBlock> packParts(List<ChangeBlock> parts, TermCollector terms) {
        ChangePacker packer = schema.createPacker(terms);
        List<ChangeBlock> packedParts = new ArrayList<>();
        for (ChangeBlock part : parts) {
            packedParts.add(terms.addStoredKeys(part) ? packPart(part, packer, terms) : part.selectStoredPart());
        }
        return packedParts;
    }

    private ChangeBlock packPart(ChangeBlock part, ChangePacker packer, TermCollector terms) {
        List.of(shapes, payloads, results, packedChanges).forEach(column -> column.truncate(0));
        byte[] payloadData = part.columns()[PAYLOADS];
        byte[] resultData = part.columns()[RESULTS];
        ByteReader oldPayloads = ByteReader.wrap(payloadData);
        int resultEnd = 0;
        for (var oldShapes = ByteReader.wrap(part.columns()[SHAPES]); oldShapes.getRemaining() > 0; ) {
            int shape = (int) oldShapes.readUnpredictableVarint();
            if ((shape & SUCCESS_FLAG) == 0) {
                // Readers of a stored block skip failed commands, but need their runs.
                if (shape != 0) {
                    shapes.writeByte(shape);
                }
                continue;
            }
            int lengthStart = oldPayloads.getPosition();
            int payloadStart = oldPayloads.skipBytes(oldPayloads.readCount());
            int payloadEnd = oldPayloads.getPosition();
            int resultStart = resultEnd;
            resultEnd += shape >>> FLAG_BITS;
            if ((shape & STORED_KEYS_FLAG) == 0) {
                payload.reset(payloadData, payloadStart, payloadEnd);
                if (packer.packChange(payload, result.reset(resultData, resultStart, resultEnd), packedChanges)) {
                    shapes.writeByte(PACKED_SHAPE | (shape & NEW_RUN_FLAG));
                    continue;
                }
                payload.reset(payloadData, payloadStart, payloadEnd);
                schema.listIndexTerms(payload, result.reset(resultData, resultStart, resultEnd), terms);
            }
            shapes.writeVarint(shape);
            payloads.writeBytes(payloadData, lengthStart, payloadEnd - lengthStart);
            results.writeBytes(resultData, resultStart, resultEnd - resultStart);
        }
        return replaceColumns(part, shapes, payloads, results, packedChanges.toByteArray());
    }

    /** Reverses {@link #packParts}, for a block that has joined the parts. */
    static ChangeBlock unpackBlock(ChangeBlock block, ChangeSchema schema) {
        ByteReader packedChanges = ByteReader.wrap(block.columns()[PACKED_CHANGES]);
        if (packedChanges.getRemaining() == 0) {
            return block;
        }
        ChangePacker packer = schema.createPacker((_, _) -> {});
        ByteReader oldPayloads = ByteReader.wrap(block.columns()[PAYLOADS]);
        ByteReader oldResults = ByteReader.wrap(block.columns()[RESULTS]);
        var shapes = new ByteWriter(2 * block.changeCount());
        var payloads = new ByteWriter(2 * block.countBytes());
        var results = new ByteWriter(2 * block.countBytes());
        var payload = new ByteWriter(256);
        var slice = new ByteReader();
        for (var oldShapes = ByteReader.wrap(block.columns()[SHAPES]); oldShapes.getRemaining() > 0; ) {
            int shape = (int) oldShapes.readVarint();
            if ((shape & ~NEW_RUN_FLAG) == PACKED_SHAPE) {
                int resultStart = results.getLength();
                payload.truncate(0);
                packer.unpackChange(packedChanges, payload, results);
                payloads.writeVarint(payload.getLength());
                payloads.writeBytes(payload.getArray(), 0, payload.getLength());
                shape = (results.getLength() - resultStart) << FLAG_BITS | SUCCESS_FLAG | (shape & NEW_RUN_FLAG);
            } else if ((shape & SUCCESS_FLAG) != 0) {
                int payloadBytes = oldPayloads.readCount();
                payloads.writeVarint(payloadBytes);
                oldPayloads.readSlice(payloadBytes, slice).copyRemainingTo(payloads);
                oldResults.readSlice(shape >>> FLAG_BITS, slice).copyRemainingTo(results);
            }
            shapes.writeUnpredictableVarint(shape);
        }
        return replaceColumns(block, shapes, payloads, results, new byte[0]);
    }

    private static ChangeBlock replaceColumns(
            ChangeBlock block, ByteWriter shapes, ByteWriter payloads, ByteWriter results, byte[] packedChanges) {
        byte[][] columns = block.columns().clone();
        columns[SHAPES] = shapes.toByteArray();
        columns[PAYLOADS] = payloads.toByteArray();
        columns[RESULTS] = results.toByteArray();
        columns[PACKED_CHANGES] = packedChanges;
        return new ChangeBlock(block.afterMicros(), block.throughMicros(), block.changeCount(), columns);
    }
}
