package io.seatlog.bench.read;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.seatlog.cluster.LocalReaders;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ReplicaConfig;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The read side of a run. Direct connections send their commands to its read replicas, and not to the voters.
 *
 * @param readerCount of the local readers
 * @param addresses the HTTP addresses of running readers, on any machines
 * @param readRate HTTP reads of section maps per second, at all readers together
 * @param hasFeedConsumer whether the run follows and checks the change feed
 */
public record ReaderSetup(int readerCount, List<HostAndPort> addresses, double readRate, boolean hasFeedConsumer) {
    public static final ReaderSetup NONE = new ReaderSetup(0, List.of(), 0, false);

    private static final int DEFAULT_HTTP_PORT = 7050;
    private static final long MAX_READ_RATE = 10_000_000;

    public ReaderSetup {
        LocalReaders.checkCount(readerCount);
        if (!(readRate >= 0 && readRate <= MAX_READ_RATE)) {
            throw new IllegalArgumentException("--read-rate is " + readRate + "; expected 0 to " + MAX_READ_RATE);
        }
        checkArgument(
                readRate == 0 || readerCount > 0 || !addresses.isEmpty(),
                "--readers is 0; expected at least 1 for --read-rate");
    }

    /** Their gRPC ports must have the default distance from the HTTP ports. */
    public List<ReplicaConfig> listRemoteReaders() {
        return IntStream.range(0, addresses.size())
                .mapToObj(index -> PortLayout.createReplica(
                        "remote-" + (index + 1),
                        addresses.get(index).getHost(),
                        addresses.get(index).getPortOrDefault(DEFAULT_HTTP_PORT)))
                .toList();
    }
}
