import { createCall, createHold, recordHold, testHistory } from './history-fixtures.js';
import { FIRST_PROBE_SEAT as SEAT } from './workload.js';

/** @import {Backup, Command} from './history.js' */

const [FREE, HELD, SOLD] = [0, 1, 2];
/** @param {Command['operation']} operation @param {number} sentMs */
const recordSuccess = (operation, sentMs) =>
  createCall({ operation, seats: [SEAT], owner: 1 }, sentMs, { status: 'OK' });
const SALE = [recordHold(1, 1000, [SEAT]), recordSuccess('purchase', 3000)];

/** @param {number} state @param {number} sentMs @param {number} asOfMs @param {number} stalenessMs */
function createSeatMap(state, sentMs, asOfMs, stalenessMs, seatCount = SEAT + 1) {
  const states = Buffer.alloc(SEAT);
  states[SEAT >> 2] = state << (2 * (SEAT & 3));
  return {
    replica: 'tokyo',
    seatCount,
    sentMs,
    endedMs: sentMs + 1,
    asOfMs,
    stalenessMs,
    states: states.toString('base64'),
  };
}

/** @type {[string, string[], Parameters<typeof createSeatMap>][]} */
const SEAT_MAP_CASES = [
  ['a current seat map', [], [SOLD, 5000, 4800, 200]],
  ['an old seat map that is marked as stale', [], [FREE, 5000, 900, 4100]],
  ['a seat map with a command after its time', [], [SOLD, 3100, 2900, 200]],
  ['a seat map that ends before the seat', [], [FREE, 5000, 4800, 200, SEAT]],
  ['an old seat map with a low staleness', ['WRONG_STALENESS'], [FREE, 5000, 900, 200]],
  ['a seat map from the future', ['WRONG_STALENESS'], [SOLD, 5000, 3_605_000, 0]],
  ['a seat map that lacks a hold', ['WRONG_SEAT_MAP'], [FREE, 2200, 2000, 200]],
  ['a seat map that lacks a purchase', ['WRONG_SEAT_MAP'], [HELD, 5000, 4800, 200]],
  ['a seat map with a sale before its submission', ['WRONG_SEAT_MAP'], [SOLD, 2200, 2000, 200]],
];
for (const [name, expectedKinds, fields] of SEAT_MAP_CASES)
  testHistory(name, expectedKinds, { calls: SALE, seatMaps: [createSeatMap(...fields)] });

const LATE_HOLD = createCall(createHold(1, [SEAT]), 1000, { status: 'OK', expiresAtMs: 11_100 });
testHistory('a seat map that lacks a hold by its timestamp in the feed', ['WRONG_SEAT_MAP'], {
  calls: [LATE_HOLD],
  seatMaps: [createSeatMap(FREE, 1300, 1101, 200)],
  feedSegments: [
    {
      subscriber: 'test',
      startMs: 0,
      lastCursorMs: 2000,
      ending: 'drained',
      streamCount: 1,
      changes: [{ ...LATE_HOLD, status: 'OK', detail: 11_100, timestampMs: 1100, replica: 'tokyo' }],
    },
  ],
});

const [HELD_ROW, SOLD_ROW] = ['HELD', 'SOLD'].map((state) => ({ [SEAT]: { state, owner: 1 } }));
/** @type {[string, string[], number, Backup['seats']][]} The name, the expected violations, the start, and the rows. */
const BACKUP_CASES = [
  ['a complete backup', [], 4000, SOLD_ROW],
  ['a backup without a concurrent purchase', [], 3100, HELD_ROW],
  ['a backup with a concurrent purchase', [], 2900, SOLD_ROW],
  ['a backup without a refunded purchase', [], 7000, {}],
  ['a backup that lacks a hold', ['WRONG_BACKUP'], 2000, {}],
  ['a backup that lacks a purchase', ['WRONG_BACKUP'], 4000, HELD_ROW],
  ['a backup that lacks a refund', ['WRONG_BACKUP'], 7000, SOLD_ROW],
  ['a backup with a later purchase', ['WRONG_BACKUP'], 2000, SOLD_ROW],
  ['a backup with a refused hold', ['WRONG_BACKUP'], 4000, { ...SOLD_ROW, 3: { state: 'HELD', owner: 2 } }],
];
for (const [name, expectedKinds, startMs, seats] of BACKUP_CASES) {
  const calls = [...SALE, recordSuccess('refund', 6000), createCall(createHold(2, [3]), 0, 'refused')];
  testHistory(name, expectedKinds, { calls, backups: [{ file: 'test.backup', startMs, endMs: startMs + 500, seats }] });
}
