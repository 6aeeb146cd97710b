import { setTimeout as sleep } from 'node:timers/promises';
import { createBackup } from './backup.js';
import { createOutdatedCopy, emptyDirectory, expectService, flipBits, recordInterval } from './fault-steps.js';
import { ANSWER_BOUND_MS, FAST_CLOCK_LEAD_MS } from './history.js';
import { MEMBER_FAULTS } from './member-faults.js';
import { REBOOT_FAULTS } from './reboot-faults.js';
import { throttleLaggard } from './slow-laggard.js';

/** @import {Endpoint} from './client.js' */
/** @import {Context, Fault} from './fault-steps.js' */

const HOUR_MS = 3_600_000;
const DAY_MS = 24 * HOUR_MS;
const SETTLING_TIME_MS = 1500;

/**
 * Only `receiver` gets messages, so it sees the proposals for its retries, but none gets a third vote. Any result precedes its commit.
 * @param {Context} context @param {Endpoint} receiver @param {Endpoint[]} senders
 */
async function preventCommits({ cluster, intervals, workload }, receiver, senders) {
  const replicas = [receiver, ...senders];
  await recordInterval(intervals, 'no-quorum', 'no-commits', replicas, async () => {
    await Promise.all(
      senders.map((sender) =>
        cluster.setFaults([sender], { blockedSenders: replicas.filter((replica) => replica !== sender) }),
      ),
    );
    await recordInterval(intervals, 'minority', 'no-commits', replicas, async () => {
      workload.submitHedgedHolds(senders, receiver);
      await sleep(3000);
    });
    await cluster.setFaults(senders, {});
    await cluster.awaitReadiness(3);
  });
}

/** Kills all replicas. The first three then have to serve without the others. @type {Fault} */
async function killAllReplicas(context, replicas) {
  const { cluster, intervals } = context;
  await recordInterval(intervals, 'no-quorum', 'kill-all', replicas, async () => {
    await cluster.stopReplicas(replicas);
    cluster.startReplicas(replicas.slice(0, 3));
    await cluster.awaitReadiness(3);
  });
  await expectService(context, replicas.slice(0, 3));
  cluster.startReplicas(replicas.slice(3));
}

/** @param {Context} context @param {Endpoint[]} minority @param {Endpoint[]} majority @param {number} clockOffsetMs Of the first in `minority`. */
async function partitionReplicas({ cluster, intervals }, minority, majority, clockOffsetMs) {
  await Promise.all([
    cluster.setFaults(majority, { blockedSenders: minority }),
    cluster.setFaults(minority.slice(0, 1), { blockedSenders: majority, clockOffsetMs }),
    cluster.setFaults(minority.slice(1), { blockedSenders: majority }),
  ]);
  await recordInterval(intervals, 'minority', 'partition', minority, () => sleep(6000));
  await cluster.setFaults(majority, {});
  await cluster.setFaults(minority.slice(0, 1), { clockOffsetMs });
  await cluster.setFaults(minority.slice(1), {});
  await sleep(2000);
}

/** @type {Record<string, Fault>} */
export const SHORT_FAULTS = {
  async 'kill-one'({ cluster }, [a]) {
    await cluster.stopReplicas([a]);
    await sleep(2000);
    cluster.startReplicas([a]);
  },
  async 'kill-two'({ cluster, random }, [a, b]) {
    await cluster.stopReplicas([a]);
    await sleep(random.drawInteger(900));
    await cluster.stopReplicas([b]);
    await sleep(3000);
    cluster.startReplicas([a, b]);
  },
  'kill-all': killAllReplicas,
  // One replica gets the whole background load, reaches only two peers, and is killed with one of them.
  async 'recovery-storm'({ cluster, concentrateLoad }, [a, b, c, d, e]) {
    concentrateLoad(a);
    await sleep(1500);
    // Only c survives of the replicas that have received the last proposals of a.
    await cluster.setFaults([d, e], { blockedSenders: [a] });
    await sleep(300);
    concentrateLoad();
    await cluster.stopReplicas([a, b]);
    await cluster.setFaults([c, d, e], {});
    await sleep(3000);
    cluster.startReplicas([a, b]);
  },
  async 'pause-one'({ cluster }, [a]) {
    cluster.signalReplicas([a], 'SIGSTOP');
    await sleep(10_000);
    cluster.signalReplicas([a], 'SIGCONT');
  },
  async 'pause-three'({ cluster, intervals }, [a, b, c, d, e]) {
    await recordInterval(intervals, 'no-quorum', 'pause-three', [a, b, c], async () => {
      cluster.signalReplicas([a, b, c], 'SIGSTOP');
      await recordInterval(intervals, 'minority', 'pause-three', [d, e], () => sleep(4000));
      cluster.signalReplicas([a], 'SIGCONT');
    });
    await sleep(5000);
    cluster.signalReplicas([b, c], 'SIGCONT');
  },
  async 'rolling-restart'({ cluster, intervals }, replicas) {
    await recordInterval(intervals, 'restarts', 'rolling-restart', replicas, async () => {
      for (const replica of replicas) {
        await cluster.awaitReadiness();
        await cluster.stopReplicas([replica], 'SIGTERM');
        cluster.startReplicas([replica]);
      }
      await cluster.awaitReadiness();
      await sleep(SETTLING_TIME_MS);
    });
    // The next fault must not hit a request of that interval.
    await sleep(ANSWER_BOUND_MS - SETTLING_TIME_MS);
  },
  // Two backups at once: from a connected replica, and from one that hears no peer until 3 s later.
  async 'backup-during-partition'({ cluster, backups }, [a, b, ...others]) {
    await cluster.setFaults([a], { blockedSenders: [b, ...others] });
    await sleep(1500);
    const healing = sleep(3000).then(() => cluster.setFaults([a], {}));
    const [stale, current] = await Promise.all([createBackup(cluster, a), createBackup(cluster, b), healing]);
    if (!current) throw new Error(`${b.name} gave no backup while four replicas were connected`);
    // The replica that is cut off may refuse, but must not give an incomplete backup.
    backups.push(current, ...(stale ? [stale] : []));
  },
  // One directory is emptied, while another gets a bit flip in each log segment and snapshot.
  async 'empty-and-corrupt'({ cluster, random }, [a, b]) {
    await cluster.stopReplicas([a, b]);
    await emptyDirectory(cluster.getDataDirectory(a));
    await flipBits(cluster.getDataDirectory(b), random);
    cluster.startReplicas([a, b]);
  },
  async 'roll-back'({ cluster }, [a]) {
    const restoreCopy = await createOutdatedCopy(cluster, a);
    await cluster.stopReplicas([a]);
    await restoreCopy();
    cluster.startReplicas([a]);
  },
  async 'kill-all-and-lose-disks'({ cluster, intervals }, replicas) {
    const restoreCopy = await createOutdatedCopy(cluster, replicas[0]);
    await recordInterval(intervals, 'no-quorum', 'kill-all-and-lose-disks', replicas, async () => {
      await cluster.stopReplicas(replicas);
      await restoreCopy();
      await emptyDirectory(cluster.getDataDirectory(replicas[1]));
      cluster.startReplicas(replicas);
      await cluster.awaitReadiness(3);
    });
  },
  // A random third of the one-way links is cut, and drawn again every 0.1 to 0.9 s.
  async 'random-cuts'({ cluster, random, intervals }, replicas) {
    await recordInterval(intervals, 'no-quorum', 'random-cuts', replicas, async () => {
      for (let round = 0; round < 14; round++) {
        const drawSenders = (/** @type {Endpoint} */ receiver) =>
          replicas.filter((sender) => sender !== receiver && random.drawInteger(3) === 0);
        await Promise.all(
          replicas.map((replica) => cluster.setFaults([replica], { blockedSenders: drawSenders(replica) })),
        );
        await sleep(100 + random.drawInteger(800));
      }
      await cluster.setFaults(replicas, {});
    });
  },
  'partition-two': (context, [a, b, ...majority]) => partitionReplicas(context, [a, b], majority, 0),
  'partition-with-wrong-clock': (context, [a, b, ...majority]) => partitionReplicas(context, [a, b], majority, HOUR_MS),
  async 'one-way-cuts'(context, [a, b, ...others]) {
    const { cluster, intervals } = context;
    await cluster.setFaults([a], { blockedSenders: [b, ...others] });
    await cluster.setFaults(others, { blockedSenders: [b] });
    await recordInterval(intervals, 'minority', 'one-way-cuts', [a, b], () => sleep(6000));
    await cluster.setFaults([a, ...others], {});
    await cluster.awaitReadiness();
    // The loss of the quorum must exempt no earlier command from ANSWER_BOUND_MS.
    await sleep(SETTLING_TIME_MS + ANSWER_BOUND_MS);
    await preventCommits(context, b, [a, ...others]);
  },
  async 'loss-and-slow-disk'({ cluster }, [a, ...others]) {
    await cluster.setFaults(others, { lossRatio: 0.05 });
    await cluster.setFaults([a], { lossRatio: 0.05, diskDelayMs: 200 });
    await sleep(6000);
  },
  async 'wrong-clock'({ cluster }, [a]) {
    for (const clockOffsetMs of [HOUR_MS, -HOUR_MS, FAST_CLOCK_LEAD_MS]) {
      await cluster.setFaults([a], { clockOffsetMs });
      await sleep(2500);
    }
  },
  // The only fault in which a hold may last longer: by the 2.5 s of the quorum's fast clock.
  async 'wrong-clock-and-two-down'({ cluster, random, intervals }, [a, b, c]) {
    await cluster.stopReplicas([b, c]);
    const clockOffsetMs = random.drawItem([HOUR_MS, -HOUR_MS]);
    await cluster.setFaults([a], { clockOffsetMs });
    await sleep(3000);
    await recordInterval(intervals, 'fast-clock', 'wrong-clock-and-two-down', [a], async () => {
      await cluster.setFaults([a], { clockOffsetMs: FAST_CLOCK_LEAD_MS });
      await sleep(3000);
      await cluster.setFaults([a], {});
      await sleep(SETTLING_TIME_MS);
    });
    // The two replicas must start beside a clock that is off by an hour.
    await cluster.setFaults([a], { clockOffsetMs });
    cluster.startReplicas([b, c]);
  },
  async 'two-wrong-clocks'(context, [a, b, c, d, e]) {
    const { cluster } = context;
    await cluster.setFaults([a, b], { clockOffsetMs: HOUR_MS });
    await cluster.stopReplicas([c, d]);
    // With d down, c finds as many wrong clocks as correct ones.
    cluster.startReplicas([c]);
    await cluster.awaitReadiness(4);
    await cluster.stopReplicas([e]);
    await expectService(context, [a, b, c]);
    await recordInterval(context.intervals, 'no-quorum', 'two-wrong-clocks', [c, d, e], async () => {
      await cluster.stopReplicas([c]);
      // Now every peer that c finds has a wrong clock.
      cluster.startReplicas([c]);
      await cluster.awaitReadiness(3);
    });
    await expectService(context, [a, b, c]);
    await cluster.setFaults([a, b], {});
    // A limit from the wrong clocks would delay the rejoin of e by an hour.
    await emptyDirectory(cluster.getDataDirectory(e));
    cluster.startReplicas([d, e]);
  },
  // Three to five clocks step a day ahead and back, and then a day behind and back.
  async 'majority-clock-step'(context, replicas) {
    const { cluster, random } = context;
    const majority = replicas.slice(0, 3 + random.drawInteger(3));
    for (const clockOffsetMs of [DAY_MS, 0, -DAY_MS, 0]) {
      await cluster.setFaults(majority, { clockOffsetMs });
      await sleep(1000 + random.drawInteger(1000));
    }
    await expectService(context, replicas);
  },
  ...REBOOT_FAULTS,
  ...MEMBER_FAULTS,
};

/** The additional faults take minutes each, and run only by name. @type {Record<string, Fault>} */
export const FAULTS = {
  ...SHORT_FAULTS,
  async 'kill-all-for-each-quorum'(context, replicas) {
    const pairs = replicas.flatMap((first, index) => replicas.slice(index + 1).map((second) => [first, second]));
    for (const pair of pairs) {
      await killAllReplicas(context, [...replicas.filter((replica) => !pair.includes(replica)), ...pair]);
      await context.cluster.awaitReadiness();
    }
  },
  'slow-laggard': throttleLaggard,
};

/** Applies one fault, then waits until all five replicas are ready. @param {Context} context @param {string} name */
export async function applyFault(context, name) {
  const { cluster, random, intervals } = context;
  const replicas = random.shuffleItems(cluster.endpoints);
  await recordInterval(intervals, 'fault', name, replicas, async () => {
    await FAULTS[name](context, replicas);
    await cluster.awaitReadiness();
    await cluster.setFaults(replicas, {});
    await sleep(SETTLING_TIME_MS);
  });
}
