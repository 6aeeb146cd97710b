package io.seatlog.command;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A replica that votes, or a learner that will.
 *
 * @param id names it in the transport and in its certificate, in every epoch. No other member ever gets it.
 * @param host where its peers connect, unless their own configuration has an address for it
 * @param attributes for the application, such as the ports for clients
 */
public record Member(int id, String name, String host, int peerPort, Map<String, String> attributes) {
    public Member {
        attributes = Collections.unmodifiableMap(new TreeMap<>(attributes));
    }

    /** Creates a member whose address only the configuration has. */
    public Member(int id) {
        this(id, "member-" + id, "", 0, Map.of());
    }
}
