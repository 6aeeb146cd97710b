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
 * @property {'executed' | 'refused' | 'invalid' | 'unsent' | 'unknown' | 'unexpected'} outcome `unsent`: no connection.
 * @property {number} [httpStatus]
 * @property {Reply} [reply]
 *
 * @typedef {object} Call The attempts from one submission to its final outcome.
 * @property {string} requestId
 * @property {Command} command
 * @property {boolean} hasFailover
 * @property {boolean} [retriesRefusals] After a refusal, another call with the same request ID follows.
 * @property {Attempt[]} attempts
 *
 * @typedef {object} Interval
 * @property {'fault' | 'no-quorum' | 'minority' | 'quorum' | 'slow-link' | 'catch-up' | 'restarts' | 'fast-clock' | 'final-reads'} kind `minority`: the replicas
 *   must acknowledge no new command. `quorum`: each must. `fast-clock`: one of only three running replicas is FAST_CLOCK_LEAD_MS ahead.
 * @property {string} name
 * @property {string[]} replicas
 * @property {number} startMs
 * @property {number} endMs
 * @property {number} loadAverage
 *
 * @typedef {object} Change One command in the change feed.
 * @property {string} requestId
 * @property {Command} command
 * @property {string} status
 * @property {number} detail The expiry time or the failed seat of the result; otherwise 0.
 * @property {number} timestampMs
 * @property {string} replica The replica that delivered it.
 *
 * @typedef {object} FeedSegment What one subscriber received from a seat map's cursor on, from any replicas.
 * @property {string} subscriber
 * @property {number} startMs When the seat map arrived.
 * @property {number} lastCursorMs When the last new cursor arrived.
 * @property {'drained' | 'expired' | 'aborted'} ending `expired`: all replicas rejected the cursor.
 * @property {number} streamCount The streams that advanced the cursor.
 * @property {Change[]} changes Without the background load.
 *
 * @typedef {object} SeatMap
 * @property {string} replica
 * @property {number} sentMs
 * @property {number} endedMs
 * @property {number} seatCount
 * @property {number} asOfMs
 * @property {number} stalenessMs
 * @property {string} states The packed states from seat 0, in base64.
 *
 * @typedef {{reader: string, name: string, startMs: number, endMs?: number, recoveredMs?: number}} ReaderFault
 *
 * @typedef {object} Backup
 * @property {string} file
 * @property {boolean} [isRestored] The seats were read from a cluster that started from `file`.
 * @property {number} startMs
 * @property {number} endMs
 * @property {Record<number, {state: string, owner: number} | undefined>} seats Held and sold ones.
 *
 * @typedef {{startMs: number, due: number, sent: number, executed: number}} BackgroundSecond
 *
 * @typedef {object} CliCall One run of `bin/seatlog`, with its documented result.
 * @property {string} command
 * @property {number} atMs
 * @property {string} output
 * @property {string} expectedText
 * @property {number | null} [exitCode]
 * @property {number} [expectedExitCode]
 *
 * @typedef {{rssMib: number, diskMib: number, retainedMib: number}} Resources
 *
 * @typedef {object} Sample A running replica. A value is absent if the process or its metrics could not be read.
 * @property {string} replica
 * @property {number} atMs
 * @property {number} [rssMib]
 * @property {number} [diskMib]
 * @property {number} [retainedMib]
 * @property {number} [diverged]
 * @property {number} [differingPeers]
 *
 * @typedef {object} History
 * @property {Call[]} calls
 * @property {Interval[]} intervals
 * @property {FeedSegment[]} [feedSegments]
 * @property {SeatMap[]} [seatMaps]
 * @property {ReaderFault[]} [readerFaults]
 * @property {Backup[]} [backups]
 * @property {BackgroundSecond[]} [backgroundSeconds]
 * @property {CliCall[]} [cliCalls]
 * @property {import('./catalog-checker.js').CatalogHistory} [catalog]
 * @property {Sample[]} [samples]
 * @property {Resources} [resourceLimits]
 *
 * @typedef {{kind: string, atMs: number, message: string, evidence?: unknown}} Violation
 *
 * @typedef {object} Request All calls with one request ID and one command.
 * @property {string} requestId
 * @property {Command} command
 * @property {Attempt[]} attempts
 * @property {number} startMs The first attempt that may have executed; infinite if there is none.
 * @property {number} endMs The first result; infinite if there is none.
 * @property {Reply} [reply] The first result.
 * @property {number} [maxLagMs] How much a fast clock may lengthen its TTL.
 */

export const ANSWER_BOUND_MS = 5000;
export const RETRY_WINDOW_MS = 60_000;
/** How far a request ID may be ahead of the cluster's time. */
export const MAX_ID_LEAD_MS = 10_000;
/** How far a replica's timestamp may lie outside the time from a request to its response. */
export const CLOCK_TOLERANCE_MS = 500;
/** The default of `seatlog reader --max-staleness`. */
export const MAX_READER_AGE_MS = 5000;

/** A clock error within the retry window, which can lengthen holds. */
export const FAST_CLOCK_LEAD_MS = 2500;

export const getTimeMs = () => performance.timeOrigin + performance.now();

/** @param {string} kind @param {number} atMs @param {string} message @param {unknown} evidence @returns {Violation} */
export const createViolation = (kind, atMs, message, evidence) => ({ kind, atMs, message, evidence });

/** @param {Request | Call | Change} request */
export const formatRequest = ({ requestId, command }) => `${requestId} ${JSON.stringify(command)}`;

/** @param {string} requestId */
export const getRequestTimeMs = (requestId) => parseInt(requestId.replace('-', '').slice(0, 12), 16);

/** @param {Request} request */
export const isConflict = (request) => request.reply?.status === 'REQUEST_ID_CONFLICT';

/** @param {Request[]} requests @param {string} operation */
export const filterSuccessful = (requests, operation) =>
  requests.filter(({ command, reply }) => command.operation === operation && reply?.status === 'OK');

/** @param {Attempt} attempt */
export const mayHaveExecuted = (attempt) => !['refused', 'invalid', 'unsent'].includes(attempt.outcome);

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
