#!/usr/bin/env node
import { spawnSync } from 'node:child_process';
import fs from 'node:fs';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { checkBackgroundStatuses, summarizeBackgroundLoad } from './background-checker.js';
import { MAX_RATE_PER_SECOND, startBackgroundLoad } from './background-load.js';
import { restoreBackup } from './backup.js';
import { checkBadInput } from './bad-input.js';
import { checkCatalog } from './catalog-checker.js';
import { startCatalogWorkload } from './catalog-workload.js';
import { checkHistory } from './checker.js';
import { Client } from './client.js';
import { Cluster } from './cluster.js';
import { recordInterval } from './fault-steps.js';
import { applyFault, FAULTS, SHORT_FAULTS } from './faults.js';
import { startSubscribers } from './feed.js';
import { getTimeMs } from './history.js';
import { getResourceLimits } from './operations-checker.js';
import { Random } from './random.js';
import { checkReaders } from './reader-checker.js';
import { startReaders } from './readers.js';
import { printReport } from './report.js';
import { startSamplers } from './sampler.js';
import { startSeatMapReaders } from './seat-map.js';
import { getMinLaggardRate } from './slow-laggard.js';
import { Workload } from './workload.js';

/** @import {Backup, CliCall, History, Interval, Violation} from './history.js' */

const DEFAULT_FAULT_COUNT = 10;
const USAGE = `Usage: tools/promise-check/run.js [OPTION]...
  --seed TEXT           Fixes the selection, order and targets of the faults, and the clients' choices (default 1)
  --background-rate N   Additional commands per second, on other seats (default 0)
  --catalog             Also sells a tour through events and carts
  --readers N           Also runs read replicas, and kills, pauses, wipes, corrupts and cuts them off (default 0)
  --lookahead MODE      auto, on or off (default auto)
  --faults A,B          Only these faults, in this order: ${Object.keys(FAULTS).join(', ')}
  --faults all          All but the last two of those, in a random order (default: ${DEFAULT_FAULT_COUNT} of them)
  --heap-mib N          Each replica's maximum heap, from which the memory limits follow (default 4096)
  --launcher FILE       The bin/seatlog of another checkout or release
  --time-limit-s N      Starts no fault later than N seconds after the start, and fails if any remains
  --base-port P         The cluster's first port; P to P+204 must be outside the ephemeral range (default: any free ports)
  --history FILE        Checks the history.json of an earlier run, without a cluster`;

/** @param {string} message @returns {never} */
function exitWithUsage(message) {
  console.error(`${message}\n${USAGE}`);
  process.exit(2);
}

/** @param {string} seed @param {string} [faults] The value of --faults. */
function selectFaults(seed, faults) {
  const shuffled = new Random(seed).shuffleItems(Object.keys(SHORT_FAULTS));
  return faults === 'all' ? shuffled : (faults?.split(',') ?? shuffled.slice(0, DEFAULT_FAULT_COUNT));
}

function parseOptions() {
  try {
    const { values } = parseArgs({
      options: {
        seed: { type: 'string', default: '1' },
        'background-rate': { type: 'string', default: '0' },
        lookahead: { type: 'string', default: 'auto' },
        catalog: { type: 'boolean' },
        readers: { type: 'string', default: '0' },
        faults: { type: 'string' },
        'heap-mib': { type: 'string', default: '4096' },
        launcher: { type: 'string', default: path.join(import.meta.dirname, '../../bin/seatlog') },
        'time-limit-s': { type: 'string', default: '1500' },
        'base-port': { type: 'string' },
        history: { type: 'string' },
        help: { type: 'boolean' },
      },
    });
    const { lookahead } = values;
    const unknownFault = selectFaults(values.seed, values.faults).find((name) => !Object.hasOwn(FAULTS, name));
    if (unknownFault !== undefined) exitWithUsage(`--faults has the unknown fault "${unknownFault}"`);
    for (const [name, minimum, maximum] of /** @type {const} */ ([
      ['background-rate', 0, MAX_RATE_PER_SECOND],
      ['time-limit-s', 0, 1500],
      ['readers', 0, 10],
      ['heap-mib', 256, 32_768],
    ])) {
      if (!/^\d+$/.test(values[name]) || Number(values[name]) < minimum || Number(values[name]) > maximum)
        exitWithUsage(`--${name} is "${values[name]}"; expected an integer from ${minimum} to ${maximum}`);
    }
    if (!['auto', 'on', 'off'].includes(lookahead))
      exitWithUsage(`--lookahead is "${lookahead}"; expected auto, on or off`);
    if (!fs.existsSync(values.launcher)) exitWithUsage(`--launcher is "${values.launcher}"; expected an existing file`);
    const minRate = getMinLaggardRate(Number(values['heap-mib']));
    if (values.faults?.includes('slow-laggard') && Number(values['background-rate']) < minRate)
      exitWithUsage(
        `--background-rate is ${values['background-rate']}; slow-laggard needs ${minRate}, or a lower --heap-mib`,
      );
    return values;
  } catch (error) {
    return exitWithUsage(/** @type {Error} */ (error).message);
  }
}

/** @param {Cluster} cluster @param {ReturnType<typeof parseOptions>} options */
async function recordHistory(
  cluster,
  {
    seed,
    lookahead,
    faults,
    catalog: hasCatalog,
    readers: readerCount,
    'background-rate': backgroundRate,
    'time-limit-s': timeLimitSeconds,
    'base-port': basePort,
  },
) {
  await cluster.createReplicas(`warmup_ms = 0\nlookahead = "${lookahead}"\n`, basePort);
  if (lookahead !== 'auto') {
    await cluster.stopReplicas(cluster.endpoints, 'SIGTERM');
    cluster.startReplicas(cluster.endpoints);
    await cluster.awaitReadiness();
  }
  const violations = await checkBadInput(cluster.endpoints[0]);
  const client = new Client(cluster.endpoints);
  const [intervals, backups, cliCalls] = /** @type {[Interval[], Backup[], CliCall[]]} */ ([[], [], []]);
  const stopSamplers = startSamplers(cluster);
  const stopSubscribers = await startSubscribers(cluster.endpoints, Number(backgroundRate));
  const { readers, stopFaults: stopReaderFaults } = await startReaders(cluster, Number(readerCount), seed);
  const workload = new Workload(client, seed);
  for (const reader of readers) workload.startReaderProbes(reader, new Random(`${seed}/${reader.name}/probes`));
  const stopSeatMapReaders = startSeatMapReaders([...cluster.endpoints, ...readers], () => workload.getSeatCount());
  const { concentrateLoad, stopLoad: stopBackgroundLoad } = startBackgroundLoad(
    cluster.endpoints,
    Number(backgroundRate),
  );
  const stopCatalog = hasCatalog ? await startCatalogWorkload(cluster.endpoints, readers, seed) : async () => undefined;
  const recordAbort = (/** @type {Error} */ { message }) =>
    violations.push({ kind: 'RUN_ABORTED', atMs: getTimeMs(), message });
  try {
    await sleep(3000);
    for (const name of selectFaults(seed, faults)) {
      if (process.uptime() > Number(timeLimitSeconds)) {
        violations.push({ kind: 'FAULT_SKIPPED', atMs: getTimeMs(), message: `${name}: --time-limit-s has passed` });
        continue;
      }
      console.error(`${new Date().toISOString()} ${name}`);
      const random = new Random(`${seed}/${name}`);
      await applyFault({ cluster, workload, random, intervals, backups, cliCalls, concentrateLoad }, name);
    }
  } catch (error) {
    recordAbort(/** @type {Error} */ (error));
  }
  const readerFaults = await stopReaderFaults();
  const [background, catalog] = await Promise.all([stopBackgroundLoad(), stopCatalog(), workload.stopLoad()]);
  const seatMaps = await stopSeatMapReaders();
  let lastRequestId;
  if (!violations.some(({ kind }) => kind === 'RUN_ABORTED')) {
    await recordInterval(intervals, 'final-reads', 'final-reads', cluster.endpoints, () => workload.readAllSeats());
    lastRequestId = await workload.submitLastCommand();
  }
  const subscriptions = await stopSubscribers(lastRequestId);
  const samples = await stopSamplers();
  try {
    cluster.requireNoCrash();
  } catch (error) {
    recordAbort(/** @type {Error} */ (error));
  }
  cluster.killProcesses();
  if (backups.length > 0)
    await restoreBackup(cluster, backups[0]).then((restored) => backups.push(restored), recordAbort);
  violations.push(...subscriptions.flatMap((subscription) => checkBackgroundStatuses(background, subscription)));
  const feedSegments = subscriptions.flatMap(({ segments }) => segments);
  const backgroundSeconds = summarizeBackgroundLoad(background);
  /** @type {History} */
  const history = {
    calls: client.calls,
    intervals,
    feedSegments,
    seatMaps,
    readerFaults,
    backups,
    backgroundSeconds,
    cliCalls,
    catalog,
    samples,
    resourceLimits: getResourceLimits(cluster.heapMib, Number(backgroundRate)),
  };
  return { history, violations };
}

/** @param {History} history */
const listViolations = (history) => [
  ...checkHistory(history),
  ...checkReaders(history),
  ...(history.catalog ? checkCatalog(history.catalog) : []),
];

/**
 * A string has at most 512 MiB, which the history of all faults nearly reaches, so each property is written by itself.
 * @param {string} file @param {object} object
 */
function writeLargeObject(file, object) {
  const entries = Object.entries(object).filter(([, value]) => value !== undefined);
  fs.writeFileSync(file, '{');
  for (const [index, [key, value]] of entries.entries())
    fs.appendFileSync(file, `${index === 0 ? '' : ','}"${key}":${JSON.stringify(value)}`);
  fs.appendFileSync(file, '}');
}

/** @param {ReturnType<typeof parseOptions>} options */
async function runCheck(options) {
  const outputDirectory = fs.mkdtempSync(path.join(os.tmpdir(), 'promise-check-'));
  const commit = spawnSync('git', ['describe', '--always', '--dirty'], {
    cwd: path.dirname(options.launcher),
    encoding: 'utf8',
  }).stdout?.trim();
  console.log(`seed ${options.seed}, commit ${commit}, output directory ${outputDirectory}`);
  const cluster = new Cluster(
    path.join(outputDirectory, 'cluster'),
    path.resolve(options.launcher),
    Number(options['heap-mib']),
  );
  process.on('exit', () => {
    cluster.killProcesses();
    cluster.deleteMarkers();
  });
  for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(1));

  const { history, violations: runViolations } = await recordHistory(cluster, options);
  writeLargeObject(path.join(outputDirectory, 'history.json'), { commit, options, ...history });
  const violations = [...runViolations, ...listViolations(history)];
  fs.writeFileSync(path.join(outputDirectory, 'violations.json'), JSON.stringify(violations, null, 1));
  if (violations.length === 0) {
    for (const { file } of history.backups ?? []) fs.rmSync(file, { force: true });
    for (const replica of cluster.endpoints)
      fs.rmSync(cluster.getDataDirectory(replica), { recursive: true, maxRetries: 5 });
  }
  return { history, violations };
}

/** @param {string} file @returns {{history: History, violations: Violation[]}} */
function checkFile(file) {
  const history = JSON.parse(fs.readFileSync(file, 'utf8'));
  return { history, violations: listViolations(history) };
}

const options = parseOptions();
if (options.help) {
  console.log(USAGE);
} else {
  const { history, violations } = options.history ? checkFile(options.history) : await runCheck(options);
  printReport(history, violations);
  process.exit(violations.length === 0 ? 0 : 1);
}
