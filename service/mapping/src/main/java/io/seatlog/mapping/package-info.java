/** Converts between the messages of catalog.proto and the catalog's own records. */
@NullMarked
package io.seatlog.mapping;

import org.jspecify.annotations.NullMarked;
