/**
 * A reliable, ordered byte stream in one direction over UDP. Forward error correction repairs a lost datagram within
 * milliseconds, where TCP needs a round trip. Like TCP, the stream lies below TLS and has no cryptography of its own.
 */
@NullMarked
package io.seatlog.transport.datagram;

import org.jspecify.annotations.NullMarked;
