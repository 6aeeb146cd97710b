/** Whether this replica may vote, given that its disk may be empty or old. */
@NullMarked
package io.seatlog.core.protocol.rejoin;

import org.jspecify.annotations.NullMarked;
