/**
 * An encrypted stream of messages in one direction over UDP. Forward error correction repairs a lost datagram within
 * milliseconds, where TCP needs a round trip. The stream is reliable while its receiver answers.
 *
 * <p>A repair datagram is a random linear combination of the recent data. Their share is 8% plus four times the
 * measured loss, or 1% on a BULK stream without loss. What they cannot repair is retransmitted, and a receiver ignores them while over 25% is lost.
 *
 * <p>CONSENSUS may send 30 MB/s from the start, which covers one replica that proposes 400,000 commands/s. BULK starts
 * at 3 MB/s, and doubles about once per round trip. A sender backs off at a queue of 15 ms or a loss of 8% on BULK, and
 * at 100 ms or 15% for 0.8 s on CONSENSUS. On an overflowing path, it goes down to 15 KB/s, without repairs. After 3 s without an acknowledgment it keeps sending, but retransmits
 * nothing from that time.
 */
@NullMarked
package io.seatlog.transport.datagram;

import org.jspecify.annotations.NullMarked;
