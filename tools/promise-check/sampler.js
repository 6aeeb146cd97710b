// Reads each replica's memory and disk use from the operating system, and its metrics over HTTP.
import fs from 'node:fs/promises';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { sendHttpRequest } from './client.js';
import { getTimeMs } from './history.js';

/** @import {Endpoint} from './client.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {Sample} from './history.js' */

const SAMPLE_INTERVAL_MS = 500;
const MIB = 1 << 20;

/** Processes and files disappear at any time. @param {NodeJS.ErrnoException} error */
function ignoreMissing(error) {
  if (error.code !== 'ENOENT' && error.code !== 'ESRCH') throw error;
  return undefined;
}

/** @param {string | undefined} text @param {string} name The start of a line. */
export function findNumber(text, name, divisor = 1) {
  const match = text?.match(new RegExp(`^${name}\\s+(\\S+)`, 'm'));
  return match ? Math.ceil(Number(match[1]) / divisor) : undefined;
}

/** Omits the `damaged-*` files, which only the operator deletes. @param {string} directory */
async function measureDiskMib(directory) {
  const names = (await fs.readdir(directory).catch(ignoreMissing)) ?? [];
  let byteCount = 0;
  for (const name of names.filter((name) => !name.startsWith('damaged-')))
    byteCount += (await fs.stat(path.join(directory, name)).catch(ignoreMissing))?.size ?? 0;
  return Math.ceil(byteCount / MIB);
}

/** @param {Cluster} cluster @param {Endpoint} replica @returns {Promise<Sample>} */
async function readSample(cluster, replica) {
  const atMs = getTimeMs();
  const processStatus = await fs.readFile(`/proc/${cluster.getPid(replica)}/status`, 'utf8').catch(ignoreMissing);
  const { text: metrics } = await sendHttpRequest(replica, '/metrics');
  return {
    replica: replica.name,
    atMs,
    rssMib: findNumber(processStatus, 'VmRSS:', 1024),
    diskMib: await measureDiskMib(cluster.getDataDirectory(replica)),
    retainedMib: findNumber(metrics, 'seatlog_retained_bytes', MIB),
    diverged: findNumber(metrics, 'seatlog_diverged'),
    differingPeers: findNumber(metrics, 'seatlog_differing_peers'),
  };
}

/** Returns a function that stops and returns the samples. @param {Cluster} cluster */
export function startSamplers(cluster) {
  /** @type {Sample[]} */
  const samples = [];
  let isRunning = true;
  const samplers = cluster.endpoints.map(async (replica) => {
    while (isRunning) {
      if (cluster.getPid(replica) !== undefined) samples.push(await readSample(cluster, replica));
      await sleep(SAMPLE_INTERVAL_MS);
    }
  });
  return async () => {
    isRunning = false;
    await Promise.all(samplers);
    return samples;
  };
}
