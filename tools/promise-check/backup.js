import fs from 'node:fs';
import readline from 'node:readline';
import { getTimeMs } from './history.js';
import { RECORDED_SEAT_LIMIT } from './workload.js';

/** @import {Endpoint} from './client.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {Backup} from './history.js' */

const NO_REPLICA_AVAILABLE = 4;
const MAX_SEATS_PER_GET = 1000;

/** @param {Cluster} cluster @param {string[]} launcherArguments @param {string} logFile */
async function requireSuccess(cluster, launcherArguments, logFile) {
  const exitCode = await cluster.runCommand(launcherArguments, logFile);
  if (exitCode !== 0) throw new Error(`seatlog ${launcherArguments[0]} exited with ${exitCode}; see ${logFile}`);
}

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
  const backup = { file, startMs, endMs: getTimeMs(), seats: {} };
  if (exitCode === NO_REPLICA_AVAILABLE) return undefined;
  if (exitCode !== 0) throw new Error(`seatlog backup exited with ${exitCode}; see ${file}.log`);
  await requireSuccess(cluster, ['export-backup', file], `${file}.csv`);
  for await (const row of readline.createInterface(fs.createReadStream(`${file}.csv`))) {
    const [seat, state, owner] = row.split(',');
    if (Number(seat) < RECORDED_SEAT_LIMIT) backup.seats[Number(seat)] = { state, owner: Number(owner) };
  }
  await fs.promises.rm(`${file}.csv`);
  return backup;
}

/**
 * Starts a one-replica cluster from `backup` on the ports of the stopped `cluster`, and reads the recorded seats from it.
 * @param {Cluster} cluster @param {Backup} backup @returns {Promise<Backup>}
 */
export async function restoreBackup(cluster, backup) {
  const directory = `${cluster.directory}-restored`;
  const [configFile, logFile] = [`${directory}/cluster.toml`, `${directory}.log`];
  const configureOptions = ['--output-dir', directory, '--base-port', `${cluster.endpoints[0].httpPort}`];
  await requireSuccess(
    cluster,
    ['configure', ...configureOptions, '--backup', backup.file, 'restored=127.0.0.1'],
    logFile,
  );
  fs.writeFileSync(
    configFile,
    `warmup_ms = 0\n${fs.readFileSync(configFile, 'utf8').replace(/^warmup_ms *=.*\n/m, '')}`,
  );
  const replicaOptions = ['--config', configFile, '--name', 'restored', '--data-dir', `${directory}/data`];
  await requireSuccess(cluster, ['init', ...replicaOptions, '--backup', backup.file], logFile);
  cluster.spawnLauncher(['server', ...replicaOptions], logFile);
  await requireSuccess(cluster, ['status', '--config', configFile, '--wait', '1m'], logFile);
  const seatCount = Math.max(0, ...Object.keys(backup.seats).map(Number)) + 100;
  const getOptions = ['--config', configFile, '--json', '--timeout', '1m'];
  for (let firstSeat = 0; firstSeat < seatCount; firstSeat += MAX_SEATS_PER_GET) {
    const seats = Array.from({ length: MAX_SEATS_PER_GET }, (_, index) => `${firstSeat + index}`);
    await requireSuccess(cluster, ['get', ...getOptions, ...seats], `${directory}.json`);
  }
  cluster.killProcesses();
  await fs.promises.rm(directory, { recursive: true, maxRetries: 5 });
  const rows = fs
    .readFileSync(`${directory}.json`, 'utf8')
    .trim()
    .split('\n')
    .map((line) => JSON.parse(line));
  const taken = rows.filter(({ state }) => state !== 'FREE').map(({ seat, state, owner }) => [seat, { state, owner }]);
  return { ...backup, isRestored: true, seats: Object.fromEntries(taken) };
}
