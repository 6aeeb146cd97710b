// A replica that needs a snapshot, behind a link that carries little more than the load.
import fs from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { waitUntil } from './cluster.js';
import { expectService, expectStatusText, recordInterval } from './fault-steps.js';
import { getTimeMs } from './history.js';

/** @import {Fault} from './fault-steps.js' */

/** Below this many commands/s per MiB of heap, the fault ends before its commands fill a quarter of the heap. */
export const MIN_RATE_PER_HEAP_MIB = 50;
/** Peers keep the commands of 30 s. */
const OUTAGE_MS = 36_000;
const THROTTLING_MS = 120_000;
const MEASUREMENT_MS = 3000;
/** Leaves about 700 KB/s for the snapshot at 400,000 commands/s. */
const BANDWIDTH_RATIO = 1.05;

/** Measures what a process reads, from sockets too. @param {number | undefined} pid */
async function measureBytesPerSecond(pid) {
  const readByteCount = async () => Number((await fs.readFile(`/proc/${pid}/io`, 'utf8')).match(/rchar: (\d+)/)?.[1]);
  const [firstByteCount, startMs] = [await readByteCount(), getTimeMs()];
  await sleep(MEASUREMENT_MS);
  return (1000 * ((await readByteCount()) - firstByteCount)) / (getTimeMs() - startMs);
}

/** @type {Fault} */
export async function throttleLaggard(context, [laggard, ...healthy]) {
  const { cluster, intervals, concentrateLoad } = context;
  // As later, the laggard then receives every command from a peer.
  concentrateLoad(healthy[0]);
  await sleep(1000);
  const bytesPerSecond = Math.round(BANDWIDTH_RATIO * (await measureBytesPerSecond(cluster.getPid(laggard))));
  concentrateLoad();
  console.error(`${laggard.name} will be limited to ${bytesPerSecond} bytes/s`);
  await cluster.stopReplicas([laggard]);
  await sleep(OUTAGE_MS);
  await recordInterval(intervals, 'laggard', 'slow-laggard', [laggard], async () => {
    // A restart clears faults. Its requests are therefore dropped until the limit applies.
    await cluster.setFaults(healthy, { blockedSenders: [laggard] });
    cluster.startReplicas([laggard]);
    await waitUntil(`${laggard.name} accepts a bandwidth limit`, () =>
      cluster.setFaults([laggard], { bytesPerSecond }).then(
        () => true,
        () => false,
      ),
    );
    await cluster.setFaults(healthy, {});
    for (const endMs = getTimeMs() + THROTTLING_MS; getTimeMs() < endMs;) {
      await expectService(context, healthy);
      cluster.requireNoCrash();
    }
    await expectStatusText(context, 'link is too slow to catch up');
    await cluster.setFaults([laggard], {});
    await cluster.awaitReadiness();
  });
}
