import { getAnswerDelayMs, isBoundApplicable } from './checker.js';
import { groupByKeys } from './history.js';
import { RESOURCE_FIELDS } from './operations-checker.js';

/** @import {BackgroundSecond, History, Violation} from './history.js' */

/** @param {BackgroundSecond[]} seconds @param {'due' | 'sent' | 'executed'} field */
const sumField = (seconds, field) => seconds.reduce((sum, second) => sum + second[field], 0);

/** @param {History} history @param {Violation[]} violations */
export function printReport(
  {
    calls,
    intervals,
    feedSegments = [],
    seatMaps = [],
    readerFaults = [],
    catalog,
    backups = [],
    backgroundSeconds = [],
    samples = [],
    resourceLimits,
  },
  violations,
) {
  const faults = intervals.filter(({ kind }) => kind === 'fault');
  const findFault = (/** @type {number} */ timeMs) => faults.findLast(({ startMs }) => startMs <= timeMs);
  const callsByFault = groupByKeys(calls, ({ attempts }) => [findFault(attempts[0].sentMs)]);
  console.table(
    faults.map((fault) => {
      const faultCalls = (callsByFault.get(fault) ?? []).filter(({ attempts }) => attempts[0].sentMs < fault.endMs);
      const delays = faultCalls.filter((call) => isBoundApplicable(call, intervals)).map(getAnswerDelayMs);
      const countAttempts = (/** @type {string} */ expected) =>
        faultCalls.flatMap(({ attempts }) => attempts).filter(({ outcome }) => outcome === expected).length;
      const seconds = backgroundSeconds.filter(({ startMs }) => fault.startMs <= startMs && startMs < fault.endMs);
      return {
        fault: fault.name,
        seconds: Math.round((fault.endMs - fault.startMs) / 1000),
        executed: countAttempts('executed'),
        refused: countAttempts('refused'),
        unknown: countAttempts('unknown'),
        slowestAnswerMs: Math.round(delays.reduce((a, b) => Math.max(a, b), 0)),
        backgroundPerSecond: Math.round(sumField(seconds, 'executed') / Math.max(1, seconds.length)),
        loadAverage: Math.round(fault.loadAverage),
      };
    }),
  );
  const replies = groupByKeys(
    calls.flatMap(({ attempts }) => attempts),
    ({ reply }) => [reply?.status ?? reply?.state ?? 'no result'],
  );
  console.log(
    `${calls.length} calls; responses: ${[...replies].map(([status, attempts]) => `${status} ${attempts.length}`).join(', ')}`,
  );
  const [due, sent, executed] = /** @type {const} */ (['due', 'sent', 'executed']).map((field) =>
    sumField(backgroundSeconds, field),
  );
  console.log(`background load: ${due} commands due, ${sent} sent, ${executed} executed`);
  for (const { subscriber, changes, streamCount, ending, lastCursorMs } of feedSegments) {
    const cause = ending === 'expired' ? ` during ${findFault(lastCursorMs)?.name}` : '';
    console.log(
      `feed ${subscriber}: ${changes.length} recorded commands from ${streamCount} streams, ${ending}${cause}`,
    );
  }
  for (const field of RESOURCE_FIELDS) {
    const peaks = [...groupByKeys(samples, ({ replica }) => [replica])].map(
      ([replica, group]) => `${replica} ${Math.max(...group.map((sample) => sample[field] ?? 0))}`,
    );
    if (resourceLimits) console.log(`peak ${field}, limit ${resourceLimits[field]}: ${peaks.join(', ')}`);
  }
  for (const { startMs } of intervals.filter(({ name }) => name === 'operator'))
    console.log(`all replicas waited for the operator during ${findFault(startMs)?.name}`);
  for (const [name, group] of groupByKeys(readerFaults, (fault) => [fault.name])) {
    const slowestMs = Math.max(...group.map(({ startMs, recoveredMs = Infinity }) => recoveredMs - startMs));
    console.log(`reader fault ${name}: ${group.length} times, current again at most ${Math.round(slowestMs)} ms after its start`);
  }
  if (catalog?.sectionMaps?.length) console.log(`${catalog.sectionMaps.length} section maps from readers`);
  console.log(`${seatMaps.length} seat maps, ${backups.length} backups or restored copies`);
  for (const [key, group] of groupByKeys(violations, ({ kind, atMs }) => [
    `${kind} during ${findFault(atMs)?.name ?? 'start-up'}`,
  ])) {
    console.log(
      `${key}: ${group.length}; load average ${findFault(group[0].atMs)?.loadAverage.toFixed(0) ?? 'not recorded'}`,
    );
    for (const { atMs, message } of group.slice(0, 3)) console.log(`  ${new Date(atMs).toISOString()} ${message}`);
  }
  console.log(violations.length === 0 ? 'PASSED' : `FAILED: ${violations.length} violations`);
}
