// Checks request IDs at both ends of the retry window: "Outcomes" in docs/api.md.
import {
  CLOCK_TOLERANCE_MS,
  createViolation,
  formatRequest,
  getRequestTimeMs,
  hasResult,
  MAX_ID_LEAD_MS,
  mayHaveExecuted,
} from './history.js';

/** @import {Violations} from './checker.js' */
/** @import {Attempt, Request} from './history.js' */

/** @param {Attempt} attempt */
const isExpired = (attempt) => attempt.reply?.status === 'REQUEST_EXPIRED';

/** Whether the command first executed in an attempt that followed REQUEST_EXPIRED. @param {Attempt[]} attempts */
function isExecutedAfterExpiry(attempts) {
  const expiredMs = Math.min(...attempts.filter(isExpired).map(({ endedMs }) => Number(endedMs)));
  const candidates = attempts.filter((attempt) => mayHaveExecuted(attempt) && !isExpired(attempt));
  return candidates.some(hasResult) && candidates.every(({ sentMs }) => sentMs >= expiredMs);
}

/** Whether the error has the ID's time and the cluster's. @param {Attempt} attempt @param {number} requestTimeMs */
function hasBothTimes({ reply, sentMs, endedMs }, requestTimeMs) {
  const timesMs = reply?.error?.match(/\d{4}-\d\d-\d\dT[\d:.]+Z/g)?.map(Date.parse) ?? [];
  const isCurrent = (/** @type {number} */ timeMs) =>
    sentMs - CLOCK_TOLERANCE_MS <= timeMs && timeMs <= Number(endedMs) + CLOCK_TOLERANCE_MS;
  return timesMs.includes(requestTimeMs) && timesMs.some(isCurrent);
}

/** @param {Attempt} attempt @param {number} requestTimeMs */
function findFutureIdProblem(attempt, requestTimeMs) {
  const validFromMs = requestTimeMs - MAX_ID_LEAD_MS;
  if (attempt.outcome === 'executed' && Number(attempt.endedMs) + CLOCK_TOLERANCE_MS < validFromMs)
    return `${attempt.reply?.status} for an ID from the future`;
  if (attempt.outcome !== 'invalid') return undefined;
  const isValid = attempt.sentMs - CLOCK_TOLERANCE_MS > validFromMs;
  if (isValid) return `HTTP 400 "${attempt.reply?.error}" for a valid request`;
  return hasBothTimes(attempt, requestTimeMs)
    ? undefined
    : `"${attempt.reply?.error}" lacks the ID's or the current time`;
}

/** @param {Request[]} requests @returns {Violations} */
export function* checkRetryWindow(requests) {
  for (const request of requests) {
    if (isExecutedAfterExpiry(request.attempts))
      yield createViolation('EXECUTED_AFTER_EXPIRY', request.endMs, formatRequest(request), request);
    for (const attempt of request.attempts) {
      const problem = findFutureIdProblem(attempt, getRequestTimeMs(request.requestId));
      if (problem)
        yield createViolation('UNEXPECTED_RESPONSE', attempt.sentMs, `${problem}: ${formatRequest(request)}`, request);
    }
  }
}
