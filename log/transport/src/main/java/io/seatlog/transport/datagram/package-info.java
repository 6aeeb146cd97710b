/**
 * An encrypted stream of messages in one direction over UDP. Forward error correction repairs a lost datagram within
 * milliseconds, where TCP needs a round trip. The stream is reliable while its receiver answers.
 */
@NullMarked
package io.seatlog.transport.datagram;

import org.jspecify.annotations.NullMarked;
