/** What a voter serves to read replicas, apart from its feed and its backups. */
@NullMarked
package io.seatlog.server.readers;

import org.jspecify.annotations.NullMarked;
