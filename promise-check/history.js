// The record of a run. All times are Unix milliseconds from one monotonic clock.

/**
 * @typedef {object} Command
 * @property {'hold' | 'extend' | 'release' | 'purchase' | 'refund' | 'get'} operation
 * @property {number[]} seats Ascending. A `get` has one.
 * @property {number} [owner] No two holds have the same owner.
 * @property {number} [ttlMs]
 *
 * @typedef {object} Reply The JSON body of a response.
 * @property {string} [requestId]
 * @property {string} [status]
 * @property {number} [failedSeat]
 * @property {number} [expiresAtMs]
 * @property {number} [retryAfterMs]
 * @property {number} [seat]
 * @property {string} [state]
 * @property {number} [owner]
 * @property {string} [error]
 *
 * @typedef {object} Attempt One HTTP request.
 * @property {string} replica
 * @property {number} sentMs
 * @property {number} [endedMs]
 * @property {'executed' | 'refused' | 'unsent' | 'unknown' | 'unexpected'} outcome `unsent`: no connection.
 * @property {number} [httpStatus]
 * @property {Reply} [reply]
 *
 * @typedef {object} Call The attempts from one submission to its final outcome.
 * @property {string} requestId
 * @property {Command} command
 * @property {boolean} hasFailover
 * @property {Attempt[]} attempts
 *
 * @typedef {object} Interval
 * @property {'fault' | 'no-quorum' | 'minority' | 'final-reads'} kind
 * @property {string} name
 * @property {string[]} replicas
 * @property {number} startMs
 * @property {number} endMs
 * @property {number} loadAverage
 *
 * @typedef {{calls: Call[], intervals: Interval[]}} History
 * @typedef {{kind: string, atMs: number, message: string, evidence?: unknown}} Violation
 *
 * @typedef {object} Request All calls with one request ID and one command.
 * @property {string} requestId
 * @property {Command} command
 * @property {Attempt[]} attempts
 * @property {number} startMs The first attempt that may have executed; infinite if there is none.
 * @property {number} endMs The first result; infinite if there is none.
 * @property {Reply} [reply] The first result.
 */

export const getTimeMs = () => performance.timeOrigin + performance.now();

/** @param {Attempt} attempt */
export const mayHaveExecuted = (attempt) => attempt.outcome !== 'refused' && attempt.outcome !== 'unsent';

/** @param {Attempt} attempt */
export const hasResult = (attempt) => attempt.outcome === 'executed' && attempt.reply?.status !== 'REQUEST_EXPIRED';

/**
 * @template T, K
 * @param {Iterable<T>} items
 * @param {(item: T) => K[]} getKeys
 * @returns {Map<K, T[]>}
 */
export function groupByKeys(items, getKeys) {
  const groups = new Map();
  for (const item of items) {
    for (const key of getKeys(item)) {
      if (!groups.has(key)) groups.set(key, []);
      groups.get(key).push(item);
    }
  }
  return groups;
}

/** @param {Call[]} calls @returns {Request[]} */
export function mergeCalls(calls) {
  return [...groupByKeys(calls, (call) => [call.requestId + JSON.stringify(call.command)]).values()].map((group) => {
    const attempts = group.flatMap((call) => call.attempts);
    const [first] = attempts.filter(hasResult).sort((a, b) => Number(a.endedMs) - Number(b.endedMs));
    return {
      requestId: group[0].requestId,
      command: group[0].command,
      attempts,
      startMs: Math.min(...attempts.filter(mayHaveExecuted).map((attempt) => attempt.sentMs)),
      endMs: first?.endedMs ?? Infinity,
      reply: first?.reply,
    };
  });
}
