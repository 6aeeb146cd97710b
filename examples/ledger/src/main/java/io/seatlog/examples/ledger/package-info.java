/** Account balances on an embedded replica. See docs/embedding.md. */
@NullMarked
package io.seatlog.examples.ledger;

import org.jspecify.annotations.NullMarked;
