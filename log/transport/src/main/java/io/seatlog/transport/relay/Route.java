package io.seatlog.transport.relay;

import java.util.ArrayList;
import java.util.List;

/** @param replicas the source, the forwarders in order, and the destination */
public record Route(List<Integer> replicas) {
    static Route createDirect(int source, int destination) {
        return new Route(List.of(source, destination));
    }

    public int getDestination() {
        return replicas.getLast();
    }

    public int getFirstHop() {
        return replicas.get(1);
    }

    public List<Integer> listForwarders() {
        return replicas.subList(1, getHopCount());
    }

    public boolean isDirect() {
        return getHopCount() == 1;
    }

    int getHopCount() {
        return replicas.size() - 1;
    }

    Route appendReplica(int replica) {
        List<Integer> extended = new ArrayList<>(replicas);
        extended.add(replica);
        return new Route(List.copyOf(extended));
    }
}
