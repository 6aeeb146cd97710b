/** Admitting, batching and answering the commands of clients. */
@NullMarked
package io.seatlog.core.protocol.admission;

import org.jspecify.annotations.NullMarked;
