package io.seatlog.config;

import io.seatlog.core.model.Thresholds;
import java.util.List;

/**
 * What a configuration has once the cluster has left its first epoch.
 *
 * @param memberIds of the configured replicas, in their order
 * @param firstNames the replicas with which the cluster was created. With {@code firstThresholds}, they identify its data directories.
 */
public record EpochConfig(long number, List<Integer> memberIds, List<String> firstNames, Thresholds firstThresholds) {
    public EpochConfig {
        memberIds = List.copyOf(memberIds);
        firstNames = List.copyOf(firstNames);
        Checks.checkRange("epoch", number, 2, Integer.MAX_VALUE);
        for (int index = 0; index < memberIds.size(); index++) {
            Checks.checkRange(
                    "replicas[" + index + "].id",
                    memberIds.get(index),
                    index == 0 ? 0 : memberIds.get(index - 1) + 1L,
                    Integer.MAX_VALUE - 1);
        }
        firstNames.forEach(name -> ReplicaConfig.checkName("first_epoch.replicas", name));
    }
}
