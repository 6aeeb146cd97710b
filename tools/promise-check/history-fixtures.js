import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkHistory } from './checker.js';
import { createRequestId } from './client.js';
import { getRequestTimeMs } from './history.js';

/** @import {Attempt, Call, Command, History, Interval, Reply} from './history.js' */

/** @param {Command} command @param {number} sentMs @param {Reply | Attempt['outcome']} result @returns {Call} */
export function createCall(
  command,
  sentMs,
  result,
  { durationMs = 200, requestId = createRequestId(0), hasFailover = false } = {},
) {
  const fields =
    typeof result === 'string' ? { outcome: result } : { outcome: /** @type {const} */ ('executed'), reply: result };
  return {
    requestId,
    command,
    hasFailover,
    attempts: [{ replica: 'tokyo', sentMs, endedMs: sentMs + durationMs, ...fields }],
  };
}

/** @param {number} owner @returns {Command} */
export const createHold = (owner, seats = [0]) => ({ operation: 'hold', seats, owner, ttlMs: 10_000 });
/** @param {number} owner @param {number} sentMs @param {Parameters<typeof createCall>[3]} [options] */
export const recordHold = (owner, sentMs, seats = [0], options) =>
  createCall(createHold(owner, seats), sentMs, { status: 'OK', expiresAtMs: Math.max(sentMs, options?.requestId ? getRequestTimeMs(options.requestId) : 0) + 10_000 }, options);
/** @param {Command['operation']} operation @param {number} owner @param {number} sentMs */
export const recordSuccess = (operation, owner, sentMs) =>
  createCall({ operation, seats: [0], owner }, sentMs, { status: 'OK' });
/** @param {number} sentMs @param {Reply} reply */
export const recordRead = (sentMs, reply, seat = 0) =>
  createCall({ operation: 'get', seats: [seat] }, sentMs, { seat, ...reply });
/** @param {Interval['kind']} kind @param {string} name @returns {Interval} */
export const createInterval = (kind, name = kind) => ({
  kind,
  name,
  replicas: ['tokyo', 'sydney'],
  startMs: -1,
  endMs: 3000,
  loadAverage: 0,
});

/** @param {string} name @param {string[]} expectedKinds @param {Partial<History>} history */
export function testHistory(name, expectedKinds, history) {
  test(`${expectedKinds.length === 0 ? 'accepts' : 'rejects'} ${name}`, () => {
    const kinds = checkHistory({ calls: [], intervals: [], ...history }).map(({ kind }) => kind);
    assert.deepEqual(kinds, expectedKinds);
  });
}
