package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Region names and round-trip times, from a CSV file with the header {@code from,to,rtt_ms} and one row per pair. */
final class WanMatrix {
    private static final List<String> COLUMNS = List.of("from", "to", "rtt_ms");
    private static final int FROM = 0;
    private static final int TO = 1;
    private static final int RTT = 2;
    private static final int MAX_RTT_MILLIS = 10_000;
    private static final int DEFAULT_REPLICA_COUNT = 5;

    private final String wan;
    private final List<String> regionNames = new ArrayList<>();
    private final Map<Set<String>, Integer> rttMillisByPair = new HashMap<>();

    private WanMatrix(String wan, CsvRowReader reader) {
        this.wan = wan;
        while (reader.readNextRow()) {
            String from = readRegion(reader, FROM);
            String to = readRegion(reader, TO);
            int rttMillis = (int) reader.getLong(RTT, 0, from.equals(to) ? 0 : MAX_RTT_MILLIS);
            Integer previousMillis = rttMillisByPair.put(Set.copyOf(List.of(from, to)), rttMillis);
            if (previousMillis != null && previousMillis != rttMillis) {
                throw reader.createFieldError(RTT, previousMillis + ", as in an earlier row for this pair");
            }
        }
    }

    /** @param wan {@code five-regions}, {@code none} or the path of a file */
    static WanMatrix load(String wan) throws IOException {
        if (isBuiltIn(wan)) {
            return new WanMatrix(wan, CsvRowReader.fromText(wan, Resources.readText("regions.csv"), COLUMNS));
        }
        checkArgument(Files.exists(Path.of(wan)), "wan is \"%s\", expected five-regions, none or a CSV file", wan);
        try (CsvRowReader reader = CsvRowReader.open(Path.of(wan), COLUMNS)) {
            return new WanMatrix(wan, reader);
        }
    }

    private static boolean isBuiltIn(String wan) {
        return wan.equalsIgnoreCase(LocalClusterOptions.FIVE_REGIONS)
                || wan.equalsIgnoreCase(LocalClusterOptions.NO_WAN);
    }

    private String readRegion(CsvRowReader reader, int column) {
        String name = reader.getText(column).toLowerCase(Locale.ROOT);
        if (!name.matches("[a-z0-9][a-z0-9_-]*")) {
            throw reader.createFieldError(column, "a region name of letters, digits, hyphens or underscores");
        }
        if (!regionNames.contains(name)) {
            if (regionNames.size() == ClusterConfig.MAX_REPLICA_COUNT) {
                throw reader.createFieldError(column, "at most " + regionNames.size() + " different regions");
            }
            regionNames.add(name);
        }
        return name;
    }

    int getDefaultReplicaCount() {
        return isBuiltIn(wan) ? DEFAULT_REPLICA_COUNT : regionNames.size();
    }

    /** Returns the first regions, in order of appearance. */
    List<String> getRegionNames(int replicaCount) {
        checkArgument(!regionNames.isEmpty(), "%s has no rows, expected one per pair of regions", wan);
        checkArgument(
                replicaCount >= 1 && replicaCount <= regionNames.size(),
                "replicas is %s, expected 1 to %s, the number of regions of wan %s",
                replicaCount,
                regionNames.size(),
                wan);
        return List.copyOf(regionNames.subList(0, replicaCount));
    }

    int[][] getRttMillis(List<String> names) {
        int[][] rttMillis = new int[names.size()][names.size()];
        if (wan.equalsIgnoreCase(LocalClusterOptions.NO_WAN)) {
            return rttMillis;
        }
        for (int row = 0; row < names.size(); row++) {
            for (int column = 0; column < row; column++) {
                Integer millis = rttMillisByPair.get(Set.of(names.get(row), names.get(column)));
                if (millis == null) {
                    throw new IllegalArgumentException(
                            "%s has no row for %s,%s".formatted(wan, names.get(column), names.get(row)));
                }
                rttMillis[row][column] = millis;
                rttMillis[column][row] = millis;
            }
        }
        return rttMillis;
    }
}
