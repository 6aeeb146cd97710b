import fs from 'node:fs';
import readline from 'node:readline';
import { getTimeMs } from './history.js';
import { RECORDED_SEAT_LIMIT } from './workload.js';

/** @import {Endpoint} from './client.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {Backup} from './history.js' */

const NO_REPLICA_AVAILABLE = 4;

/**
 * Runs `seatlog backup` and `export-backup`. Returns undefined if the replica refuses.
 * @param {Cluster} cluster @param {Endpoint} replica @returns {Promise<Backup | undefined>}
 */
export async function createBackup(cluster, replica) {
  const startMs = getTimeMs();
  const file = `${cluster.directory}-${replica.name}-${Math.round(startMs)}.backup`;
  const options = ['--config', cluster.configFile, '--replica', replica.name];
  const exitCode = await cluster.runCommand(['backup', file, ...options], `${file}.log`);
  /** @type {Backup} */
  const backup = { startMs, endMs: getTimeMs(), seats: {} };
  if (exitCode === NO_REPLICA_AVAILABLE) return undefined;
  if (exitCode !== 0) throw new Error(`seatlog backup exited with ${exitCode}; see ${file}.log`);
  const exportExitCode = await cluster.runCommand(['export-backup', file], `${file}.csv`);
  if (exportExitCode !== 0) throw new Error(`seatlog export-backup exited with ${exportExitCode}; see ${file}.csv`);
  for await (const row of readline.createInterface(fs.createReadStream(`${file}.csv`))) {
    const [seat, state, owner] = row.split(',');
    if (Number(seat) < RECORDED_SEAT_LIMIT) backup.seats[Number(seat)] = { state, owner: Number(owner) };
  }
  for (const path of [file, `${file}.csv`]) await fs.promises.rm(path);
  return backup;
}
