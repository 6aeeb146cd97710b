/**
 * Dropping old state, and transferring state to a replica that lags.
 *
 * <p>A replica pulls from the nearest peer that has the instances and has not failed in the last 5 s. If no such peer
 * delivers, it fetches the snapshot of the nearest peer whose transfer has not failed, and meanwhile pulls the gaps
 * above it. The source keeps what follows the snapshot, up to its instance store limit. Instances above the watermark
 * less the staleness bound of the most advanced replica, and those queued for the executor, can exceed that limit.
 *
 * <p>A full laggard that ignores more than f peers takes no proposal from the others either. Otherwise it pulls only
 * those up to the staleness bound above its decided watermark. Unless the others are a quorum, it stops announcing
 * timestamps. The last third of its reserve is only for instances from before the request. It frees the reserve with a
 * snapshot, or by discarding what enough peers have executed.
 */
@NullMarked
package io.seatlog.core.protocol.catchup;

import org.jspecify.annotations.NullMarked;
