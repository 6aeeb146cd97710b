package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.CartCells.LEFT;
import static io.seatlog.catalog.state.CartCells.RIGHT;

import io.seatlog.catalog.CatalogKeys;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;

/**
 * Carts by owner and ID. Each hash bucket is the root of a treap through the carts' own cells, so a typical owner costs one bucket,
 * and one with a million carts a logarithmic search. Threads may change it concurrently for owners of different shards.
 */
final class OwnerIndex {
    private static final int MAX_PAGE_BUCKETS = 1 << 17;
    private static final long[] NO_PAGE = {0};

    private final CartCells cells;
    private final int pageShift;

    /** Two roots per word, each with a parity bit. A page is allocated at its first write. */
    private final long[][] pages;

    private final LongAdder allocatedBytes = new LongAdder();

    /** @param bucketCount a power of two, at least 2 */
    OwnerIndex(CartCells cells, int bucketCount) {
        this.cells = cells;
        pageShift = Integer.numberOfTrailingZeros(Math.min(bucketCount, MAX_PAGE_BUCKETS));
        pages = new long[bucketCount >>> pageShift][];
        Arrays.fill(pages, NO_PAGE);
    }

    /** Includes the page that each of {@code cartCount} carts can need when it enters this index. */
    long countBytes(int cartCount) {
        return Math.max(allocatedBytes.sum(), (long) Long.BYTES * getShardCount() * Math.min(pages.length, cartCount));
    }

    /** @param ownerHash see {@link IdHashes#hashId} */
    int getPageIndex(int ownerHash) {
        return (ownerHash >>> pageShift) & (pages.length - 1);
    }

    /** Hashes that differ modulo this count share no word. */
    int getShardCount() {
        return 1 << (pageShift - 1);
    }

    private int getWordIndex(int ownerHash) {
        return ownerHash & (getShardCount() - 1);
    }

    private int getRootShift(int ownerHash) {
        return (ownerHash >>> (pageShift - 1) & 1) * Integer.SIZE;
    }

    int getRoot(int ownerHash) {
        long[] page = pages[getPageIndex(ownerHash)];
        return page == NO_PAGE
                ? 0
                : Parity.decodeInt((int) (page[getWordIndex(ownerHash)] >>> getRootShift(ownerHash)));
    }

    private void setRoot(int ownerHash, int slot) {
        long[] page = pages[getPageIndex(ownerHash)];
        if (page == NO_PAGE) {
            page = getOrCreatePage(getPageIndex(ownerHash));
        }
        int index = getWordIndex(ownerHash);
        int shift = getRootShift(ownerHash);
        page[index] = (page[index] & ~(0xFFFFFFFFL << shift)) | Integer.toUnsignedLong(Parity.encodeInt(slot)) << shift;
    }

    private synchronized long[] getOrCreatePage(int pageIndex) {
        if (pages[pageIndex] == NO_PAGE) {
            pages[pageIndex] = new long[getShardCount()];
            allocatedBytes.add((long) Long.BYTES * getShardCount());
        }
        return pages[pageIndex];
    }

    boolean containsOwner(long owner) {
        for (int node = getRoot(IdHashes.hashId(owner)); node != 0; ) {
            long nodeOwner = cells.readOwner(node);
            if (nodeOwner == owner) {
                return true;
            }
            node = cells.getLink(node, owner < nodeOwner ? LEFT : RIGHT);
        }
        return false;
    }

    /** Requires that the cart's links are 0. */
    void addCart(long owner, long cartId, int slot) {
        int ownerHash = IdHashes.hashId(owner);
        int root = getRoot(ownerHash);
        setRoot(ownerHash, root == 0 ? slot : insertNode(root, owner, cartId, slot));
    }

    /** Adds a cart like {@link #addCart} and returns 0 if its bucket is empty. Otherwise returns the bucket's root. */
    int setRootIfAbsent(int ownerHash, int slot) {
        int root = getRoot(ownerHash);
        setRoot(ownerHash, root == 0 ? slot : root);
        return root;
    }

    /** Sets the cart's links to 0. */
    void removeCart(long owner, long cartId, int slot) {
        int ownerHash = IdHashes.hashId(owner);
        int left = cells.getLink(slot, LEFT);
        int right = cells.getLink(slot, RIGHT);
        int replacement = 0;
        if ((left | right) != 0) {
            replacement = mergeTrees(left, right);
            cells.setLink(slot, LEFT, 0);
            cells.setLink(slot, RIGHT, 0);
        }
        int node = getRoot(ownerHash);
        if (node == slot) {
            setRoot(ownerHash, replacement);
            return;
        }
        while (node != 0) {
            int link = selectLink(node, owner, cartId, slot);
            int child = cells.getLink(node, link);
            if (child == slot) {
                cells.setLink(node, link, replacement);
                return;
            }
            node = child;
        }
        throw new IllegalStateException("cart " + cartId + " is not in the index of owner " + owner);
    }

    /** An ID can have two carts, which the slot then orders. */
    private int selectLink(int node, long owner, long cartId, int slot) {
        int order = cells.compareKey(owner, cartId, node);
        return order < 0 || (order == 0 && slot < node) ? LEFT : RIGHT;
    }

    private static boolean hasHigherPriority(int slot, int otherSlot) {
        return CatalogKeys.hashId(slot) > CatalogKeys.hashId(otherSlot);
    }

    /** Returns the new root of a subtree. */
    private int insertNode(int root, long owner, long cartId, int slot) {
        int link = selectLink(root, owner, cartId, slot);
        int child = cells.getLink(root, link);
        child = child == 0 ? slot : insertNode(child, owner, cartId, slot);
        if (!hasHigherPriority(child, root)) {
            cells.setLink(root, link, child);
            return root;
        }
        int otherLink = LEFT + RIGHT - link;
        cells.setLink(root, link, cells.getLink(child, otherLink));
        cells.setLink(child, otherLink, root);
        return child;
    }

    private int mergeTrees(int left, int right) {
        if (left == 0 || right == 0) {
            return left | right;
        }
        if (hasHigherPriority(left, right)) {
            cells.setLink(left, RIGHT, mergeTrees(cells.getLink(left, RIGHT), right));
            return left;
        }
        cells.setLink(right, LEFT, mergeTrees(left, cells.getLink(right, LEFT)));
        return right;
    }

    /** Passes the slots of an owner's carts above {@code afterCartId} to {@code visitor} by ascending ID, until it returns false. */
    void visitCarts(long owner, long afterCartId, IntPredicate visitor) {
        visitTree(getRoot(IdHashes.hashId(owner)), owner, afterCartId, visitor);
    }

    private boolean visitTree(int node, long owner, long afterCartId, IntPredicate visitor) {
        for (; node != 0; node = cells.getLink(node, RIGHT)) {
            if (cells.compareKey(owner, afterCartId, node) < 0
                    && !(visitTree(cells.getLink(node, LEFT), owner, afterCartId, visitor)
                            && cells.peekOwner(node) == owner
                            && visitor.test(node))) {
                return false;
            }
        }
        return true;
    }

    /** Needs the node's cell. */
    long loadChildren(int node) {
        return cells.loadCell(cells.getLink(node, LEFT)) + cells.loadCell(cells.getLink(node, RIGHT));
    }

    long loadBucket(int ownerHash) {
        long[] page = pages[getPageIndex(ownerHash)];
        return page[ownerHash & (page.length - 1)];
    }

    long loadBuckets(int[] ownerHashes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += loadBucket(ownerHashes[index]);
        }
        return sum;
    }
}
