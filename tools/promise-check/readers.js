// Runs read replicas beside the cluster, and gives them faults of their own while those of the voters go on.
import { once } from 'node:events';
import fs from 'node:fs';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { Worker } from 'node:worker_threads';
import { sendHttpRequest } from './client.js';
import { waitUntil } from './cluster.js';
import { emptyDirectory } from './fault-steps.js';
import { getTimeMs, MAX_READER_AGE_MS } from './history.js';
import { Random } from './random.js';

/** @import {ChildProcess} from 'node:child_process' */
/** @import {Endpoint} from './client.js' */
/** @import {Cluster} from './cluster.js' */
/** @import {ReaderFault} from './history.js' */

/** From the first voter's ports to the first reader's, as with `seatlog cluster --readers`. */
const PORT_OFFSET = 50;
const OUTAGE_MS = MAX_READER_AGE_MS + 2000;
const CALM_MS = 4000;
const RECOVERY_TIMEOUT_MS = 60_000;

class Reader {
  /** @type {ChildProcess | undefined} */
  process;

  /** @param {Cluster} cluster @param {number} index */
  constructor(cluster, index) {
    const [{ httpPort, grpcPort }] = cluster.endpoints;
    this.cluster = cluster;
    this.name = `reader-${index + 1}`;
    this.httpPort = httpPort + PORT_OFFSET + index;
    this.grpcPort = grpcPort + PORT_OFFSET + index;
    this.directory = cluster.getDataDirectory(this);
    const workerData = cluster.endpoints.map((voter) => voter.grpcPort);
    this.relays = new Worker(new URL('relays.js', import.meta.url), { workerData });
    this.relayPorts = once(this.relays, 'message');
  }

  async writeConfig() {
    const [ports] = await this.relayPorts;
    const config = fs.readFileSync(this.cluster.configFile, 'utf8');
    fs.writeFileSync(`${this.directory}.toml`, config.replace(/^grpc_port *=.*/gm, () => `grpc_port = ${ports.shift()}`));
  }

  startProcess() {
    const files = ['--config', `${this.directory}.toml`, '--data-dir', this.directory];
    const ports = ['--http-port', `${this.httpPort}`, '--grpc-port', `${this.grpcPort}`];
    this.process = this.cluster.spawnLauncher(['reader', '--name', this.name, ...files, ...ports], `${this.directory}.log`);
  }

  async killProcess() {
    this.process?.kill('SIGKILL');
    await waitUntil(`${this.name} exits`, () => (this.process?.exitCode ?? this.process?.signalCode) !== null);
  }

  /** Returns whether it has every change through `timeMs`. @param {number} timeMs */
  async isCurrent(timeMs) {
    const { text } = await sendHttpRequest(this, '/v1/owners/1/carts');
    return text.startsWith('{') && JSON.parse(text).asOfMs >= timeMs;
  }
}

/** @param {string} directory @param {Random} random */
function flipBitInEachFile(directory, random) {
  for (const entry of fs.readdirSync(directory, { recursive: true, withFileTypes: true })) {
    const file = path.join(entry.parentPath, entry.name);
    const bytes = entry.isFile() && entry.name !== 'pid' ? fs.readFileSync(file) : Buffer.of();
    if (bytes.length === 0) continue;
    bytes[random.drawInteger(bytes.length)] ^= 1 << random.drawInteger(8);
    fs.writeFileSync(file, bytes);
  }
}

/** @type {Record<string, (reader: Reader, random: Random) => Promise<void>>} */
const READER_FAULTS = {
  async kill(reader) {
    await reader.killProcess();
    reader.startProcess();
  },
  async wipe(reader) {
    await reader.killProcess();
    await emptyDirectory(reader.directory);
    reader.startProcess();
  },
  async 'flip-bits'(reader, random) {
    await reader.killProcess();
    flipBitInEachFile(reader.directory, random);
    reader.startProcess();
  },
  async pause(reader) {
    reader.process?.kill('SIGSTOP');
    await sleep(OUTAGE_MS);
    reader.process?.kill('SIGCONT');
  },
  async 'cut-off'(reader) {
    reader.relays.postMessage(true);
    await sleep(OUTAGE_MS);
    reader.relays.postMessage(false);
  },
};

/**
 * Returns once the readers are current. `stopFaults` waits for each reader to recover from its last fault.
 * @param {Cluster} cluster @param {number} readerCount @param {string} seed
 * @returns {Promise<{readers: Endpoint[], stopFaults: () => Promise<ReaderFault[]>}>}
 */
export async function startReaders(cluster, readerCount, seed) {
  const readers = Array.from({ length: readerCount }, (_, index) => new Reader(cluster, index));
  for (const reader of readers) {
    await reader.writeConfig();
    reader.startProcess();
  }
  for (const reader of readers) await waitUntil(`${reader.name} is current`, () => reader.isCurrent(1));
  const faults = /** @type {ReaderFault[]} */ ([]);
  let stopMs = Infinity;
  const tasks = readers.map(async (reader) => {
    const random = new Random(`${seed}/${reader.name}`);
    for (let names = /** @type {string[]} */ ([]); stopMs === Infinity; await sleep(CALM_MS)) {
      if (names.length === 0) names = random.shuffleItems(Object.keys(READER_FAULTS));
      /** @type {ReaderFault} */
      const fault = { reader: reader.name, name: `${names.pop()}`, startMs: getTimeMs() };
      faults.push(fault);
      await READER_FAULTS[fault.name](reader, random);
      fault.endMs = getTimeMs();
      // The voters may have no quorum meanwhile, so only the end of the run sets a deadline.
      for (; !(await reader.isCurrent(fault.endMs)); await sleep(100))
        if (getTimeMs() > stopMs + RECOVERY_TIMEOUT_MS) return;
      fault.recoveredMs = getTimeMs();
    }
  });
  const stopFaults = async () => {
    stopMs = getTimeMs();
    await Promise.all(tasks);
    return faults;
  };
  return { readers, stopFaults };
}
