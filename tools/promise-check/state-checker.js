// Checks the two copies of the seat states that bypass the log: seat maps and backups.
import {
  CLOCK_TOLERANCE_MS,
  createViolation,
  filterSuccessful,
  formatRequest,
  groupByKeys,
  isConflict,
} from './history.js';
import { FIRST_PROBE_SEAT } from './workload.js';

/** @import {Violations} from './checker.js' */
/** @import {History, Request} from './history.js' */

/** The state after each operation, as in a seat map. On a probe's seat it only increases. @type {Record<string, number>} */
const STATE_CODES = { hold: 1, purchase: 2 };

/** @param {Request} request */
const maySucceed = (request) =>
  request.command.operation in STATE_CODES && !isConflict(request) && (request.reply?.status ?? 'OK') === 'OK';

/** @param {Request[]} requests @param {History} history @returns {Violations} */
export function* checkSeatMaps(requests, { seatMaps = [], feedSegments = [] }) {
  const timestampsMs = new Map(
    feedSegments.flatMap(({ changes }) => changes.map((change) => [change.requestId, change.timestampMs])),
  );
  const requestsBySeat = groupByKeys(requests.filter(maySucceed), ({ command }) => command.seats);
  const getTimestampMs = (/** @type {Request} */ { requestId, reply, endMs }) =>
    reply ? (timestampsMs.get(requestId) ?? endMs + CLOCK_TOLERANCE_MS) : Infinity;
  for (const { states, ...seatMap } of seatMaps) {
    const { replica, sentMs, endedMs, asOfMs, stalenessMs } = seatMap;
    const answeredMs = asOfMs + stalenessMs;
    if (!(sentMs - CLOCK_TOLERANCE_MS <= answeredMs && answeredMs <= endedMs + CLOCK_TOLERANCE_MS)) {
      const message = `${replica} reports ${stalenessMs} ms for a map that is ${Math.round(endedMs - asOfMs)} ms old`;
      yield createViolation('WRONG_STALENESS', endedMs, message, seatMap);
    }
    const bytes = Buffer.from(states, 'base64');
    for (let seat = FIRST_PROBE_SEAT; seat < seatMap.seatCount; seat++) {
      const state = (bytes[seat >> 2] >> (2 * (seat & 3))) & 3;
      const seatRequests = requestsBySeat.get(seat) ?? [];
      const missing = seatRequests.find(
        (request) => STATE_CODES[request.command.operation] > state && getTimestampMs(request) < asOfMs,
      );
      const isExplained =
        state === 0 ||
        seatRequests.some(({ command, startMs }) => STATE_CODES[command.operation] === state && startMs < endedMs);
      if (!missing && isExplained) continue;
      const message = `${replica} has state ${state} for seat ${seat} as of ${asOfMs}`;
      yield createViolation('WRONG_SEAT_MAP', endedMs, message, [seatMap, seatRequests]);
      break;
    }
  }
}

/** @param {Request[]} requests @param {History} history @returns {Violations} */
export function* checkBackups(requests, { backups = [] }) {
  const requestsByOwner = groupByKeys(requests, ({ command }) => [command.owner]);
  const probeHolds = filterSuccessful(requests, 'hold').filter(({ command }) => command.seats[0] >= FIRST_PROBE_SEAT);
  for (const { startMs, endMs, seats, isRestored } of backups) {
    const source = isRestored ? 'the restored cluster' : 'the backup';
    /** @param {number | undefined} owner @param {string} operation @param {number} seat */
    const findSubmitted = (owner, operation, seat) =>
      (requestsByOwner.get(owner) ?? []).filter(
        (request) =>
          request.command.operation === operation && request.command.seats.includes(seat) && request.startMs < endMs,
      );
    for (const request of [...filterSuccessful(requests, 'purchase'), ...probeHolds]) {
      const { operation, owner } = request.command;
      const isMissing = (/** @type {number} */ seat) =>
        findSubmitted(owner, 'refund', seat).length === 0 &&
        (seats[seat]?.owner !== owner || (operation === 'purchase' && seats[seat]?.state !== 'SOLD'));
      if (request.endMs < startMs && request.command.seats.some(isMissing))
        yield createViolation('WRONG_BACKUP', startMs, `${source} lacks ${formatRequest(request)}`, request);
    }
    for (const [seat, row] of Object.entries(seats)) {
      const isSold = row?.state === 'SOLD';
      const isRefunded = findSubmitted(row?.owner, 'refund', +seat).some(
        (refund) => refund.reply?.status === 'OK' && refund.endMs < startMs,
      );
      if (isRefunded || !findSubmitted(row?.owner, isSold ? 'purchase' : 'hold', +seat).some(maySucceed))
        yield createViolation(
          'WRONG_BACKUP',
          startMs,
          `no command explains ${JSON.stringify(row)} for seat ${seat} in ${source}`,
          requestsByOwner.get(row?.owner),
        );
    }
  }
}
