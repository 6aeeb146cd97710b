/** Values and containers that the protocol and the executor share. */
@NullMarked
package io.seatlog.core.model;

import org.jspecify.annotations.NullMarked;
