import { spawn } from 'node:child_process';
import fs from 'node:fs';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { sendHttpRequest } from './client.js';
import { callUnary, encodeBytes, encodeDouble, encodeInteger } from './grpc.js';
import { getTimeMs } from './history.js';

/** @import {ChildProcess} from 'node:child_process' */
/** @import {Endpoint} from './client.js' */
/** @typedef {{blockedSenders?: Endpoint[], lossRatio?: number, diskDelayMs?: number, clockOffsetMs?: number, bytesPerSecond?: number}} Faults */

const BUILD_TIMEOUT_MS = 900_000;

/** @param {string} description @param {() => boolean | Promise<boolean>} isSatisfied */
export async function waitUntil(description, isSatisfied, timeoutMs = 60_000) {
  const deadlineMs = getTimeMs() + timeoutMs;
  while (!(await isSatisfied())) {
    if (getTimeMs() > deadlineMs) throw new Error(`timeout of ${timeoutMs} ms while waiting until ${description}`);
    await sleep(50);
  }
}

/** Returns whether the process exists. @param {number} pid @param {NodeJS.Signals | 0} signal */
function signalProcess(pid, signal) {
  try {
    return process.kill(pid, signal);
  } catch (error) {
    if (/** @type {NodeJS.ErrnoException} */ (error).code === 'ESRCH') return false;
    throw error;
  }
}

/** A local cluster, controlled through `bin/seatlog`, signals and the fault injection service. */
export class Cluster {
  /** @type {Endpoint[]} */
  endpoints = [];
  /** @type {Map<Endpoint, number>} The replicas that are expected to run. */
  #pids = new Map();
  /** @type {ChildProcess[]} */
  #children = [];
  #markerRoot = fs.mkdtempSync('/dev/shm/promise-check-');
  /** @type {Map<Endpoint, string>} Replaces `#markerRoot` for a replica that has rebooted. */
  #rebootedMarkerRoots = new Map();

  /** @param {string} directory @param {string} launcher The path of `bin/seatlog`. @param {number} heapMib Of each process. */
  constructor(directory, launcher, heapMib) {
    this.directory = directory;
    this.launcher = launcher;
    this.heapMib = heapMib;
    this.configFile = path.join(directory, 'cluster.toml');
  }

  /**
   * @param {string} settings Top-level lines for cluster.toml, which apply from a replica's next start.
   * @param {string} [basePort] Passed to `seatlog cluster`, which validates it.
   */
  async createReplicas(settings, basePort) {
    fs.mkdirSync(this.directory);
    const logFile = `${this.directory}.log`;
    const portOptions = basePort === undefined ? [] : ['--base-port', basePort];
    const launcher = this.spawnLauncher(['cluster', '--data-dir', this.directory, ...portOptions], logFile);
    const isReady = () => {
      if (launcher.exitCode !== null)
        throw new Error(`seatlog cluster exited with ${launcher.exitCode}; see ${logFile}`);
      return fs.readFileSync(logFile, 'utf8').includes('cluster ready');
    };
    await waitUntil('the cluster is ready', isReady, BUILD_TIMEOUT_MS);
    const config = fs.readFileSync(this.configFile, 'utf8');
    fs.writeFileSync(this.configFile, settings + config.replace(/^(warmup_ms|lookahead) *=.*\n/gm, ''));
    for (const table of config.split('[[replicas]]').slice(1)) {
      const getValue = (/** @type {string} */ key) => `${table.match(`${key} *= *["']?([\\w-]+)`)?.[1]}`;
      const endpoint = { name: getValue('name'), httpPort: +getValue('http_port'), grpcPort: +getValue('grpc_port') };
      this.endpoints.push(endpoint);
      this.#pids.set(endpoint, Number(fs.readFileSync(path.join(this.getDataDirectory(endpoint), 'pid'), 'utf8')));
    }
  }

  /** @param {Endpoint} replica */
  getDataDirectory(replica) {
    return path.join(this.directory, replica.name);
  }

  /** Returns undefined for a stopped replica. @param {Endpoint} replica */
  getPid(replica) {
    return this.#pids.get(replica);
  }

  /** @param {Endpoint[]} replicas @param {NodeJS.Signals} signal */
  signalReplicas(replicas, signal) {
    this.requireNoCrash();
    for (const replica of replicas) signalProcess(Number(this.#pids.get(replica)), signal);
  }

  /** @param {Endpoint[]} replicas @param {NodeJS.Signals} signal */
  async stopReplicas(replicas, signal = 'SIGKILL') {
    const pids = replicas.map((replica) => Number(this.#pids.get(replica)));
    this.signalReplicas(replicas, signal);
    await waitUntil(`processes ${pids} exit after ${signal}`, () => !pids.some((pid) => signalProcess(pid, 0)));
    for (const replica of replicas) this.#pids.delete(replica);
    // The exit code of a replica that `seatlog cluster` started is not visible here.
    const failed = this.#children.find((child) => pids.includes(Number(child.pid)) && child.exitCode !== 0);
    if (signal === 'SIGTERM' && failed)
      throw new Error(
        `process ${failed.pid} ended with ${failed.exitCode ?? failed.signalCode} after SIGTERM; expected 0`,
      );
  }

  /** Kills each replica and gives it an empty SEATLOG_MARKER_ROOT, as a reboot does. @param {Endpoint[]} replicas */
  async powerOffReplicas(replicas) {
    await this.stopReplicas(replicas);
    for (const replica of replicas)
      this.#rebootedMarkerRoots.set(replica, fs.mkdtempSync(path.join(this.#markerRoot, `${replica.name}-`)));
  }

  /** @param {Endpoint[]} replicas @param {string[]} serverOptions */
  startReplicas(replicas, serverOptions = []) {
    for (const replica of replicas) {
      const child = this.#spawnServer(replica, serverOptions, `${this.getDataDirectory(replica)}.log`);
      this.#pids.set(replica, Number(child.pid));
    }
  }

  /**
   * Runs a `server` that is expected to refuse its start. One that opens its HTTP port is killed, and has no exit code.
   * @param {Endpoint} replica @param {string[]} serverOptions
   */
  async attemptStart(replica, serverOptions) {
    const logFile = `${this.getDataDirectory(replica)}-attempt-${this.#children.length}.log`;
    const child = this.#spawnServer(replica, serverOptions, logFile);
    await waitUntil(`${replica.name} exits or opens its HTTP port`, async () => {
      if ((await sendHttpRequest(replica, '/health/ready')).httpStatus !== 0) child.kill('SIGKILL');
      return (child.exitCode ?? child.signalCode) !== null;
    });
    return { exitCode: child.exitCode, output: fs.readFileSync(logFile, 'utf8') };
  }

  /** Returns the output of `seatlog status`. */
  async readStatus() {
    const logFile = path.join(this.directory, `status-${this.#children.length}.log`);
    await this.runCommand(['status', '--config', this.configFile], logFile);
    return fs.readFileSync(logFile, 'utf8');
  }

  /** Waits until each replica answers, in any state. @param {Endpoint[]} replicas */
  async awaitOpenPorts(replicas) {
    for (const replica of replicas) {
      await waitUntil(`${replica.name} opens its HTTP port`, async () => {
        this.requireNoCrash();
        return (await sendHttpRequest(replica, '/health/ready')).httpStatus !== 0;
      });
    }
  }

  async awaitReadiness(readyCount = this.endpoints.length) {
    await waitUntil(`${readyCount} replicas are ready`, async () => {
      this.requireNoCrash();
      const responses = await Promise.all(this.endpoints.map((replica) => sendHttpRequest(replica, '/health/ready')));
      return responses.filter((response) => response.httpStatus === 200).length >= readyCount;
    });
  }

  /** Replaces the fault state of each replica. @param {Endpoint[]} replicas @param {Faults} faults */
  async setFaults(
    replicas,
    { blockedSenders = [], lossRatio = 0, diskDelayMs = 0, clockOffsetMs = 0, bytesPerSecond = 0 },
  ) {
    const fields = blockedSenders.map((sender) => encodeBytes(1, Buffer.from(sender.name)));
    fields.push(encodeDouble(2, lossRatio), encodeInteger(3, diskDelayMs), encodeInteger(4, clockOffsetMs));
    fields.push(encodeInteger(5, bytesPerSecond));
    await Promise.all(replicas.map((replica) => callUnary(replica.grpcPort, 'FaultInjection/SetFaults', fields)));
  }

  /** Runs `bin/seatlog` and returns its exit code. @param {string[]} launcherArguments @param {string} logFile */
  async runCommand(launcherArguments, logFile) {
    const child = this.spawnLauncher(launcherArguments, logFile);
    await waitUntil(
      `seatlog ${launcherArguments[0]} exits`,
      () => (child.exitCode ?? child.signalCode) !== null,
      120_000,
    );
    return child.exitCode;
  }

  killProcesses() {
    for (const pid of this.#pids.values()) signalProcess(pid, 'SIGKILL');
    for (const child of this.#children) child.kill('SIGKILL');
    this.#pids.clear();
  }

  deleteMarkers() {
    fs.rmSync(this.#markerRoot, { recursive: true, force: true, maxRetries: 5 });
  }

  requireNoCrash() {
    for (const [replica, pid] of this.#pids) {
      if (signalProcess(pid, 0)) continue;
      this.#pids.delete(replica);
      throw new Error(`${replica.name} exited by itself; see ${this.getDataDirectory(replica)}.log`);
    }
  }

  /** @param {Endpoint} replica @param {string[]} serverOptions @param {string} logFile */
  #spawnServer(replica, serverOptions, logFile) {
    const options = ['--config', this.configFile, '--name', replica.name, '--data-dir', this.getDataDirectory(replica)];
    return this.spawnLauncher(
      ['server', ...options, ...serverOptions],
      logFile,
      this.#rebootedMarkerRoots.get(replica),
    );
  }

  /** @param {string[]} launcherArguments @param {string} logFile */
  spawnLauncher(launcherArguments, logFile, markerRoot = this.#markerRoot) {
    const env = {
      ...process.env,
      SEATLOG_MARKER_ROOT: markerRoot,
      SEATLOG_JAVA_OPTS: `${process.env.SEATLOG_JAVA_OPTS ?? ''} -Xmx${this.heapMib}m`.trim(),
    };
    const descriptor = fs.openSync(logFile, 'a');
    const child = spawn(this.launcher, launcherArguments, { env, stdio: ['ignore', descriptor, descriptor] });
    fs.closeSync(descriptor);
    this.#children.push(child);
    return child;
  }
}
