// Checks what an operator sees: memory and disk use, metrics, and the output of the command line.
import { ANSWER_BOUND_MS, createViolation, groupByKeys } from './history.js';

/** @import {Violations} from './checker.js' */
/** @import {History, Resources, Sample} from './history.js' */

export const RESOURCE_FIELDS = /** @type {const} */ (['rssMib', 'retainedMib', 'diskMib']);
const DIVERGENCE_FIELDS = /** @type {const} */ (['diverged', 'differingPeers']);
const MIB = 1 << 20;
const NATIVE_MEMORY_MIB = 512;
const IDLE_DISK_MIB = 512;
/** Twice the 1.5 GB at 400,000 commands/s in docs/sizing.md. */
const DISK_BYTES_PER_RATE = 7500;
const COMMAND_BYTES = 38;
const MIN_SOURCE_RETENTION_RATIO = 0.6;

/** @param {number} heapMib @param {number} ratePerSecond @returns {Resources} */
export const getResourceLimits = (heapMib, ratePerSecond) => ({
  rssMib: heapMib + NATIVE_MEMORY_MIB,
  // Commands that have not executed yet can exceed the quarter of the heap.
  retainedMib: Math.ceil(heapMib / 4 + (COMMAND_BYTES * ratePerSecond * ANSWER_BOUND_MS) / 1000 / MIB),
  diskMib: Math.ceil(IDLE_DISK_MIB + (DISK_BYTES_PER_RATE * ratePerSecond) / MIB),
});

/** Reports the first violation per replica and field. @param {History} history @returns {Violations} */
export function* checkSamples({ samples = [], resourceLimits, intervals }) {
  if (!resourceLimits) return;
  const isCatchingUp = (/** @type {Sample} */ { replica, atMs }) =>
    intervals.some(
      ({ kind, replicas, startMs, endMs }) =>
        kind === 'catch-up' && replicas.includes(replica) && startMs <= atMs && atMs <= endMs,
    );
  for (const [replica, group] of groupByKeys(samples, (sample) => [sample.replica])) {
    for (const field of RESOURCE_FIELDS) {
      const limit = resourceLimits[field];
      // The instances that a laggard has queued for its executor have no stated limit.
      const sample = group.find(
        (sample) => Number(sample[field]) > limit && !(field === 'retainedMib' && isCatchingUp(sample)),
      );
      if (!sample) continue;
      const message = `${replica} has ${field} ${sample[field]}; expected at most ${limit}`;
      yield createViolation(field === 'diskMib' ? 'DISK_LIMIT' : 'MEMORY_LIMIT', sample.atMs, message, sample);
    }
    for (const field of DIVERGENCE_FIELDS) {
      const sample = group.find((sample) => Number(sample[field]) > 0);
      if (sample)
        yield createViolation('DIVERGENCE_REPORTED', sample.atMs, `${replica} has ${field} ${sample[field]}`, sample);
    }
    for (const field of [...RESOURCE_FIELDS, ...DIVERGENCE_FIELDS]) {
      if (!group.some((sample) => Number.isFinite(sample[field])))
        yield createViolation('NOT_MEASURED', group[0].atMs, `no sample of ${replica} has ${field}`, undefined);
    }
  }
}

/** Rejects a run in which the memory limits hold because no source kept commands for the laggard. @param {History} history @returns {Violations} */
export function* checkSlowLinkEffect({ samples = [], resourceLimits, intervals }) {
  for (const { replicas, startMs, endMs } of intervals.filter(({ kind }) => kind === 'slow-link')) {
    const expectedMib = Math.floor(MIN_SOURCE_RETENTION_RATIO * Number(resourceLimits?.retainedMib));
    const isSource = (/** @type {Sample} */ { replica, atMs, retainedMib = 0 }) =>
      !replicas.includes(replica) && startMs <= atMs && atMs <= endMs && retainedMib >= expectedMib;
    if (!samples.some(isSource))
      yield createViolation(
        'FAULT_WITHOUT_EFFECT',
        startMs,
        `no peer of ${replicas} retained ${expectedMib} MiB`,
        undefined,
      );
  }
}

/** @param {History} history @returns {Violations} */
export function* checkCliCalls({ cliCalls = [] }) {
  for (const call of cliCalls) {
    const { command, atMs, output, expectedText, exitCode, expectedExitCode } = call;
    if (exitCode !== expectedExitCode)
      yield createViolation(
        'WRONG_CLI_RESULT',
        atMs,
        `${command} exited with ${exitCode}; expected ${expectedExitCode}`,
        call,
      );
    else if (!output.includes(expectedText))
      yield createViolation('WRONG_CLI_RESULT', atMs, `the output of ${command} lacks "${expectedText}"`, call);
  }
}
