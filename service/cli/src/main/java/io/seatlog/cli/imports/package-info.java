/** Loads events and sold carts from CSV files into a running cluster. */
@NullMarked
package io.seatlog.cli.imports;

import org.jspecify.annotations.NullMarked;
