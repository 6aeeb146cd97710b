/** The cluster configuration file. */
@NullMarked
package io.seatlog.config;

import org.jspecify.annotations.NullMarked;
