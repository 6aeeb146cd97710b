// Steps that several faults share.
import fs from 'node:fs/promises';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { ANSWER_BOUND_MS, getTimeMs } from './history.js';

/** @import {Endpoint} from './client.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {Backup, CliCall, Interval} from './history.js' */
/** @import {Random} from './random.js' */
/** @import {Workload} from './workload.js' */
/**
 * @typedef {object} Context
 * @property {Cluster} cluster
 * @property {Workload} workload
 * @property {Random} random
 * @property {Interval[]} intervals
 * @property {Backup[]} backups
 * @property {CliCall[]} cliCalls
 * @property {(replica?: Endpoint) => void} concentrateLoad
 *
 * @typedef {(context: Context, replicas: Endpoint[]) => Promise<void>} Fault Gets the five replicas in a random order, and ends
 *   with all processes started.
 */

/**
 * Records the time that `action` takes, also if it fails.
 * @param {Interval[]} intervals @param {Interval['kind']} kind @param {string} name @param {Endpoint[]} replicas
 * @param {() => Promise<unknown>} action
 */
export async function recordInterval(intervals, kind, name, replicas, action) {
  const startMs = getTimeMs();
  try {
    await action();
  } finally {
    const names = replicas.map((replica) => replica.name);
    intervals.push({ kind, name, replicas: names, startMs, endMs: getTimeMs(), loadAverage: os.loadavg()[0] });
  }
}

/** Flips one bit among the non-zero bytes of the first MiB of each log segment and snapshot. @param {string} directory @param {Random} random */
export async function flipBits(directory, random) {
  let flipCount = 0;
  for (const name of (await fs.readdir(directory)).filter((name) => /^(wal-segment-|snapshot-data)/.test(name))) {
    const file = await fs.open(path.join(directory, name), 'r+');
    const { buffer } = await file.read(Buffer.alloc(1 << 20), 0, 1 << 20, 0);
    const offset = buffer.findLastIndex((byte) => byte !== 0);
    if (offset >= 0) {
      const flipOffset = random.drawInteger(offset + 1);
      await file.write(Buffer.of(buffer[flipOffset] ^ (1 << random.drawInteger(8))), 0, 1, flipOffset);
      flipCount++;
    }
    await file.close();
  }
  if (flipCount === 0) throw new Error(`${directory} has no log segment or snapshot to corrupt`);
}

/** @param {string} directory */
export async function emptyDirectory(directory) {
  await fs.rm(directory, { recursive: true });
  await fs.mkdir(directory);
}

/**
 * Pauses a replica to copy its directory. Returns a function that restores the copy.
 * @param {Cluster} cluster @param {Endpoint} replica
 */
export async function copyDataDirectory(cluster, replica) {
  const directory = cluster.getDataDirectory(replica);
  cluster.signalReplicas([replica], 'SIGSTOP');
  await sleep(200);
  await fs.cp(directory, `${directory}-copy`, { recursive: true });
  cluster.signalReplicas([replica], 'SIGCONT');
  return async () => {
    await fs.rm(directory, { recursive: true });
    await fs.rename(`${directory}-copy`, directory);
  };
}

/** As `copyDataDirectory`, and then lets all replicas run for 3 s. @param {Cluster} cluster @param {Endpoint} replica */
export async function createOutdatedCopy(cluster, replica) {
  const restoreCopy = await copyDataDirectory(cluster, replica);
  await cluster.awaitReadiness();
  await sleep(3000);
  return restoreCopy;
}

/** Records that each of `replicas` has to execute new commands now. @param {Context} context @param {Endpoint[]} replicas */
export async function expectService({ intervals, workload }, replicas) {
  workload.contestRecentSales(replicas);
  await recordInterval(intervals, 'quorum', 'quorum', replicas, () => sleep(ANSWER_BOUND_MS));
}

/** @param {Context} context @param {string} expectedText */
export async function expectStatusText({ cluster, cliCalls }, expectedText) {
  cliCalls.push({ command: 'status', atMs: getTimeMs(), output: await cluster.readStatus(), expectedText });
}
