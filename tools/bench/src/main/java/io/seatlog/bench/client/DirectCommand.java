package io.seatlog.bench.client;

/** One command, in the form that each interface needs. */
sealed interface DirectCommand permits DirectSeatCommand, DirectCatalogCommand {
    long getTag();

    String getHttpPath();

    byte[] formatJson();
}
