/**
 * Authentication and resource limits of client connections.
 *
 * <p>A connection is unauthenticated until its first accepted request other than a health check. At a limit on
 * connections, the oldest unauthenticated one of the source with the most is closed. A source is an IPv4 address or an
 * IPv6 /64 network, and its connections that have not begun a TLS handshake count as another source.
 *
 * <p>Input counts with its size until it is parsed, plus 128 bytes per HTTP/2 frame. An open gRPC call counts as 2 KiB,
 * and a command without a result as 24 bytes on a stream and 512 on HTTP. Above half of the limit, the connections
 * share another quarter equally: beyond its share, a connection's unary calls get OVERLOADED, and its HTTP requests are
 * read later. Above the limit, connections are closed until three quarters of it remain.
 *
 * <p>The server stops reading from a stream with 32 KiB of unsent responses, and from an HTTP connection with 64 KiB or
 * with 1,024 open requests other than commands. It closes a connection after 32,768 stream resets in 30 s.
 */
@NullMarked
package io.seatlog.server.connection;

import org.jspecify.annotations.NullMarked;
