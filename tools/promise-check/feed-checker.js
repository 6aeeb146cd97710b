// The guarantees of the change feed in docs/feed.md.
import { isDeepStrictEqual } from 'node:util';
import { ABSENT_SUBSCRIBER } from './feed.js';
import {
  CLOCK_TOLERANCE_MS,
  createViolation,
  formatRequest,
  getRequestTimeMs,
  groupByKeys,
  isConflict,
} from './history.js';

/** @import {Violations} from './checker.js' */
/** @import {Change, FeedSegment, History, Interval, Request} from './history.js' */
/** @typedef {Map<Change, Request | undefined>} Submissions */

/** @param {string} kind @param {FeedSegment} segment @param {Change} change @param {unknown} evidence */
const createFeedViolation = (kind, { subscriber }, change, evidence) =>
  createViolation(kind, change.timestampMs, `${subscriber} from ${change.replica}: ${formatRequest(change)}`, [
    change,
    evidence,
  ]);

/** Each change was submitted, was not refused, has the result of its reply, and arrives once. @param {FeedSegment} segment @param {Submissions} submissions @returns {Violations} */
function* checkChanges(segment, submissions) {
  for (const [change, request] of submissions) {
    const { status = change.status, expiresAtMs, failedSeat } = request?.reply ?? {};
    const detail = request?.reply ? (expiresAtMs ?? failedSeat ?? 0) : change.detail;
    if (request?.startMs === Infinity) yield createFeedViolation('REFUSED_BUT_EXECUTED', segment, change, request);
    else if (!request || status !== change.status || detail !== change.detail)
      yield createFeedViolation('FEED_WRONG_CHANGE', segment, change, request);
  }
  for (const [first, second] of groupByKeys(segment.changes, ({ requestId }) => [requestId]).values()) {
    if (second) yield createFeedViolation('FEED_DUPLICATE', segment, second, first);
  }
}

/** The feed has the exact time of each execution, so a TTL may not be short by even 1 ms. @param {FeedSegment} segment @returns {Violations} */
function* checkHoldDurations(segment) {
  for (const change of segment.changes) {
    const { requestId, command, status, detail, timestampMs } = change;
    if (status !== 'OK' || !command.ttlMs) continue;
    const minExpiryMs = Math.max(Math.floor(timestampMs), getRequestTimeMs(requestId)) + command.ttlMs;
    if (detail < minExpiryMs) yield createFeedViolation('WRONG_EXPIRY', segment, change, { minExpiryMs });
  }
}

/**
 * No command uses a hold at or after its reported expiry. An early end is left to the replies, since a read with a later
 * timestamp can end a hold, and the feed has no reads.
 * @param {FeedSegment} segment @returns {Violations}
 */
function* checkHoldEnds(segment) {
  for (const changes of groupByKeys(segment.changes, ({ command }) => command.seats).values()) {
    let expiresAtMs = Infinity;
    for (const change of changes.filter(({ status }) => status === 'OK')) {
      const { operation, ttlMs } = change.command;
      if (operation !== 'hold' && change.timestampMs >= expiresAtMs)
        yield createFeedViolation('WRONG_EXPIRY', segment, change, { expiresAtMs });
      // An extend always names all seats of its hold, so they share one expiry.
      expiresAtMs = ttlMs ? change.detail : Infinity;
    }
  }
}

/** @param {FeedSegment} segment @param {Request[]} requests @returns {Violations} */
function* checkCompleteness({ subscriber, startMs, ending, changes }, requests) {
  const receivedIds = new Set(changes.map(({ requestId }) => requestId));
  // A segment that ends early has reached at least the timestamp of its latest change.
  const latestMs = changes.reduce((latest, { timestampMs }) => Math.max(latest, timestampMs), startMs);
  const endMs = ending === 'drained' ? Infinity : latestMs - CLOCK_TOLERANCE_MS;
  for (const request of requests) {
    if (request.command.operation === 'get' || isConflict(request) || receivedIds.has(request.requestId)) continue;
    if (subscriber === ABSENT_SUBSCRIBER && request.reply?.status !== 'OK') continue;
    if (startMs < request.startMs && request.endMs < endMs)
      yield createViolation('FEED_GAP', request.endMs, `${subscriber} lacks ${formatRequest(request)}`, request);
  }
}

/** Whether `change` can succeed on a seat whose previous successful command was `previous`. @param {Change} previous @param {Change} change */
function isValidTransition({ command: previous }, { command }) {
  if (command.operation === 'hold') return previous.operation !== 'purchase';
  const expectedOperations = command.operation === 'refund' ? ['purchase'] : ['hold', 'extend'];
  return previous.owner === command.owner && expectedOperations.includes(previous.operation);
}

/** Each seat's changes follow the seat rules, and none was acknowledged before an earlier one was submitted. @param {FeedSegment} segment @param {Submissions} submissions @returns {Violations} */
function* checkSeatOrder(segment, submissions) {
  for (const changes of groupByKeys(segment.changes, ({ command }) => command.seats).values()) {
    let lastSuccess, lastSubmitted;
    for (const change of changes) {
      const request = submissions.get(change);
      if (!request || request.startMs === Infinity) continue;
      if (lastSubmitted && request.endMs < lastSubmitted.startMs)
        yield createFeedViolation('FEED_ORDER', segment, change, lastSubmitted);
      else if (change.status === 'OK' && lastSuccess && !isValidTransition(lastSuccess, change))
        yield createFeedViolation('FEED_ORDER', segment, change, lastSuccess);
      if (!lastSubmitted || request.startMs > lastSubmitted.startMs) lastSubmitted = request;
      if (change.status === 'OK') lastSuccess = change;
    }
  }
}

/** All subscribers see the same command before a given one on each of its seats. @param {FeedSegment[]} segments @returns {Violations} */
function* checkAgreement(segments) {
  /** @type {Map<string, Change>} */
  const predecessors = new Map();
  for (const segment of segments) {
    for (const [seat, changes] of groupByKeys(segment.changes, ({ command }) => command.seats)) {
      for (let index = 1; index < changes.length; index++) {
        const [previous, key] = [changes[index - 1], `${seat} ${changes[index].requestId}`];
        const expected = predecessors.get(key) ?? previous;
        predecessors.set(key, expected);
        if (expected.requestId !== previous.requestId)
          yield createFeedViolation('FEED_ORDER', segment, changes[index], { seat, previous, expected });
      }
    }
  }
}

/** The failed commands after a current cursor may expire only if all replicas have restarted, and others never. @param {FeedSegment} segment @param {Interval[]} intervals @returns {Violations} */
function* checkExpiry({ subscriber, ending, lastCursorMs }, intervals) {
  const isExcused = (/** @type {Interval} */ { kind, name, startMs, endMs }) =>
    kind === 'fault' &&
    /^(kill-all|reboot-all|unwitnessed-roll-back)/.test(name) &&
    startMs - CLOCK_TOLERANCE_MS < lastCursorMs &&
    lastCursorMs < endMs;
  if (ending === 'expired' && (subscriber === ABSENT_SUBSCRIBER || !intervals.some(isExcused)))
    yield createViolation(
      'FEED_CURSOR_EXPIRED',
      lastCursorMs,
      `no replica serves the cursor of ${subscriber}`,
      undefined,
    );
}

/** @param {Request[]} requests @param {History} history @returns {Violations} */
export function* checkFeed(requests, { feedSegments = [], intervals }) {
  const requestsById = groupByKeys(requests, ({ requestId }) => [requestId]);
  const findRequest = (/** @type {Change} */ change) =>
    requestsById.get(change.requestId)?.find(({ command }) => isDeepStrictEqual(command, change.command));
  for (const segment of feedSegments) {
    const submissions = new Map(segment.changes.map((change) => [change, findRequest(change)]));
    yield* checkChanges(segment, submissions);
    yield* checkHoldDurations(segment);
    yield* checkHoldEnds(segment);
    yield* checkCompleteness(segment, requests);
    yield* checkSeatOrder(segment, submissions);
    yield* checkExpiry(segment, intervals);
  }
  yield* checkAgreement(feedSegments.filter(({ subscriber }) => subscriber !== ABSENT_SUBSCRIBER));
  yield* checkAgreement(
    feedSegments.map((segment) => ({ ...segment, changes: segment.changes.filter(({ status }) => status === 'OK') })),
  );
}
