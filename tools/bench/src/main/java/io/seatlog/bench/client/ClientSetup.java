package io.seatlog.bench.client;

import java.util.List;

/**
 * How the load reaches the replicas.
 *
 * @param connectionCount direct connections in all regions together, or 0 for the client library
 */
public record ClientSetup(ClientInterface clientInterface, int connectionCount, Stress stress) {
    public static final ClientSetup LIBRARY = new ClientSetup(ClientInterface.STREAM, 0, Stress.NONE);

    private static final int MAX_CONNECTION_COUNT = 100_000;
    private static final int MANY_CONNECTION_COUNT = 10_000;

    /** Behavior of the clients that a scenario tests the replicas with. */
    public enum Stress {
        NONE,
        /** The client library retries each refusal at once, without backoff or budget. */
        EAGER_RETRIES,
        /** A {@link NonReadingClient} runs against the first replica, beside the load. */
        NON_READING,
        /** The first region sends on 10,000 connections, a third of them to each interface. */
        MANY_CONNECTIONS
    }

    public ClientSetup {
        int minCount = clientInterface == ClientInterface.STREAM ? 0 : 1;
        if (connectionCount < minCount || connectionCount > MAX_CONNECTION_COUNT) {
            throw new IllegalArgumentException(
                    "connections is %d; expected %d to %d".formatted(connectionCount, minCount, MAX_CONNECTION_COUNT));
        }
    }

    /** Returns the number of direct connections of a region, or 0 if it uses the client library. */
    public int countConnections(int region, int regionCount) {
        if (hasManyConnections(region)) {
            return MANY_CONNECTION_COUNT;
        }
        return connectionCount == 0 ? 0 : Math.max(1, Math.ceilDiv(connectionCount - region, regionCount));
    }

    /** Returns the interfaces that the direct connections of a region use in turn. */
    public List<ClientInterface> listInterfaces(int region) {
        return hasManyConnections(region) ? List.of(ClientInterface.values()) : List.of(clientInterface);
    }

    private boolean hasManyConnections(int region) {
        return stress == Stress.MANY_CONNECTIONS && region == 0;
    }
}
