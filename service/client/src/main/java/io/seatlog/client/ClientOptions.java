package io.seatlog.client;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Settings of a {@link BatchClient} or {@link SeatClient}.
 *
 * @param endpoints the replicas, nearest first
 * @param requestTimeout the time after which a command gets its final status, executed or not
 * @param silenceTimeout after a replica has sent nothing for this long plus its round trip, its outstanding commands
 *     are also sent to another one
 * @param attemptTimeout the same for one command that a responsive replica has not answered. In an overload, it
 *     applies only to a command that a slow link delays.
 * @param maxAttempts how often one command is sent at most, if every attempt is refused
 * @param maxUnresolvedAttempts the same once an attempt may have executed. It is higher, because only a result settles
 *     such a command.
 * @param maxInFlight the limit on commands that the client holds; a batch counts in full until its last result
 * @param credentials required by every cluster beyond loopback
 * @param eagerRetries ignores credits and retry delays. Off by default, because it multiplies an overload by up to
 *     {@code maxAttempts} and executes nothing more; turn it on to test a cluster. See journal/overload.md.
 */
public record ClientOptions(
        List<Endpoint> endpoints,
        Duration requestTimeout,
        Duration silenceTimeout,
        Duration attemptTimeout,
        int maxAttempts,
        int maxUnresolvedAttempts,
        int maxInFlight,
        ClientCredentials credentials,
        boolean eagerRetries) {

    public ClientOptions {
        endpoints = List.copyOf(endpoints);
        checkRange("the number of endpoints", endpoints.size(), Long.SIZE);
        checkTimeout("requestTimeout", requestTimeout);
        checkTimeout("silenceTimeout", silenceTimeout);
        checkTimeout("attemptTimeout", attemptTimeout);
        checkRange("maxAttempts", maxAttempts, 100);
        checkRange("maxUnresolvedAttempts", maxUnresolvedAttempts, 100);
        checkRange("maxInFlight", maxInFlight, Integer.MAX_VALUE);
    }

    /** Creates the default settings for {@code endpoints}, nearest first. */
    public ClientOptions(List<Endpoint> endpoints) {
        this(
                endpoints,
                Duration.ofSeconds(10),
                Duration.ofMillis(40),
                Duration.ofMillis(1_800),
                6,
                30,
                2_000_000,
                ClientCredentials.PLAINTEXT,
                false);
    }

    public ClientOptions withRequestTimeout(Duration timeout) {
        return createCopy(copy -> copy.requestTimeout = timeout);
    }

    public ClientOptions withSilenceTimeout(Duration timeout) {
        return createCopy(copy -> copy.silenceTimeout = timeout);
    }

    public ClientOptions withAttemptTimeout(Duration timeout) {
        return createCopy(copy -> copy.attemptTimeout = timeout);
    }

    /** Sets both limits on the attempts. */
    public ClientOptions withMaxAttempts(int count) {
        return createCopy(copy -> {
            copy.maxAttempts = count;
            copy.maxUnresolvedAttempts = count;
        });
    }

    public ClientOptions withMaxInFlight(int count) {
        return createCopy(copy -> copy.maxInFlight = count);
    }

    public ClientOptions withCredentials(ClientCredentials newCredentials) {
        return createCopy(copy -> copy.credentials = newCredentials);
    }

    public ClientOptions withEagerRetries(boolean isEager) {
        return createCopy(copy -> copy.eagerRetries = isEager);
    }

    private ClientOptions createCopy(Consumer<MutableCopy> change) {
        MutableCopy copy = new MutableCopy();
        change.accept(copy);
        return new ClientOptions(
                endpoints,
                copy.requestTimeout,
                copy.silenceTimeout,
                copy.attemptTimeout,
                copy.maxAttempts,
                copy.maxUnresolvedAttempts,
                copy.maxInFlight,
                copy.credentials,
                copy.eagerRetries);
    }

    private final class MutableCopy {
        Duration requestTimeout = requestTimeout();
        Duration silenceTimeout = silenceTimeout();
        Duration attemptTimeout = attemptTimeout();
        int maxAttempts = maxAttempts();
        int maxUnresolvedAttempts = maxUnresolvedAttempts();
        int maxInFlight = maxInFlight();
        ClientCredentials credentials = credentials();
        boolean eagerRetries = eagerRetries();
    }

    private static void checkRange(String name, int value, int max) {
        if (value < 1 || value > max) {
            throw new IllegalArgumentException(name + " must be from 1 to " + max + ", got " + value);
        }
    }

    private static void checkTimeout(String name, Duration value) {
        if (value.isNegative() || value.isZero() || value.compareTo(Duration.ofDays(1)) > 0) {
            throw new IllegalArgumentException(name + " must be positive and at most one day, got " + value);
        }
    }
}
