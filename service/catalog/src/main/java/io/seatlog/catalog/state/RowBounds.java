package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogLimits.MAX_CART_SEATS;

/**
 * For each block of a section's seats, an upper bound on the longest free run that starts in it, in a binary tree of maxima. A search
 * lowers the bounds that it finds too high, so they affect its cost and never its result.
 *
 * <p>The tree is a bare array, to save an object per section. A node holds how far its bound is below the largest cart.
 */
final class RowBounds {
    /** One cache line of a {@link SeatBitmap}. With a leaf per row, short rows would take more memory than their seats. */
    static final int BLOCK_SEATS = 256;

    private RowBounds() {}

    static short[] createTree(int seatCount) {
        return new short[countNodes(seatCount)];
    }

    static int countNodes(int seatCount) {
        return 2 * Integer.highestOneBit(2 * Math.ceilDiv(seatCount, BLOCK_SEATS) - 1);
    }

    /** Returns the first block whose bound is at least {@code runLength}, or -1. It can be beyond the last seat. */
    static int findBlock(short[] tree, int runLength) {
        if (getBound(tree, 1) < runLength) {
            return -1;
        }
        int node = 1;
        while (2 * node < tree.length) {
            node = 2 * node + (getBound(tree, 2 * node) < runLength ? 1 : 0);
        }
        return node - tree.length / 2;
    }

    static void setBound(short[] tree, int block, int bound) {
        for (int node = tree.length / 2 + block; getBound(tree, node) != bound; node /= 2) {
            tree[node] = (short) Parity.encodeInt(MAX_CART_SEATS - bound);
            if (node == 1) {
                return;
            }
            bound = Math.max(bound, getBound(tree, node ^ 1));
        }
    }

    private static int getBound(short[] tree, int node) {
        return MAX_CART_SEATS - Parity.decodeInt(Short.toUnsignedInt(tree[node]));
    }
}
