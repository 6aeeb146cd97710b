package io.seatlog.catalog;

import io.seatlog.command.ByteReader;

/** Reads the items of a successful import. Unlike {@link CommandCodec} and {@link ResultCodec}, it neither allocates nor validates. */
public final class ImportScanner {
    public interface ItemVisitor {
        /** @param isImported false if the item's cart has failed */
        void visitItem(long event, int section, int firstSeat, int seatCount, boolean isImported);
    }

    private ImportScanner() {}

    public static void scanItems(ByteReader payload, ByteReader result, ItemVisitor visitor) {
        payload.skipBytes(1);
        result.skipBytes(1 + ResultCodec.TIME_BYTES);
        result.skipVarints(1);
        for (int cartCount = payload.readCount(); cartCount > 0; cartCount--) {
            boolean isImported = result.readByte() == CatalogStatus.OK.ordinal();
            // The cart's ID and its owner.
            payload.skipVarints(2);
            for (int itemCount = payload.readCount(); itemCount > 0; itemCount--) {
                visitor.visitItem(
                        payload.readVarint(),
                        (int) payload.readVarint(),
                        (int) payload.readVarint() - 1,
                        (int) payload.readVarint(),
                        isImported);
            }
        }
    }
}
