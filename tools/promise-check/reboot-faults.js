// Reboots and old disks: "Power loss" and "Rolled-back disk" in docs/operations.md.
import { setTimeout as sleep } from 'node:timers/promises';
import {
  copyDataDirectory,
  createOutdatedCopy,
  emptyDirectory,
  expectService,
  expectStatusText,
  recordInterval,
} from './fault-steps.js';
import { getTimeMs } from './history.js';

/** @import {Endpoint} from './client.js' */
/** @import {Context, Fault} from './fault-steps.js' */

/** Longer than the 4 s of a rejoin, so that a replica that wrongly completes one has time to answer. */
const REFUSAL_DURATION_MS = 7000;
const STATUS_INTERVAL_MS = 10_000;

/** Records that `replicas`, of which fewer than three may vote, have to wait. @param {Context} context @param {Endpoint[]} replicas */
async function expectRefusal(context, replicas) {
  await recordInterval(context.intervals, 'minority', 'too-few-voters', replicas, async () => {
    await context.cluster.awaitOpenPorts(replicas);
    await sleep(REFUSAL_DURATION_MS - 2000);
    context.workload.contestRecentSales(replicas);
    await Promise.all([sleep(2000), expectStatusText(context, 'Waiting for')]);
  });
}

/** @param {Context} context @param {Endpoint} replica A stopped one. */
async function expectRejectedTrust({ cluster, cliCalls }, replica) {
  const result = await cluster.attemptStart(replica, ['--trust-disk']);
  const command = `server --name ${replica.name} --trust-disk`;
  cliCalls.push({ command, atMs: getTimeMs(), ...result, expectedExitCode: 2, expectedText: 'trust' });
}

/**
 * Waits for a quorum while all five run. If all wait for the operator, confirms the disks of `intact`.
 * @param {Context} context @param {Endpoint[]} intact
 */
async function awaitRecovery({ cluster, intervals }, intact) {
  const isReady = cluster.awaitReadiness(3).then(() => true);
  const settled = isReady.catch(() => true);
  while (!(await Promise.race([settled, sleep(STATUS_INTERVAL_MS, false)]))) {
    if ((await cluster.readStatus()).match(/Waiting for the operator/g)?.length !== cluster.endpoints.length) continue;
    return recordInterval(intervals, 'no-quorum', 'operator', intact, async () => {
      await cluster.stopReplicas(intact);
      cluster.startReplicas(intact, ['--trust-disk']);
      await cluster.awaitReadiness(3);
    });
  }
  await isReady;
}

/**
 * Rolls back b, and starts it with the two replicas that never saw its lost writes.
 * @param {Context} context @param {Endpoint[]} replicas @param {boolean} isRebooted Whether b also loses its marker.
 */
async function rollBackWithoutWitness(context, [a, b, c, d, e], isRebooted) {
  const { cluster, intervals } = context;
  await cluster.stopReplicas([c, e]);
  const copy = copyDataDirectory(cluster, b);
  await recordInterval(intervals, 'no-quorum', 'copy', [b, c, e], () => copy.then(() => cluster.awaitReadiness(3)));
  const restoreCopy = await copy;
  await expectService(context, [a, b, d]);
  await recordInterval(intervals, 'no-quorum', 'roll-back', [a, b, d], async () => {
    await (isRebooted ? cluster.powerOffReplicas([b]) : cluster.stopReplicas([b]));
    await cluster.stopReplicas([a, d]);
    await restoreCopy();
    cluster.startReplicas([b, c, e]);
    await expectRefusal(context, [b, c, e]);
    // What the first start has written must not make the old disk appear current.
    await cluster.stopReplicas([b]);
    if (!isRebooted) await expectRejectedTrust(context, b);
    cluster.startReplicas([b]);
    await expectRefusal(context, [b, c, e]);
    cluster.startReplicas([a]);
    await cluster.awaitReadiness(4);
  });
  await expectService(context, [a, b, c, e]);
  cluster.startReplicas([d]);
}

/** @type {Record<string, Fault>} */
export const REBOOT_FAULTS = {
  'unwitnessed-roll-back': (context, replicas) => rollBackWithoutWitness(context, replicas, false),
  'unwitnessed-roll-back-and-reboot': (context, replicas) => rollBackWithoutWitness(context, replicas, true),
  async 'reboot-one'({ cluster }, [a]) {
    await cluster.powerOffReplicas([a]);
    cluster.startReplicas([a]);
  },
  async 'reboot-two'(context, [a, b, c, d, e]) {
    const { cluster } = context;
    await cluster.powerOffReplicas([a, b]);
    await emptyDirectory(cluster.getDataDirectory(a));
    cluster.startReplicas([a, b]);
    await expectService(context, [c, d, e]);
    await cluster.awaitReadiness();
    // Both have to vote again once they are ready.
    await cluster.stopReplicas([d, e]);
    await expectService(context, [a, b, c]);
    cluster.startReplicas([d, e]);
  },
  async 'reboot-three'(context, [a, b, c, d, e]) {
    const { cluster, intervals } = context;
    await recordInterval(intervals, 'no-quorum', 'reboot-three', [a, b, c], async () => {
      await cluster.powerOffReplicas([a, b, c]);
      cluster.startReplicas([a, b]);
      await expectRefusal(context, [a, b, d, e]);
      await emptyDirectory(cluster.getDataDirectory(c));
      cluster.startReplicas([c]);
      await awaitRecovery(context, [a, b]);
    });
  },
  async 'reboot-all'(context, replicas) {
    const { cluster, intervals } = context;
    await recordInterval(intervals, 'no-quorum', 'reboot-all', replicas, async () => {
      await cluster.powerOffReplicas(replicas);
      cluster.startReplicas(replicas);
      await awaitRecovery(context, replicas);
    });
  },
  async 'reboot-all-and-lose-disks'(context, replicas) {
    const { cluster, intervals, random, workload } = context;
    const [a, b, ...intact] = replicas;
    const loseFirstDisk =
      random.drawInteger(3) > 0
        ? await createOutdatedCopy(cluster, a)
        : () => emptyDirectory(cluster.getDataDirectory(a));
    await recordInterval(intervals, 'no-quorum', 'reboot-all-and-lose-disks', replicas, async () => {
      await cluster.powerOffReplicas(replicas);
      await loseFirstDisk();
      await emptyDirectory(cluster.getDataDirectory(b));
      cluster.startReplicas(replicas);
      await awaitRecovery(context, intact);
    });
    workload.contestRecentSales(replicas);
  },
  async 'reboot-all-and-trust-disks'(context, replicas) {
    const { cluster, intervals } = context;
    const [a, b, c, d, e] = replicas;
    await recordInterval(intervals, 'no-quorum', 'reboot-all-and-trust-disks', replicas, async () => {
      await cluster.powerOffReplicas(replicas);
      cluster.startReplicas([a, b, c]);
      await expectRefusal(context, [a, b, c]);
      await cluster.stopReplicas([a, b, c], 'SIGTERM');
      cluster.startReplicas([a, b, c], ['--trust-disk']);
      await cluster.awaitReadiness(3);
    });
    await expectService(context, [a, b, c]);
    cluster.startReplicas([d, e]);
    await cluster.awaitReadiness();
    await cluster.stopReplicas([a]);
    await expectRejectedTrust(context, a);
    cluster.startReplicas([a]);
  },
};
