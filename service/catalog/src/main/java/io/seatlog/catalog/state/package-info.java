/** The state machine of events and carts. See docs/catalog.md for its rules, and journal/catalog-state.md for its layout. */
@NullMarked
package io.seatlog.catalog.state;

import org.jspecify.annotations.NullMarked;
