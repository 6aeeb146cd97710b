/** What replicas send to each other and write to their logs, and its encoding. */
@NullMarked
package io.seatlog.core.message;

import org.jspecify.annotations.NullMarked;
