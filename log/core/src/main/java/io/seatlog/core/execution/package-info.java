/** Orders decided instances by their dependencies and executes them. */
@NullMarked
package io.seatlog.core.execution;

import org.jspecify.annotations.NullMarked;
