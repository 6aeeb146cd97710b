// Searches for a sequential execution of the seat rules in docs/api.md that explains every reply.

import { RETRY_WINDOW_MS, getRequestTimeMs } from './history.js';

/** @import {Request} from './history.js' */
/**
 * A free seat is absent. The expiry is a range only after a command whose reply is unknown.
 * @typedef {{owner: number, isSold: boolean, minExpiryMs: number, maxExpiryMs: number}} Seat
 * @typedef {Record<number, Seat | undefined>} Seats
 */

/** @type {Record<string, string>} */
const FAILURE_STATUSES = {
  hold: 'SEAT_UNAVAILABLE',
  extend: 'NOT_HELD',
  release: 'NOT_HELD',
  purchase: 'NOT_HELD',
  refund: 'NOT_PURCHASED',
};

/**
 * Returns the seats after `request`, or undefined if its reply is impossible. A request without a reply is taken to
 * succeed. A hold expires only when a reply requires that, and then stays expired.
 * @param {Seats} before @param {Request} request @param {number} toleranceMs
 * @returns {Seats | undefined}
 */
function applyRequest(before, { requestId, command, reply, startMs, endMs, maxLagMs = 0 }, toleranceMs) {
  const { operation, seats, owner = 0, ttlMs = 0 } = command;
  const [minTimeMs, maxTimeMs] = [startMs - toleranceMs, endMs + toleranceMs];
  const after = { ...before };
  const observeFree = (/** @type {number} */ index) => {
    const seat = before[index];
    after[index] = undefined;
    return !seat || (!seat.isSold && seat.minExpiryMs <= maxTimeMs);
  };
  const mayBeHeld = (/** @type {Seat | undefined} */ seat) => !!seat && !seat.isSold && seat.maxExpiryMs > minTimeMs;
  const isPurchased = (/** @type {number} */ index) => before[index]?.owner === owner && !!before[index]?.isSold;
  const observeSuccess = (/** @type {number} */ index) => {
    if (operation === 'hold') return observeFree(index);
    return operation === 'refund' ? isPurchased(index) : before[index]?.owner === owner && mayBeHeld(before[index]);
  };
  const observeFailure = (/** @type {number} */ index) => {
    const seat = before[index];
    if (operation === 'hold') return seat?.isSold || mayBeHeld(seat);
    return operation === 'refund' ? !isPurchased(index) : seat?.owner !== owner || seat.isSold || observeFree(index);
  };

  if (operation === 'get') {
    const seat = before[seats[0]];
    if (reply?.seat !== seats[0]) return undefined;
    if (reply.state === 'FREE') return reply.owner === undefined && observeFree(seats[0]) ? after : undefined;
    if (!seat || seat.owner !== reply.owner) return undefined;
    if (reply.state === 'SOLD') return seat.isSold ? after : undefined;
    const expiryMs = Number(reply.expiresAtMs);
    after[seats[0]] = { ...seat, minExpiryMs: expiryMs, maxExpiryMs: expiryMs };
    const isValid = reply.state === 'HELD' && seat.minExpiryMs <= expiryMs && expiryMs <= seat.maxExpiryMs;
    return isValid && mayBeHeld(after[seats[0]]) ? after : undefined;
  }
  if (operation === 'purchase' && seats.every(isPurchased))
    return reply?.status === 'ALREADY_PURCHASED' ? after : undefined;
  if (reply && reply.status !== 'OK') {
    const failedIndex = seats.indexOf(Number(reply.failedSeat));
    if (reply.status !== FAILURE_STATUSES[operation] || failedIndex < 0) return undefined;
    return seats.slice(0, failedIndex).every(observeSuccess) && observeFailure(seats[failedIndex]) ? after : undefined;
  }
  if (!seats.every(observeSuccess)) return undefined;
  for (const index of seats) {
    if (operation === 'release' || operation === 'refund') {
      after[index] = undefined;
    } else if (operation === 'purchase') {
      after[index] = { owner, isSold: true, minExpiryMs: 0, maxExpiryMs: 0 };
    } else {
      const isTimeIgnored = toleranceMs === Number.MAX_SAFE_INTEGER;
      const requestedExpiryMs = isTimeIgnored ? 0 : getRequestTimeMs(requestId) + ttlMs;
      // An extend always names all seats of its hold, so they share one expiry.
      const minExpiryMs = Math.max(minTimeMs + ttlMs, requestedExpiryMs, after[index]?.minExpiryMs ?? 0);
      // Even without a reply, a command executes only while its ID is in the retry window.
      const maxStartMs = Math.min(maxTimeMs, getRequestTimeMs(requestId) + RETRY_WINDOW_MS + toleranceMs) + maxLagMs;
      const maxExpiryMs = Math.max(maxStartMs + ttlMs, requestedExpiryMs, after[index]?.maxExpiryMs ?? 0);
      const expiryMs = reply && Number(reply.expiresAtMs);
      if (expiryMs !== undefined && !(minExpiryMs <= expiryMs && expiryMs <= maxExpiryMs)) return undefined;
      after[index] = {
        owner,
        isSold: false,
        minExpiryMs: expiryMs ?? minExpiryMs,
        maxExpiryMs: expiryMs ?? maxExpiryMs,
      };
    }
  }
  return after;
}

/**
 * An order that the pruned search finds is valid, so only its failure needs the exhaustive search.
 * @param {Request[]} requests Those that may have executed, on seats that start free.
 * @param {number} toleranceMs How far a command's timestamp may lie outside the time from its submission to its reply.
 * @returns {{request: Request, concurrent: Request[], possibleStates: Seats[]} | undefined} The first impossible reply.
 */
export function findImpossibleReply(requests, toleranceMs) {
  return searchOrders(requests, toleranceMs, true) && searchOrders(requests, toleranceMs, false);
}

/**
 * Keeps every possible state with the open requests that it has applied. At each reply, it applies open requests in
 * every order until the answered one is among them.
 * @param {Request[]} requests @param {number} toleranceMs
 * @param {boolean} isPruned Applies a read or a failed command as soon as it fits without changing a seat.
 */
function searchOrders(requests, toleranceMs, isPruned) {
  const events = requests
    .flatMap((request, index) => [
      { index, isReply: false, timeMs: request.startMs },
      { index, isReply: true, timeMs: request.endMs },
    ])
    .filter((event) => event.timeMs < Infinity)
    .sort((a, b) => a.timeMs - b.timeMs || Number(a.isReply) - Number(b.isReply));
  /** @type {Set<number>} */
  const open = new Set();
  /** @type {{seats: Seats, applied: number[]}[]} */
  let states = [{ seats: {}, applied: [] }];
  for (const { index, isReply } of events) {
    open.add(index);
    if (!isReply) continue;
    const [stack, visited, nextStates] = [[...states], new Set(), /** @type {typeof states} */ ([])];
    for (let state = stack.pop(); state; state = stack.pop()) {
      const key = JSON.stringify(state);
      if (visited.has(key)) continue;
      visited.add(key);
      if (state.applied.includes(index)) {
        nextStates.push({ seats: state.seats, applied: state.applied.filter((other) => other !== index) });
        continue;
      }
      const successors = [];
      for (const candidate of open) {
        const { reply } = requests[candidate];
        const seats = !state.applied.includes(candidate) && applyRequest(state.seats, requests[candidate], toleranceMs);
        if (!seats) continue;
        const isForced =
          isPruned && reply && reply.status !== 'OK' && JSON.stringify(seats) === JSON.stringify(state.seats);
        if (isForced) successors.length = 0;
        successors.push({ seats, applied: [...state.applied, candidate].sort((a, b) => a - b) });
        if (isForced) break;
      }
      stack.push(...successors);
    }
    open.delete(index);
    if (nextStates.length === 0) {
      const concurrent = [...open].map((other) => requests[other]);
      return { request: requests[index], concurrent, possibleStates: states.map((state) => state.seats) };
    }
    states = nextStates;
  }
  return undefined;
}
