package io.seatlog.command;

/**
 * A voting replica.
 *
 * @param id names it in the transport and in its certificate, in every epoch. No other member ever gets it.
 * @param address opaque to the log: how peers and clients reach it
 */
public record Member(int id, String name, String address) {}
