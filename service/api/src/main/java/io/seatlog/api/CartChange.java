package io.seatlog.api;

import java.util.List;
import java.util.UUID;

/**
 * What a successful command did to one cart. The values mean the same as in {@link CatalogResponse}.
 *
 * @param newOwner differs from {@code owner} only after a transfer
 * @param expiresAtMs 0 unless the cart is held
 */
public record CartChange(
        UUID requestId,
        CartChangeColumns.Operation operation,
        long cartId,
        long owner,
        long newOwner,
        long timeMs,
        CartInfo.State state,
        long version,
        long expiresAtMs,
        List<CartItem> items,
        List<CartItem> freedItems) {}
