package io.seatlog.catalog;

import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.command.Command;
import java.util.Arrays;
import java.util.List;

/**
 * A reusable list of a command's conflict keys, without duplicates. Not thread-safe.
 *
 * <p>All keys are negative, and so disjoint from the numbered seats'. They are short hashes of the IDs, which take 1 to
 * 5 bytes in a batch; a collision only adds a conflict. The hashes are part of the log's format.
 */
public final class CatalogKeys {
    /** Guards the capacity and the limit groups. */
    public static final long CATALOG_KEY = -1;

    /** The width of {@link #hashId}. */
    public static final int ID_HASH_BITS = 30;

    private static final long EVENT_KEY_COUNT = (1 << 26) - 5;
    private static final long FIRST_EVENT_KEY = -2;
    private static final long FIRST_CART_KEY = FIRST_EVENT_KEY - EVENT_KEY_COUNT;
    private static final long FIRST_OWNER_KEY = FIRST_CART_KEY - (1L << ID_HASH_BITS);

    private long[] keys = new long[8];
    private int keyCount;

    /** Returns a uniform hash of a cart or owner ID, of {@link #ID_HASH_BITS} bits. */
    public static int hashId(long id) {
        long hash = id * 0x9E3779B97F4A7C15L;
        return (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> (Long.SIZE - ID_HASH_BITS));
    }

    /** Small event IDs give short keys. The modulus is prime, so IDs with equal low bits do not collide. */
    public static long getEventKey(long eventId) {
        return FIRST_EVENT_KEY - eventId % EVENT_KEY_COUNT;
    }

    public static long getCartKey(long cartId) {
        return FIRST_CART_KEY - hashId(cartId);
    }

    public static long getOwnerKey(long owner) {
        return FIRST_OWNER_KEY - hashId(owner);
    }

    /** Returns whether {@code key} is an event's or the catalog's. Those precede a command's other keys. */
    public static boolean isEventKey(long key) {
        return key < 0 && key > FIRST_CART_KEY;
    }

    public static boolean isOwnerKey(long key) {
        return key <= FIRST_OWNER_KEY;
    }

    /** Returns the {@link #hashId} in the key of a cart or an owner. */
    public static int getIdHash(long key) {
        return (int) (FIRST_CART_KEY - key) & ((1 << ID_HASH_BITS) - 1);
    }

    /** Replaces the content with the keys of {@code command}, and returns this list. */
    public CatalogKeys load(CatalogCommand command) {
        keyCount = 0;
        if (command instanceof Hold hold && hold.items().size() == 1) {
            return setKeys(hold.items().getFirst().event(), hold.cartId(), hold.owner());
        }
        if (command instanceof Release release && release.events().size() == 1) {
            return setKeys(IdList.copyOf(release.events()).getLong(0), release.cartId(), release.owner());
        }
        switch (command) {
            case CartCommand cartCommand -> addCartKeys(cartCommand);
            case EventCommand eventCommand -> {
                if (command instanceof CreateEvent || command instanceof ArchiveEvent) {
                    addKey(CATALOG_KEY);
                }
                addKey(getEventKey(eventCommand.eventId()));
            }
            case RetireLimitGroup _ -> addKey(CATALOG_KEY);
            case ImportCarts importCarts -> {
                for (SoldCart cart : importCarts.carts()) {
                    addEventKeys(cart.items());
                    addKey(getCartKey(cart.cartId()));
                    addKey(getOwnerKey(cart.owner()));
                }
            }
        }
        sortAndRemoveDuplicates();
        return this;
    }

    /** Like {@link #load} for a cart command with one event and one owner, whose keys need no sorting. */
    public CatalogKeys setKeys(long eventId, long cartId, long owner) {
        keys[0] = getEventKey(eventId);
        keys[1] = getCartKey(cartId);
        keys[2] = getOwnerKey(owner);
        keyCount = 3;
        return this;
    }

    /** Like {@link #load} for a cart command with one owner and the first {@code eventCount} of {@code eventIds}. */
    public CatalogKeys setKeys(long[] eventIds, int eventCount, long cartId, long owner) {
        if (eventCount == 1) {
            return setKeys(eventIds[0], cartId, owner);
        }
        keyCount = 0;
        for (int index = 0; index < eventCount; index++) {
            addKey(getEventKey(eventIds[index]));
        }
        addKey(getCartKey(cartId));
        addKey(getOwnerKey(owner));
        sortAndRemoveDuplicates();
        return this;
    }

    private void addCartKeys(CartCommand command) {
        if (command instanceof Hold hold) {
            addEventKeys(hold.items());
        } else {
            IdList events = IdList.copyOf(command.events());
            for (int index = 0; index < events.size(); index++) {
                addKey(getEventKey(events.getLong(index)));
            }
        }
        if (command instanceof Exchange exchange) {
            addEventKeys(exchange.items());
        }
        addKey(getCartKey(command.cartId()));
        addKey(getOwnerKey(command.owner()));
        if (command instanceof Transfer transfer) {
            addKey(getOwnerKey(transfer.newOwner()));
        }
    }

    private void addEventKeys(List<Item> items) {
        for (int index = 0; index < items.size(); index++) {
            addKey(getEventKey(items.get(index).event()));
        }
    }

    /** Keys are negated until they are sorted, so that those nearest to 0 come first. */
    private void addKey(long key) {
        if (keyCount == keys.length) {
            keys = Arrays.copyOf(keys, 2 * keyCount);
        }
        keys[keyCount++] = -key;
    }

    private void sortAndRemoveDuplicates() {
        Arrays.sort(keys, 0, keyCount);
        int distinctCount = 0;
        for (int index = 0; index < keyCount; index++) {
            if (distinctCount == 0 || keys[distinctCount - 1] != -keys[index]) {
                keys[distinctCount++] = -keys[index];
            }
        }
        keyCount = distinctCount;
    }

    /** Returns the backing array, which is valid up to {@link #getCount} and until the next {@link #load}. */
    public long[] getArray() {
        return keys;
    }

    /** Returns whether {@code command} has exactly these keys. */
    public boolean areKeysOf(Command command) {
        boolean areEqual = keyCount == command.getKeyCount();
        for (int index = 0; areEqual && index < keyCount; index++) {
            areEqual = keys[index] == command.getKey(index);
        }
        return areEqual;
    }

    public int getCount() {
        return keyCount;
    }
}
