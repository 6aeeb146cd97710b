package io.seatlog.cli.imports;

import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Streams the import files once, and joins adjacent rows of one cart. */
final class ImportScanner {
    /**
     * @param isTransferred whether any of its rows says so
     * @param lineNumber of the cart's first row
     */
    record CartRecord(SoldCart cart, boolean isTransferred, Path file, long lineNumber) {
        String describeLocation() {
            return file + " line " + lineNumber + ": cart " + cart.cartId();
        }
    }

    private final ImportRows rows;
    private final Consumer<CartRecord> onCart;
    private final List<Item> items = new ArrayList<>();
    private long cartId;
    private long owner;
    private boolean isTransferred;
    private long lineNumber;

    private ImportScanner(ImportRows rows, Consumer<CartRecord> onCart) {
        this.rows = rows;
        this.onCart = onCart;
    }

    static void scanCarts(List<Path> files, Consumer<CartRecord> onCart) throws IOException {
        scanFiles(files, _ -> {}, onCart);
    }

    /** @param onSection receives the rows while they are at a section */
    static void scanFiles(List<Path> files, Consumer<ImportRows> onSection, Consumer<CartRecord> onCart)
            throws IOException {
        for (Path file : files) {
            try (var rows = new ImportRows(file)) {
                var scanner = new ImportScanner(rows, onCart);
                while (rows.readNextRow()) {
                    if (rows.isCartRow()) {
                        scanner.addItem();
                    } else {
                        onSection.accept(rows);
                    }
                }
                scanner.finishCart();
            }
        }
    }

    private void addItem() {
        long rowCartId = rows.getCartId();
        long rowOwner = rows.getOwner();
        if (rowCartId != cartId) {
            finishCart();
            cartId = rowCartId;
            owner = rowOwner;
            isTransferred = false;
            lineNumber = rows.getLineNumber();
        } else if (rowOwner != owner) {
            throw rows.createError("owner is " + rowOwner + ", expected " + owner + " as for cart " + cartId
                    + " in line " + lineNumber);
        }
        items.add(rows.getItem());
        isTransferred |= rows.isTransferred();
        if (items.size() > CatalogLimits.MAX_CART_SEATS) {
            // Fails, without collecting the rest of an oversized cart.
            finishCart();
        }
    }

    private void finishCart() {
        if (items.isEmpty()) {
            return;
        }
        SoldCart cart;
        try {
            cart = new SoldCart(cartId, owner, items);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    rows.file + " line " + lineNumber + ": in cart " + cartId + ", " + exception.getMessage(),
                    exception);
        }
        items.clear();
        onCart.accept(new CartRecord(cart, isTransferred, rows.file, lineNumber));
    }
}
