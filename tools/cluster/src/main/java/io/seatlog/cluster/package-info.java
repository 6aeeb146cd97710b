/** A local cluster of replica processes, with fault injection. */
@NullMarked
package io.seatlog.cluster;

import org.jspecify.annotations.NullMarked;
