package io.seatlog.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The latest address of each peer. Lookups run in the background, so a slow or failed one delays no connection. */
final class PeerAddresses {
    /** A lookup blocks in native code, where it would pin a virtual thread's carrier. */
    private static final Executor LOOKUP_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("peer-lookup").factory());

    private final FailureLog failureLog = new FailureLog();
    private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
    private final Set<Integer> pendingLookups = ConcurrentHashMap.newKeySet();
    private volatile TransportOptions options;
    private volatile IntPredicate isRemoved = _ -> false;

    PeerAddresses(TransportOptions options) {
        this.options = options;
        options.addresses().forEach((peer, address) -> {
            if (options.isPeer(peer) && !address.isUnresolved()) {
                addresses.put(peer, address);
            }
        });
    }

    /** Returns the options with the current peers. */
    TransportOptions getOptions() {
        return options;
    }

    boolean isRemoved(int memberId) {
        return isRemoved.test(memberId);
    }

    /**
     * A replica whose disk is empty or old must be able to hear of its epoch from any member. Its configuration lacks the later ones,
     * and can lack those that vote until a promotion replaces them.
     */
    boolean acceptsSender(int memberId) {
        return memberId >= 0 && memberId != options.self() && !isRemoved(memberId);
    }

    void setPeers(TransportOptions newOptions, IntPredicate newIsRemoved) {
        isRemoved = newIsRemoved;
        options = newOptions;
        addresses.keySet().retainAll(newOptions.addresses().keySet());
    }

    /** Returns null until the name of {@code peer} has resolved once. */
    @Nullable
    InetSocketAddress findAddress(int peer) {
        return addresses.get(peer);
    }

    boolean isPeerHost(InetAddress host) {
        return addresses.values().stream().map(InetSocketAddress::getAddress).anyMatch(host::equals);
    }

    void startLookup(int peer) {
        if (pendingLookups.add(peer)) {
            LOOKUP_EXECUTOR.execute(() -> updateAddress(peer));
        }
    }

    private void updateAddress(int peer) {
        try {
            InetSocketAddress address = options.resolveAddress(peer);
            if (!address.isUnresolved()) {
                addresses.put(peer, address);
            } else if (isRemoved(peer)) {
                addresses.remove(peer);
            } else {
                failureLog.logOnce("Cannot resolve " + address.getHostString() + ", the host of replica " + peer);
            }
        } catch (IllegalArgumentException e) {
            failureLog.logOnce("Refusing to connect: " + e.getMessage());
        } finally {
            pendingLookups.remove(peer);
        }
    }
}
