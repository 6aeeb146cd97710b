// Compares the status of every background command with the change feed.
import { isExecuted, UNANSWERED, UNSENT } from './background-load.js';
import { ABSENT_SUBSCRIBER, DUPLICATE } from './feed.js';
import { ANSWER_BOUND_MS, createViolation } from './history.js';

/** @import {BackgroundLoad} from './background-load.js' */
/** @import {Subscription} from './feed.js' */
/** @import {BackgroundSecond, Violation} from './history.js' */

const OK = 1;
const OUTCOME_UNKNOWN = 32;

/** @param {number} replyStatus @param {number} feedStatus 0 if the feed lacks the command. */
function classifyMismatch(replyStatus, feedStatus) {
  if (feedStatus === DUPLICATE) return 'FEED_DUPLICATE';
  if (feedStatus === 0) return isExecuted(replyStatus) ? 'FEED_GAP' : undefined;
  if (replyStatus === UNANSWERED || replyStatus === OUTCOME_UNKNOWN) return undefined;
  return isExecuted(replyStatus) ? 'FEED_WRONG_CHANGE' : 'REFUSED_BUT_EXECUTED';
}

/** Returns one violation per kind, with its count. @param {BackgroundLoad} load @param {Subscription} subscription @returns {Violation[]} */
export function checkBackgroundStatuses({ startMs, ratePerSecond, statuses }, { segments, backgroundStatuses }) {
  const isCovered = (/** @type {number} */ dueMs) =>
    segments.some(
      (segment) =>
        segment.startMs < dueMs && (segment.ending === 'drained' || dueMs < segment.lastCursorMs - ANSWER_BOUND_MS),
    );
  /** @type {Map<string, {count: number, dueMs: number, index: number, replyStatus: number, feedStatus: number}>} */
  const mismatches = new Map();
  for (let index = 0; index < statuses.length; index++) {
    const replyStatus = statuses[index];
    const feedStatus = backgroundStatuses[index];
    if (replyStatus === feedStatus) continue;
    if (feedStatus === 0 && replyStatus !== OK && segments[0]?.subscriber === ABSENT_SUBSCRIBER) continue;
    const kind = classifyMismatch(replyStatus, feedStatus);
    const dueMs = startMs + (1000 * index) / ratePerSecond;
    if (!kind || (kind === 'FEED_GAP' && !isCovered(dueMs))) continue;
    const first = mismatches.get(kind) ?? { count: 0, dueMs, index, replyStatus, feedStatus };
    first.count++;
    mismatches.set(kind, first);
  }
  return [...mismatches].map(([kind, first]) =>
    createViolation(
      kind,
      first.dueMs,
      `${first.count} background commands in the feed of ${segments[0].subscriber}; the first has index ${first.index}`,
      first,
    ),
  );
}

/** @param {BackgroundLoad} load @returns {BackgroundSecond[]} */
export function summarizeBackgroundLoad({ startMs, ratePerSecond, statuses }) {
  /** @type {BackgroundSecond[]} */
  const seconds = [];
  for (let firstIndex = 0; firstIndex < statuses.length; firstIndex += ratePerSecond) {
    const due = Math.min(ratePerSecond, statuses.length - firstIndex);
    const second = { startMs: startMs + 1000 * seconds.length, due, sent: 0, executed: 0 };
    for (let index = firstIndex; index < firstIndex + due; index++) {
      if (statuses[index] !== UNSENT) second.sent++;
      if (isExecuted(statuses[index])) second.executed++;
    }
    seconds.push(second);
  }
  return seconds;
}
