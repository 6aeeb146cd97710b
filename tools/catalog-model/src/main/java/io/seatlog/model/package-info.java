/** A plain model of the catalog that shares no logic with its state machine, and random commands for both. */
@NullMarked
package io.seatlog.model;

import org.jspecify.annotations.NullMarked;
