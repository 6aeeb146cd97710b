/** The commands and results of events and carts, with their validation and encoding. */
@NullMarked
package io.seatlog.catalog;

import org.jspecify.annotations.NullMarked;
