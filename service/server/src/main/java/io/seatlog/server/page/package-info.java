/** The live page and the samples that it shows. */
@NullMarked
package io.seatlog.server.page;

import org.jspecify.annotations.NullMarked;
