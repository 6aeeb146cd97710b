/** An embeddable replica: runs the core on threads, disks and sockets. */
@NullMarked
package io.seatlog.replica;

import org.jspecify.annotations.NullMarked;
