package io.seatlog.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The one-way links that work within a set of replicas. */
final class Topology {
    /** As in a chain of five. */
    private static final int MAX_HOP_COUNT = 4;

    private record Link(int sender, int receiver) {
        @Override
        public String toString() {
            return "R" + sender + "->R" + receiver;
        }
    }

    private final int replicaMask;

    /** By sender. */
    private final int[] cutReceiverMasks = new int[Integer.SIZE];

    /** Creates a full mesh. */
    Topology(int replicaMask) {
        this.replicaMask = replicaMask;
    }

    /** Cuts most or all of the links without which each replica still reaches every other. */
    static Topology drawPartialPartition(SeededRandom random, int replicaMask) {
        var topology = new Topology(replicaMask);
        boolean isSymmetric = random.drawBoolean(0.5);
        double cutProbability = random.chooseValue(0.5, 1.0);
        List<Link> candidates = topology.listLinks();
        candidates.removeIf(link -> isSymmetric && link.sender > link.receiver);
        while (!candidates.isEmpty()) {
            Link link = candidates.remove(random.drawIndex(candidates.size()));
            topology.toggleCut(link, isSymmetric);
            if (!random.drawBoolean(cutProbability) || topology.computeDiameter() > MAX_HOP_COUNT) {
                topology.toggleCut(link, isSymmetric);
            }
        }
        return topology;
    }

    int getReplicaMask() {
        return replicaMask;
    }

    boolean containsBoth(int sender, int receiver) {
        return (replicaMask >> sender & replicaMask >> receiver & 1) != 0;
    }

    boolean isCut(int sender, int receiver) {
        return (cutReceiverMasks[sender] >> receiver & 1) != 0;
    }

    /** Returns the most hops that one replica needs to reach another, or Integer.MAX_VALUE if one cannot. */
    int computeDiameter() {
        return streamReplicas(replicaMask).map(this::computeEccentricity).max().orElse(0);
    }

    @Override
    public String toString() {
        return streamReplicas(replicaMask).boxed().toList() + " without "
                + listLinks().stream()
                        .filter(link -> isCut(link.sender, link.receiver))
                        .toList();
    }

    private int computeEccentricity(int source) {
        int hopCount = 0;
        for (int reachedMask = 1 << source; reachedMask != replicaMask; hopCount++) {
            int nextMask = streamReplicas(reachedMask)
                    .map(sender -> replicaMask & ~cutReceiverMasks[sender])
                    .reduce(0, (first, second) -> first | second);
            if (nextMask == reachedMask) {
                return Integer.MAX_VALUE;
            }
            reachedMask = nextMask;
        }
        return hopCount;
    }

    private void toggleCut(Link link, boolean isSymmetric) {
        cutReceiverMasks[link.sender] ^= 1 << link.receiver;
        cutReceiverMasks[link.receiver] ^= isSymmetric ? 1 << link.sender : 0;
    }

    private List<Link> listLinks() {
        List<Link> links = new ArrayList<>();
        streamReplicas(replicaMask)
                .forEach(sender -> streamReplicas(replicaMask & ~(1 << sender))
                        .forEach(receiver -> links.add(new Link(sender, receiver))));
        return links;
    }

    private static IntStream streamReplicas(int mask) {
        return IntStream.range(0, Integer.SIZE).filter(index -> (mask >> index & 1) != 0);
    }
}
