// A replica that needs a snapshot, behind a link that carries little more than the load.
import { execFile } from 'node:child_process';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { sendHttpRequest } from './client.js';
import { waitUntil } from './cluster.js';
import { expectService, expectStatusText, recordInterval } from './fault-steps.js';
import { getTimeMs } from './history.js';
import { findNumber } from './sampler.js';

/** @import {Endpoint} from './client.js' */
/** @import {Fault} from './fault-steps.js' */

/** At a lower rate, the snapshot arrives during the fault, or its commands fit into a quarter of the heap. @param {number} heapMib */
export const getMinLaggardRate = (heapMib) => Math.max(100_000, 75 * heapMib);

/** Peers keep the commands of 30 s. */
const OUTAGE_MS = 36_000;
const THROTTLING_MS = 120_000;
const MEASUREMENT_MS = 20_000;
const PEER_PORT_OFFSET = 200;
/** With much less, the transfer times out, and its source retains nothing. */
const SNAPSHOT_BYTES_PER_SECOND = 600_000;

/** Measures the TCP and UDP traffic on all links between the replicas. @param {Endpoint[]} replicas */
async function measurePeerBytesPerSecond(replicas) {
  const ports = replicas.map(({ httpPort }) => httpPort + PEER_PORT_OFFSET);
  const filter = ports.map((port) => `sport = :${port} or dport = :${port}`).join(' or ');
  const readByteCount = async () => {
    const { stdout } = await promisify(execFile)('ss', ['--tcp', '--info', '--numeric', filter]);
    let byteCount = [...stdout.matchAll(/bytes_received:(\d+)/g)].reduce((sum, match) => sum + Number(match[1]), 0);
    for (const { text } of await Promise.all(replicas.map((replica) => sendHttpRequest(replica, '/metrics'))))
      byteCount += findNumber(text, 'seatlog_peer_datagram_bytes_total') ?? 0;
    return byteCount;
  };
  const [firstByteCount, startMs] = [await readByteCount(), getTimeMs()];
  await sleep(MEASUREMENT_MS);
  return (1000 * ((await readByteCount()) - firstByteCount)) / (getTimeMs() - startMs);
}

/** @type {Fault} */
export async function throttleLaggard(context, [laggard, ...healthy]) {
  const { cluster, intervals } = context;
  await cluster.stopReplicas([laggard]);
  await sleep(OUTAGE_MS - MEASUREMENT_MS);
  // Each message now has three receivers. The laggard will be the fourth.
  const consensusBytesPerSecond = (await measurePeerBytesPerSecond(healthy)) / (healthy.length - 1);
  if (consensusBytesPerSecond <= 0)
    throw new Error(`measured ${consensusBytesPerSecond} bytes/s between the replicas`);
  const bytesPerSecond = Math.ceil(consensusBytesPerSecond + SNAPSHOT_BYTES_PER_SECOND);
  console.error(`${laggard.name} is limited to ${bytesPerSecond} bytes/s`);
  await recordInterval(intervals, 'slow-link', 'slow-laggard', [laggard], async () => {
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
  });
  await recordInterval(intervals, 'catch-up', 'slow-laggard', [laggard], async () => {
    await cluster.setFaults([laggard], {});
    await cluster.awaitReadiness();
  });
}
