package io.seatlog.transport;

record LinkKey(int peer, Transport.Lane lane) {}
