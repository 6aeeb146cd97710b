// One function per promise in docs/promises.md. Each reads only the recorded history.
import { isDeepStrictEqual } from 'node:util';
import { getMinCommitDelayMs } from './commit-delay.js';
import { checkFeed } from './feed-checker.js';
import {
  ANSWER_BOUND_MS,
  CLOCK_TOLERANCE_MS,
  FAST_CLOCK_LEAD_MS,
  createViolation,
  filterSuccessful,
  formatRequest,
  getRequestTimeMs,
  groupByKeys,
  hasResult,
  isConflict,
  mayHaveExecuted,
  mergeCalls,
  RETRY_WINDOW_MS,
} from './history.js';
import { findImpossibleReply } from './linearizability.js';
import { checkCliCalls, checkSamples, checkSlowLinkEffect } from './operations-checker.js';
import { checkRetryWindow } from './retry-window-checker.js';
import { checkBackups, checkSeatMaps } from './state-checker.js';
import { GROUP_SIZE } from './workload.js';

/** @import {Attempt, Call, History, Interval, Request, Violation} from './history.js' */
/** @typedef {Generator<Violation>} Violations */

const MIN_SENT_RATIO = 0.9;

/** @param {Request} request @param {History['intervals']} intervals @returns {Request} */
function addMaxLag(request, intervals) {
  const hasFastClock = intervals.some(
    ({ kind, startMs, endMs }) => kind === 'fast-clock' && request.startMs < endMs && startMs < request.endMs,
  );
  return hasFastClock ? { ...request, maxLagMs: FAST_CLOCK_LEAD_MS } : request;
}

/** @param {Request[]} requests @returns {Violations} */
function* checkLinearizability(requests) {
  const executedIds = new Set(
    requests.filter((request) => request.reply && !isConflict(request)).map(({ requestId }) => requestId),
  );
  // A command without a reply must have no effect if another command has executed under its ID.
  const relevant = requests.filter((request) =>
    request.reply
      ? !isConflict(request)
      : request.startMs < Infinity && request.command.operation !== 'get' && !executedIds.has(request.requestId),
  );
  for (const group of groupByKeys(relevant, ({ command }) => [Math.floor(command.seats[0] / GROUP_SIZE)]).values()) {
    const failure = findImpossibleReply(group, CLOCK_TOLERANCE_MS);
    if (!failure) continue;
    const message = `no order explains ${JSON.stringify(failure.request.reply)} for ${formatRequest(failure.request)}`;
    const kind = findImpossibleReply(group, Number.MAX_SAFE_INTEGER) ? 'NOT_LINEARIZABLE' : 'WRONG_EXPIRY';
    yield createViolation(kind, failure.request.endMs, message, failure);
  }
}

/** A seat is certainly sold from the reply to a purchase until a refund is sent. @param {Request[]} requests @returns {Violations} */
function* checkSingleSale(requests) {
  const refunds = groupByKeys(requests, ({ command }) => (command.operation === 'refund' ? [command.owner] : []));
  const getRefundMs = (/** @type {Request} */ { command }) =>
    Math.min(...(refunds.get(command.owner) ?? []).map((refund) => refund.startMs));
  for (const [seat, sales] of groupByKeys(filterSuccessful(requests, 'purchase'), ({ command }) => command.seats)) {
    sales.sort((a, b) => a.endMs - b.endMs);
    for (let index = 1; index < sales.length; index++) {
      const pair = [sales[index - 1], sales[index]];
      if (pair[1].endMs >= Math.min(...pair.map(getRefundMs))) continue;
      yield createViolation(
        'SOLD_TWICE',
        pair[1].endMs,
        `seat ${seat} is sold to ${pair.map((sale) => sale.command.owner)}`,
        pair,
      );
    }
  }
}

/** @param {Request[]} requests @returns {Violations} */
function* checkDurability(requests) {
  const refundingOwners = new Set(
    requests.filter(({ command }) => command.operation === 'refund').map(({ command }) => command.owner),
  );
  const reads = groupByKeys(requests, ({ command, reply }) =>
    command.operation === 'get' && reply ? command.seats : [],
  );
  for (const sale of filterSuccessful(requests, 'purchase').filter(
    ({ command }) => !refundingOwners.has(command.owner),
  )) {
    for (const read of sale.command.seats.flatMap((seat) => reads.get(seat) ?? [])) {
      if (read.startMs <= sale.endMs || (read.reply?.state === 'SOLD' && read.reply.owner === sale.command.owner))
        continue;
      yield createViolation(
        'LOST_PURCHASE',
        read.endMs,
        `read ${JSON.stringify(read.reply)} after ${formatRequest(sale)}`,
        [sale, read],
      );
    }
  }
}

/** @param {Request[]} requests @returns {Violations} */
function* checkRequestIds(requests) {
  const commands = requests.filter(({ command }) => command.operation !== 'get');
  for (const request of commands) {
    const differing = request.attempts.find(
      (attempt) => hasResult(attempt) && !isDeepStrictEqual(attempt.reply, request.reply),
    );
    if (differing)
      yield createViolation('RETRY_DIFFERS', differing.sentMs, `two results for ${formatRequest(request)}`, request);
    const createdMs = getRequestTimeMs(request.requestId);
    const isExpiredEarly = (/** @type {Attempt} */ { reply, endedMs }) =>
      reply?.status === 'REQUEST_EXPIRED' && Number(endedMs) + CLOCK_TOLERANCE_MS < createdMs + RETRY_WINDOW_MS;
    const expired = request.attempts.find(isExpiredEarly);
    if (expired) yield createViolation('REQUEST_EXPIRED_EARLY', expired.sentMs, formatRequest(request), request);
  }
  for (const [requestId, variants] of groupByKeys(commands, (request) => [request.requestId])) {
    const executed = variants.filter((request) => request.reply && !isConflict(request));
    if (executed.length > 1) {
      yield createViolation(
        'REQUEST_ID_REUSED',
        executed[1].endMs,
        `${executed.length} commands executed as ${requestId}`,
        variants,
      );
    }
    for (const conflict of variants.filter(isConflict)) {
      if (variants.some((other) => !isConflict(other) && other.startMs <= conflict.endMs)) continue;
      yield createViolation('FALSE_CONFLICT', conflict.endMs, `no other command can own ${requestId}`, variants);
    }
  }
}

/** @param {Request[]} requests @returns {Violations} */
function* checkRefusals(requests) {
  const refusedHolds = requests.filter(({ command, startMs }) => command.operation === 'hold' && startMs === Infinity);
  const holdsByOwner = groupByKeys(refusedHolds, ({ command }) => [command.owner]);
  for (const read of requests) {
    const [hold] = holdsByOwner.get(read.reply?.owner) ?? [];
    if (hold) yield createViolation('REFUSED_BUT_EXECUTED', read.endMs, formatRequest(hold), [hold, read]);
  }
}

/** Returns the time from submission to a result or a final refusal. @param {Call} call */
export function getAnswerDelayMs({ attempts }) {
  const expectedOutcome = attempts.some(mayHaveExecuted) ? 'executed' : 'refused';
  const answerTimes = attempts
    .filter(({ outcome }) => outcome === expectedOutcome)
    .map(({ endedMs }) => Number(endedMs));
  return Math.min(...answerTimes) - attempts[0].sentMs;
}

/** Whether a quorum was up and connected for the 5 s after the submission. @param {Call} call @param {Interval[]} intervals */
export function isBoundApplicable({ hasFailover, attempts: [{ sentMs }] }, intervals) {
  const overlapsOutage = (/** @type {Interval} */ { kind, startMs, endMs }) =>
    kind === 'no-quorum' && startMs < sentMs + ANSWER_BOUND_MS && sentMs < endMs;
  return hasFailover && !intervals.some(overlapsOutage);
}

/** @param {History} history @returns {Violations} */
function* checkAnswerBound({ calls, intervals }) {
  for (const call of calls) {
    const delayMs = getAnswerDelayMs(call);
    if (delayMs <= ANSWER_BOUND_MS || !isBoundApplicable(call, intervals)) continue;
    yield createViolation(
      'SLOW_ANSWER',
      call.attempts[0].sentMs,
      `${Math.round(delayMs)} ms for ${formatRequest(call)}`,
      call,
    );
  }
}

/**
 * Whether an attempt on another replica had time to commit and be learned before the answer, and a replica of the majority has executed the request.
 * @param {Request} request @param {Request['attempts'][number]} answered @param {string[]} minority @param {History} history
 */
function hasJoinedMajority(request, answered, minority, { feedSegments = [] }) {
  const endedMs = Number(answered.endedMs);
  return (
    request.command.operation !== 'get' &&
    request.attempts.some(
      (attempt) =>
        attempt.replica !== answered.replica &&
        mayHaveExecuted(attempt) &&
        attempt.sentMs + getMinCommitDelayMs(attempt.replica, answered.replica, minority) <= endedMs,
    ) &&
    feedSegments.some(({ changes }) =>
      changes.some(
        ({ requestId, status, replica, timestampMs }) =>
          requestId === request.requestId &&
          status === answered.reply?.status &&
          !minority.includes(replica) &&
          timestampMs < endedMs + CLOCK_TOLERANCE_MS,
      ),
    )
  );
}

/** A request first sent during the interval cannot be committed on the minority's side. @param {Request[]} requests @param {History} history @returns {Violations} */
function* checkMinority(requests, history) {
  const { intervals } = history;
  for (const { name, replicas, startMs, endMs } of intervals.filter(({ kind }) => kind === 'minority')) {
    // This replica cannot send, but executes what the majority commits, so a retry on it can join an attempt elsewhere.
    const receivingReplica = name === 'one-way-cuts' ? replicas[1] : undefined;
    for (const request of requests.filter((request) => request.startMs > startMs && !isConflict(request))) {
      const attempt = request.attempts.find(
        (attempt) =>
          hasResult(attempt) &&
          replicas.includes(attempt.replica) &&
          Number(attempt.endedMs) < endMs &&
          !(attempt.replica === receivingReplica && hasJoinedMajority(request, attempt, replicas, history)),
      );
      if (attempt)
        yield createViolation(
          'MINORITY_ACKNOWLEDGED',
          attempt.sentMs,
          `${attempt.replica}: ${formatRequest(request)}`,
          request,
        );
    }
  }
}

/** @param {Request[]} requests @param {Interval[]} intervals @returns {Violations} */
function* checkQuorumService(requests, intervals) {
  for (const { replicas, startMs, endMs } of intervals.filter(({ kind }) => kind === 'quorum')) {
    const results = requests
      .filter((request) => request.command.operation !== 'get' && request.startMs > startMs)
      .flatMap(({ attempts }) => attempts.filter((attempt) => hasResult(attempt) && Number(attempt.endedMs) < endMs));
    for (const replica of replicas.filter((replica) => !results.some((attempt) => attempt.replica === replica)))
      yield createViolation(
        'NO_PROGRESS',
        startMs,
        `${replica} acknowledged no new command while ${replicas} were up`,
        replicas,
      );
  }
}

/** Rejects a run in which the other checks pass for lack of replies. @param {Request[]} requests @param {Interval[]} intervals @returns {Violations} */
function* checkProgress(requests, intervals) {
  const sales = filterSuccessful(requests, 'purchase');
  for (const { kind, name, replicas, startMs, endMs } of intervals) {
    if (kind === 'fault' && !sales.some((sale) => startMs < sale.startMs && sale.endMs < endMs)) {
      yield createViolation('NO_PROGRESS', startMs, `no purchase succeeded during ${name}`, name);
    }
    if (kind !== 'final-reads') continue;
    for (const [seat, reads] of groupByKeys(requests, ({ command, attempts }) =>
      command.operation === 'get' && attempts[0].sentMs >= startMs ? command.seats : [],
    )) {
      const unread = replicas.filter(
        (replica) => !reads.some((read) => read.reply && read.attempts[0].replica === replica),
      );
      if (unread.length > 0)
        yield createViolation('NO_PROGRESS', startMs, `${unread} answered no final read of seat ${seat}`, reads);
    }
  }
}

/** @param {History} history @param {Attempt} attempt */
function isReaderUnreachable({ readerFaults = [] }, { replica, sentMs, endedMs = Infinity }) {
  return readerFaults.some(
    ({ reader, name, startMs, endMs = Infinity }) =>
      reader === replica && ['pause', 'cut-off'].includes(name) && startMs < endedMs && sentMs < endMs,
  );
}

/** No replica reports an unknown outcome, nor a reader that reaches one, and a client that retries refusals gets a result. @param {History} history @returns {Violations} */
function* checkRollingRestart(history) {
  const { calls, intervals } = history;
  for (const { startMs, endMs } of intervals.filter(({ kind }) => kind === 'restarts')) {
    const retried = mergeCalls(calls.filter((call) => call.retriesRefusals));
    const late = retried.filter((request) => request.endMs - request.attempts[0].sentMs > ANSWER_BOUND_MS);
    const unknown = calls.filter(({ attempts }) =>
      attempts.some((attempt) => attempt.httpStatus === 504 && !isReaderUnreachable(history, attempt)),
    );
    for (const request of [...late, ...unknown]) {
      const { sentMs } = request.attempts[0];
      if (startMs <= sentMs && sentMs < endMs)
        yield createViolation('RESTART_FAILED_REQUEST', sentMs, formatRequest(request), request);
    }
  }
}

/** Rejects a run whose background load stayed below its rate while a quorum was up. @param {History} history @returns {Violations} */
function* checkBackgroundRate({ backgroundSeconds = [], intervals }) {
  const outages = intervals.filter(({ kind }) => kind === 'no-quorum');
  let [dueCount, sentCount] = [0, 0];
  for (const second of backgroundSeconds) {
    if (outages.some(({ startMs, endMs }) => startMs < second.startMs + 1000 && second.startMs < endMs)) continue;
    dueCount += second.due;
    sentCount += second.sent;
  }
  if (sentCount < MIN_SENT_RATIO * dueCount)
    yield createViolation(
      'RATE_NOT_REACHED',
      backgroundSeconds[0].startMs,
      `${sentCount} of ${dueCount} background commands were sent`,
      undefined,
    );
}

/** @param {Call[]} calls @returns {Violations} */
function* checkHttpStatuses(calls) {
  for (const call of calls) {
    const attempt = call.attempts.find(({ outcome }) => outcome === 'unexpected');
    if (attempt)
      yield createViolation(
        'UNEXPECTED_RESPONSE',
        attempt.sentMs,
        `HTTP ${attempt.httpStatus} for ${formatRequest(call)}`,
        call,
      );
  }
}

/** @param {History} history @returns {Violation[]} */
export function checkHistory(history) {
  const requests = mergeCalls(history.calls);
  return [
    ...checkLinearizability(requests.map((request) => addMaxLag(request, history.intervals))),
    ...checkSingleSale(requests),
    ...checkDurability(requests),
    ...checkRequestIds(requests),
    ...checkRetryWindow(requests),
    ...checkRefusals(requests),
    ...checkAnswerBound(history),
    ...checkMinority(requests, history),
    ...checkQuorumService(requests, history.intervals),
    ...checkProgress(requests, history.intervals),
    ...checkHttpStatuses(history.calls),
    ...checkRollingRestart(history),
    ...checkBackgroundRate(history),
    ...checkFeed(requests, history),
    ...checkSeatMaps(requests, history),
    ...checkBackups(requests, history),
    ...checkCliCalls(history),
    ...checkSamples(history),
    ...checkSlowLinkEffect(history),
  ];
}
