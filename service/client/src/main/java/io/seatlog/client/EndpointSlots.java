package io.seatlog.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.members.EpochStatus;
import io.seatlog.api.members.GetEpochRequest;
import io.seatlog.api.members.Member;
import io.seatlog.api.members.MembersGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints of a client. A new member takes the index of a removed one, or else a new index. As an interceptor, this keeps
 * the client from the replicas of earlier epochs. Thread-safe.
 */
final class EndpointSlots implements ClientInterceptor {
    static final Duration QUERY_INTERVAL = Duration.ofSeconds(10);
    static final Duration QUERY_INTERVAL_AFTER_FAILURE = Duration.ofSeconds(1);

    private static final Metadata.Key<String> MIN_EPOCH =
            Metadata.Key.of("seatlog-min-epoch", Metadata.ASCII_STRING_MARSHALLER);

    private final List<Endpoint> endpoints;
    private final Runnable onChange;

    /** The addresses that have been members. Any other endpoint can be a proxy or a read replica, and stays. */
    private final Set<String> memberAddresses = new HashSet<>();

    private Set<String> currentAddresses = Set.of();
    private long queriedAtNanos = System.nanoTime() - QUERY_INTERVAL.toNanos();
    private String clusterId = "";
    private long epochNumber;

    /** The caller has left out the members with lower IDs on purpose; -1 before the first answer. */
    private int firstNewId = -1;

    private volatile @Nullable ClientInterceptor epochHeader;

    /** @param onChange runs on the channel's thread after a later epoch has changed the endpoints */
    EndpointSlots(List<Endpoint> endpoints, Runnable onChange) {
        this.endpoints = new ArrayList<>(endpoints);
        this.onChange = onChange;
    }

    synchronized Endpoint getEndpoint(int index) {
        return endpoints.get(index);
    }

    /** Returns a count that never falls. */
    synchronized int getCount() {
        return endpoints.size();
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        ClientInterceptor header = epochHeader;
        return header == null ? next.newCall(method, options) : header.interceptCall(method, options, next);
    }

    /** Asks {@code source} for the members through its {@code channel}, unless any endpoint was asked within {@code interval}. */
    void queryMembersIfDue(Endpoint source, Channel channel, Duration interval) {
        if (!startQuery(interval)) {
            return;
        }
        MembersGrpc.newStub(channel)
                .withDeadlineAfter(QUERY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
                .getEpoch(GetEpochRequest.getDefaultInstance(), new StreamObserver<>() {
                    @Override
                    public void onNext(EpochStatus status) {
                        if (applyStatus(source, status)) {
                            onChange.run();
                        }
                    }

                    // A read replica has no such service, and the next query follows anyway.
                    @Override
                    public void onError(Throwable error) {}

                    @Override
                    public void onCompleted() {}
                });
    }

    /** Returns whether the endpoints have changed. They do not if {@code source} is a proxy or another name of its replica. */
    synchronized boolean applyStatus(Endpoint source, EpochStatus status) {
        long number = status.getEpoch().getNumber();
        if (number == 0 || (number < epochNumber && status.getClusterId().equals(clusterId))) {
            return false;
        }
        clusterId = status.getClusterId();
        epochNumber = number;
        var headers = new Metadata();
        headers.put(MIN_EPOCH, clusterId + "/" + number);
        epochHeader = number == 1 ? null : MetadataUtils.newAttachHeadersInterceptor(headers);
        if (!formatAddress(source).equals(formatAddress(status.getSelf()))) {
            return false;
        }
        List<Member> members = status.getEpoch().getMembersList();
        if (firstNewId < 0) {
            // After an earlier change, a list of endpoints may be outdated. A single one is a choice.
            firstNewId = number > 1 && endpoints.size() > 1
                    ? 0
                    : members.get(members.size() - 1).getId() + 1;
        }
        memberAddresses.add(formatAddress(source));
        currentAddresses = members.stream().map(EndpointSlots::formatAddress).collect(Collectors.toSet());
        memberAddresses.addAll(currentAddresses);
        boolean hasMember = members.stream().anyMatch(this::isListed);
        List<Member> added = members.stream()
                .filter(member -> !isListed(member) && (member.getId() >= firstNewId || !hasMember))
                .toList();
        added.forEach(member -> addEndpoint(new Endpoint(member.getHost(), member.getGrpcPort())));
        return !added.isEmpty();
    }

    /** Whether the endpoint was a member, and no new one has taken its index. */
    synchronized boolean isRemoved(int index) {
        String address = formatAddress(endpoints.get(index));
        return memberAddresses.contains(address) && !currentAddresses.contains(address);
    }

    private void addEndpoint(Endpoint added) {
        for (int index = 0; index < endpoints.size(); index++) {
            if (isRemoved(index)) {
                endpoints.set(index, added);
                return;
            }
        }
        if (endpoints.size() < Long.SIZE) {
            endpoints.add(added);
        }
    }

    private boolean isListed(Member member) {
        return endpoints.stream().anyMatch(endpoint -> formatAddress(endpoint).equals(formatAddress(member)));
    }

    private synchronized boolean startQuery(Duration interval) {
        boolean isDue = System.nanoTime() - queriedAtNanos >= interval.toNanos();
        queriedAtNanos = isDue ? System.nanoTime() : queriedAtNanos;
        return isDue;
    }

    private static String formatAddress(Endpoint endpoint) {
        return endpoint.host().toLowerCase(Locale.ROOT) + ":" + endpoint.port();
    }

    private static String formatAddress(Member member) {
        return member.getHost().toLowerCase(Locale.ROOT) + ":" + member.getGrpcPort();
    }
}
