package io.seatlog.client;

import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.members.Epoch;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.MembersGrpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The endpoints of a client, in which new members replace removed ones. Thread-safe. */
final class EndpointSlots {
    private static final long MIN_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<Endpoint> endpoints;
    private long queriedAtNanos = System.nanoTime() - MIN_QUERY_INTERVAL_NANOS;
    private long epochNumber = 1;

    EndpointSlots(List<Endpoint> endpoints) {
        this.endpoints = new ArrayList<>(endpoints);
    }

    synchronized Endpoint getEndpoint(int index) {
        return endpoints.get(index);
    }

    /** Asks {@code source} for the members through its {@code channel}, unless any endpoint was asked recently. */
    void queryMembersIfDue(Endpoint source, Channel channel) {
        if (!startQuery()) {
            return;
        }
        MembersGrpc.newStub(channel)
                .withDeadlineAfter(MIN_QUERY_INTERVAL_NANOS, TimeUnit.NANOSECONDS)
                .getEpoch(GetEpochRequest.getDefaultInstance(), new StreamObserver<>() {
                    @Override
                    public void onNext(EpochStatus status) {
                        replaceRemovedMembers(source, status.getEpoch());
                    }

                    // The next failure of an endpoint causes another query.
                    @Override
                    public void onError(Throwable error) {}

                    @Override
                    public void onCompleted() {}
                });
    }

    /** Unless {@code source} is the address of a member, the client uses a proxy or other names, and nothing changes. */
    synchronized void replaceRemovedMembers(Endpoint source, Epoch epoch) {
        List<Endpoint> members = epoch.getMembersList().stream()
                .map(member -> new Endpoint(member.getHost(), member.getGrpcPort()))
                .toList();
        if (epoch.getNumber() <= epochNumber || !containsAddress(members, source)) {
            return;
        }
        epochNumber = epoch.getNumber();
        Deque<Endpoint> unused = new ArrayDeque<>();
        members.forEach(unused::addFirst);
        unused.removeIf(member -> containsAddress(endpoints, member));
        endpoints.replaceAll(
                endpoint -> unused.isEmpty() || containsAddress(members, endpoint) ? endpoint : unused.remove());
    }

    private synchronized boolean startQuery() {
        boolean isDue = System.nanoTime() - queriedAtNanos >= MIN_QUERY_INTERVAL_NANOS;
        queriedAtNanos = isDue ? System.nanoTime() : queriedAtNanos;
        return isDue;
    }

    private static boolean containsAddress(List<Endpoint> candidates, Endpoint endpoint) {
        return candidates.stream()
                .anyMatch(other -> other.host().equalsIgnoreCase(endpoint.host()) && other.port() == endpoint.port());
    }
}
