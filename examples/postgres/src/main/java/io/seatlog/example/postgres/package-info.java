/** Copies the change feed into PostgreSQL. */
@NullMarked
package io.seatlog.example.postgres;

import org.jspecify.annotations.NullMarked;
