/** Immutable byte arrays that are named by their content, between the protocol and the storage. */
@NullMarked
package io.seatlog.command.chunk;

import org.jspecify.annotations.NullMarked;
