/** Commands, batches, results and the StateMachine interface. */
@NullMarked
package io.seatlog.command;

import org.jspecify.annotations.NullMarked;
