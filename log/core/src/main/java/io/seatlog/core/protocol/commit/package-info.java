/** Proposing, accepting and learning instances. */
@NullMarked
package io.seatlog.core.protocol.commit;

import org.jspecify.annotations.NullMarked;
