import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkHistory } from './checker.js';
import { createRequestId } from './client.js';
import {
  createCall,
  createHold,
  createInterval,
  recordHold,
  recordRead,
  recordSuccess,
  testHistory,
} from './history-fixtures.js';

/** @import {Call, Interval} from './history.js' */

const FREE = { state: 'FREE' };
const HELD = { state: 'HELD', owner: 1, expiresAtMs: 10_000 };
const UNAVAILABLE = { status: 'SEAT_UNAVAILABLE', failedSeat: 0 };
const CONFLICT = { status: 'REQUEST_ID_CONFLICT' };
const SHARED_ID = { requestId: createRequestId(0) };
const SALE = [recordHold(1, 0), recordSuccess('purchase', 1, 300)];
const SLOW_HOLD = recordHold(1, 0, [0], { durationMs: 5001, hasFailover: true });

/** @type {[string, string[], Call[], Interval[]?][]} The name, the expected violations, and the history. */
const CASES = [
  [
    'a sale, a refund and a second sale',
    [],
    [...SALE, recordSuccess('refund', 1, 600), recordHold(2, 900), recordSuccess('purchase', 2, 1200)],
  ],
  ['concurrent commands in reverse order', [], [createCall(createHold(2), 0, UNAVAILABLE), recordHold(1, 100)]],
  ['a hold after the expiry', [], [recordHold(1, 0), recordHold(2, 10_000)]],
  [
    'an unknown hold that executes late',
    [],
    [createCall(createHold(1), 0, 'unknown'), recordRead(300, FREE), recordRead(600, HELD)],
  ],
  ['an unknown hold that never executes', [], [createCall(createHold(1), 0, 'unknown'), recordHold(2, 300)]],
  [
    'a conflicting request ID',
    [],
    [recordHold(1, 0, [0], SHARED_ID), createCall(createHold(2), 300, CONFLICT, SHARED_ID)],
  ],
  ['a slow answer without a quorum', [], [SLOW_HOLD], [createInterval('no-quorum')]],
  [
    'a failure caused by a later command',
    ['NOT_LINEARIZABLE'],
    [createCall(createHold(2), 0, UNAVAILABLE), recordHold(1, 300)],
  ],
  [
    'a read of a released hold',
    ['NOT_LINEARIZABLE'],
    [recordHold(1, 0), recordSuccess('release', 1, 300), recordRead(600, HELD)],
  ],
  [
    'a partly applied hold',
    ['NOT_LINEARIZABLE'],
    [
      recordHold(1, 0, [0, 1], { durationMs: 900 }),
      recordRead(100, HELD),
      recordRead(400, FREE, 1),
      recordRead(1000, HELD, 1),
    ],
  ],
  [
    'a purchase after a read saw the expiry',
    ['NOT_LINEARIZABLE'],
    [recordHold(1, 0), recordRead(9800, FREE), recordSuccess('purchase', 1, 10_100)],
  ],
  ['a hold that expires early', ['WRONG_EXPIRY'], [recordHold(1, 0), recordHold(2, 9000)]],
  ['a hold that expires late', ['WRONG_EXPIRY'], [recordHold(1, 0), recordSuccess('purchase', 1, 11_000)]],
  [
    'an expiry from a wrong clock',
    ['WRONG_EXPIRY'],
    [createCall(createHold(1), 0, { status: 'OK', expiresAtMs: 3_610_000 })],
  ],
  ...[10_000, 15_000, 15_001].map(
    (expiresAtMs) =>
      /** @type {[string, string[], import('./history.js').Call[]]} */ ([
        `an expiry at ${expiresAtMs} ms for a request ID that is 5 s ahead`,
        expiresAtMs === 15_000 ? [] : ['WRONG_EXPIRY'],
        [createCall(createHold(1), 0, { status: 'OK', expiresAtMs }, { requestId: createRequestId(5000) })],
      ]),
  ),
  ['two sales', ['NOT_LINEARIZABLE', 'SOLD_TWICE'], [...SALE, recordHold(2, 600), recordSuccess('purchase', 2, 900)]],
  ['a lost purchase', ['NOT_LINEARIZABLE', 'LOST_PURCHASE'], [...SALE, recordRead(600, FREE)]],
  [
    'a retry with another result',
    ['RETRY_DIFFERS'],
    [recordHold(1, 0, [0], SHARED_ID), createCall(createHold(1), 300, UNAVAILABLE, SHARED_ID)],
  ],
  [
    'two commands under one ID',
    ['REQUEST_ID_REUSED'],
    [recordHold(1, 0, [0], SHARED_ID), recordHold(2, 0, [3], SHARED_ID)],
  ],
  [
    'an unknown command that executes under a used ID',
    ['NOT_LINEARIZABLE'],
    [
      recordHold(2, 0, [3], SHARED_ID),
      createCall(createHold(1), 300, 'unknown', SHARED_ID),
      recordRead(600, { ...HELD, expiresAtMs: 10_300 }),
    ],
  ],
  ['a conflict with nothing', ['FALSE_CONFLICT'], [createCall(createHold(1), 0, CONFLICT)]],
  [
    'a new ID that has expired',
    ['REQUEST_EXPIRED_EARLY'],
    [createCall(createHold(1), 0, { status: 'REQUEST_EXPIRED' })],
  ],
  [
    'a refused hold that executes',
    ['NOT_LINEARIZABLE', 'REFUSED_BUT_EXECUTED'],
    [createCall(createHold(1), 0, 'refused'), recordRead(300, HELD)],
  ],
  ['a slow answer', ['SLOW_ANSWER'], [SLOW_HOLD]],
  ['no answer', ['SLOW_ANSWER'], [createCall(createHold(1), 0, 'unknown', { hasFailover: true })]],
  ['a result from a minority', ['MINORITY_ACKNOWLEDGED'], [recordHold(1, 0)], [createInterval('minority')]],
  ['only refusals', ['NO_PROGRESS'], [createCall(createHold(1), 0, 'refused')], [createInterval('fault')]],
  ['a replica without final reads', ['NO_PROGRESS'], [recordRead(0, FREE)], [createInterval('final-reads')]],
  ['an undocumented HTTP status', ['UNEXPECTED_RESPONSE'], [createCall(createHold(1), 0, 'unexpected')]],
];

for (const [name, expectedKinds, calls, intervals = []] of CASES)
  testHistory(name, expectedKinds, { calls, intervals });

const MUTE_RETRY = recordHold(1, 100, [0], SHARED_ID);
MUTE_RETRY.attempts[0].replica = 'sydney';
/** @type {[string, 'unknown' | 'refused', string, boolean][]} */
const RETRY_CASES = [
  ['one-way-cuts', 'unknown', 'virginia', false],
  ['one-way-cuts', 'unknown', 'sydney', true],
  ['one-way-cuts', 'refused', 'virginia', true],
  ['partition', 'unknown', 'virginia', true],
];
for (const [fault, outcome, replica, isViolation] of RETRY_CASES)
  test(`a minority's result in ${fault}, after an attempt that is ${outcome}, in the feed of ${replica}`, () => {
    const { requestId, command } = MUTE_RETRY;
    const changes = [{ requestId, command, status: 'OK', detail: 0, timestampMs: 100, replica }];
    const violations = checkHistory({
      calls: [createCall(command, 0, outcome, SHARED_ID), MUTE_RETRY],
      intervals: [createInterval('minority', fault)],
      feedSegments: [{ subscriber: 'first', startMs: 0, lastCursorMs: 400, ending: 'drained', streamCount: 1, changes }],
    });
    assert.equal(JSON.stringify(violations).includes('MINORITY_ACKNOWLEDGED'), isViolation);
  });

/** @type {[number, boolean][]} A proposal of Tokyo takes 52.5 ms to Sydney, and 172.5 ms with the vote of Virginia. */
const COMMIT_DELAY_CASES = [
  [1, true],
  [59, true],
  [60, true],
  [172, true],
  [173, false],
];
for (const [delayMs, isViolation] of COMMIT_DELAY_CASES)
  test(`a minority's result ${delayMs} ms after the attempt that the majority executes`, () => {
    const { requestId, command, attempts } = MUTE_RETRY;
    const sentMs = Number(attempts[0].endedMs) - delayMs;
    const changes = [{ requestId, command, status: 'OK', detail: 0, timestampMs: sentMs, replica: 'virginia' }];
    const violations = checkHistory({
      calls: [createCall(command, sentMs, 'unknown', SHARED_ID), MUTE_RETRY],
      intervals: [createInterval('minority', 'one-way-cuts')],
      feedSegments: [{ subscriber: 'first', startMs: 0, lastCursorMs: 400, ending: 'drained', streamCount: 1, changes }],
    });
    assert.equal(JSON.stringify(violations).includes('MINORITY_ACKNOWLEDGED'), isViolation);
  });

const ROLLING_RESTART = [createInterval('restarts')];
/** @param {Call} call */
const markRetried = (call) => ({ ...call, retriesRefusals: true });
const REFUSED_HOLD = markRetried(createCall(createHold(2, [3]), 0, 'refused', SHARED_ID));
const UNKNOWN_HOLD = createCall(createHold(2, [3]), 0, 'unknown');
UNKNOWN_HOLD.attempts[0].httpStatus = 504;

/** @type {[string, string[], Call[]][]} */
const RESTART_CASES = [
  ['a refusal and a retry', [], [REFUSED_HOLD, markRetried(recordHold(2, 300, [3], SHARED_ID))]],
  ['a late retry', ['RESTART_FAILED_REQUEST'], [REFUSED_HOLD, markRetried(recordHold(2, 4900, [3], SHARED_ID))]],
  ['only a refusal', ['RESTART_FAILED_REQUEST'], [REFUSED_HOLD]],
  ['an unknown outcome', ['RESTART_FAILED_REQUEST'], [UNKNOWN_HOLD]],
];
for (const [name, expectedKinds, calls] of RESTART_CASES)
  testHistory(`${name} in a rolling restart`, expectedKinds, {
    calls: [...SALE, ...calls],
    intervals: ROLLING_RESTART,
  });

const UNKNOWN_AT_READER = { ...UNKNOWN_HOLD, attempts: [{ ...UNKNOWN_HOLD.attempts[0], replica: 'reader-1' }] };
for (const [reader, endMs, expectedKinds] of /** @type {[string, number, string[]][]} */ ([
  ['reader-1', 100, []],
  ['reader-1', -100, ['RESTART_FAILED_REQUEST']],
  ['reader-2', 100, ['RESTART_FAILED_REQUEST']],
]))
  testHistory(`an unknown outcome at reader-1, with ${reader} cut off until ${endMs} ms`, expectedKinds, {
    calls: [...SALE, UNKNOWN_AT_READER],
    intervals: ROLLING_RESTART,
    readerFaults: [{ reader, name: 'cut-off', startMs: -200, endMs, recoveredMs: 200 }],
  });

const backgroundSeconds = [{ startMs: 0, due: 100, sent: 89, executed: 89 }];
testHistory('a low background rate', ['RATE_NOT_REACHED'], { backgroundSeconds });
testHistory('a low background rate without a quorum', [], {
  backgroundSeconds,
  intervals: [createInterval('no-quorum')],
});

const QUORUM = { ...createInterval('quorum'), replicas: ['tokyo'] };
testHistory('a quorum whose members acknowledge commands', [], { calls: [recordHold(1, 0)], intervals: [QUORUM] });
testHistory('a quorum in which one member acknowledges nothing', ['NO_PROGRESS'], {
  calls: [recordHold(1, 0)],
  intervals: [createInterval('quorum')],
});
testHistory('a quorum that acknowledges only after its interval', ['NO_PROGRESS'], {
  calls: [recordHold(1, 2900)],
  intervals: [QUORUM],
});
