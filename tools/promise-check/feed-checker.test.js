import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkBackgroundStatuses } from './background-checker.js';
import { UNANSWERED, UNSENT } from './background-load.js';
import { DUPLICATE } from './feed.js';
import { createCall, createHold, createInterval, recordHold, recordSuccess, testHistory } from './history-fixtures.js';

/** @import {Call, Change, FeedSegment} from './history.js' */

/** @param {Call} call @returns {Change} */
const createChange = ({ requestId, command, attempts: [{ reply, sentMs }] }) => ({
  requestId,
  command,
  status: reply?.status ?? 'OK',
  detail: reply?.expiresAtMs ?? reply?.failedSeat ?? (command.ttlMs ? sentMs + command.ttlMs : 0),
  timestampMs: sentMs,
  replica: 'tokyo',
});

/** @param {Call[]} calls @param {Partial<FeedSegment>} [fields] @returns {FeedSegment} */
const createSegment = (calls, fields) => ({
  subscriber: 'test',
  startMs: -1,
  lastCursorMs: 2000,
  ending: 'drained',
  streamCount: 1,
  changes: calls.map(createChange),
  ...fields,
});

const UNAVAILABLE = { status: 'SEAT_UNAVAILABLE', failedSeat: 0 };
const HOLD = recordHold(1, 0);
const PURCHASE = recordSuccess('purchase', 1, 100);
const [FAILED_A, FAILED_B] = [2, 3].map((owner) => createCall(createHold(owner), 1500, UNAVAILABLE));
const REFUSED = createCall(createHold(4, [3]), 0, 'refused');
const UNKNOWN = createCall(createHold(5, [6]), 0, 'unknown');
const EXECUTED = [HOLD, PURCHASE, FAILED_A, FAILED_B];
/** @param {Partial<Change>} fields */
const alterLastChange = (fields) => ({
  changes: [...EXECUTED.slice(0, -1).map(createChange), { ...createChange(FAILED_B), ...fields }],
});

/** @type {[string, string[], FeedSegment[], string?][]} The name, the expected violations, the feed, and a fault. */
const CASES = [
  ['a complete feed', [], [createSegment(EXECUTED)]],
  [
    'an absent subscriber without the failed commands',
    [],
    [createSegment(EXECUTED), createSegment([HOLD, PURCHASE], { subscriber: 'absent' })],
  ],
  ['an absent subscriber without a sale', ['FEED_GAP'], [createSegment([HOLD], { subscriber: 'absent' })]],
  [
    'an expiry of the absent subscriber, even in a restart of all',
    ['FEED_CURSOR_EXPIRED'],
    [createSegment([], { subscriber: 'absent', ending: 'expired' })],
    'kill-all',
  ],
  ['an unknown command in the feed', [], [createSegment([UNKNOWN, ...EXECUTED])]],
  ['a feed that starts late', [], [createSegment([FAILED_A, FAILED_B], { startMs: 1000 })]],
  ['a feed that ends early', [], [createSegment([HOLD, PURCHASE], { ending: 'aborted' })]],
  ['an expired cursor after all replicas restarted', [], [createSegment([HOLD], { ending: 'expired' })], 'kill-all'],
  ['an expired cursor after all replicas rebooted', [], [createSegment([HOLD], { ending: 'expired' })], 'reboot-all'],
  [
    'an expired cursor after three replicas rebooted',
    ['FEED_CURSOR_EXPIRED'],
    [createSegment([HOLD], { ending: 'expired' })],
    'reboot-three',
  ],
  [
    'an expired cursor after one replica restarted',
    ['FEED_CURSOR_EXPIRED'],
    [createSegment([HOLD], { ending: 'expired' })],
    'kill-one',
  ],
  ['a missing last command', ['FEED_GAP'], [createSegment([HOLD, PURCHASE, FAILED_A])]],
  ['a gap in a feed that ends early', ['FEED_GAP'], [createSegment([HOLD, FAILED_A], { ending: 'aborted' })]],
  ['a repeated change', ['FEED_DUPLICATE', 'FEED_ORDER'], [createSegment([...EXECUTED, FAILED_B])]],
  ['a change that no client submitted', ['FEED_WRONG_CHANGE'], [createSegment([...EXECUTED, recordHold(6, 0, [9])])]],
  ['a change with another status', ['FEED_WRONG_CHANGE'], [createSegment([], alterLastChange({ status: 'NOT_HELD' }))]],
  ['a change with another failed seat', ['FEED_WRONG_CHANGE'], [createSegment([], alterLastChange({ detail: 1 }))]],
  [
    'a change with another owner',
    ['FEED_WRONG_CHANGE'],
    [createSegment([], alterLastChange({ command: createHold(9) }))],
  ],
  ['a refused command in the feed', ['REFUSED_BUT_EXECUTED'], [createSegment([...EXECUTED, REFUSED])]],
  ['a purchase before its concurrent hold', ['FEED_ORDER'], [createSegment([PURCHASE, HOLD, FAILED_A, FAILED_B])]],
  ['changes against the real-time order', ['FEED_ORDER'], [createSegment([HOLD, FAILED_A, PURCHASE, FAILED_B])]],
  [
    'subscribers with different orders',
    ['FEED_ORDER', 'FEED_ORDER'],
    [createSegment(EXECUTED), createSegment([HOLD, PURCHASE, FAILED_B, FAILED_A])],
  ],
];
for (const [name, expectedKinds, feedSegments, fault] of CASES) {
  const intervals = fault ? [createInterval('fault', fault)] : [];
  testHistory(name, expectedKinds, { calls: [...EXECUTED, REFUSED, UNKNOWN], intervals, feedSegments });
}

const [ABSENT, OK, NOT_HELD, OVERLOADED, OUTCOME_UNKNOWN] = [0, 1, 3, 16, 32];
/** @type {[number, number, string[], Partial<FeedSegment>?][]} The status in the reply and in the feed, and the expected violations. */
const BACKGROUND_CASES = [
  [OK, OK, []],
  [OVERLOADED, ABSENT, []],
  [OUTCOME_UNKNOWN, OK, []],
  [UNANSWERED, OK, []],
  [UNANSWERED, ABSENT, []],
  [OK, ABSENT, [], { ending: 'expired' }],
  [OK, ABSENT, ['FEED_GAP'], { ending: 'expired', lastCursorMs: 6000 }],
  [OK, ABSENT, ['FEED_GAP']],
  [OK, NOT_HELD, ['FEED_WRONG_CHANGE']],
  [UNANSWERED, DUPLICATE, ['FEED_DUPLICATE']],
  [OVERLOADED, OK, ['REFUSED_BUT_EXECUTED']],
  [UNSENT, OK, ['REFUSED_BUT_EXECUTED']],
];
for (const [replyStatus, feedStatus, expectedKinds, fields] of BACKGROUND_CASES) {
  test(`reports [${expectedKinds}] for background status ${replyStatus} and feed status ${feedStatus}`, () => {
    const load = { startMs: 0, ratePerSecond: 1, statuses: Uint8Array.of(replyStatus) };
    const subscription = { segments: [createSegment([], fields)], backgroundStatuses: Uint8Array.of(feedStatus) };
    assert.deepEqual(
      checkBackgroundStatuses(load, subscription).map(({ kind }) => kind),
      expectedKinds,
    );
  });
}
