/** Validates and encodes commands, and decodes their results, for every interface. */
@NullMarked
package io.seatlog.server.submission;

import org.jspecify.annotations.NullMarked;
