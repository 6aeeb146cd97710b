import { createRequestId } from './client.js';
import { createCall, createHold, recordHold, recordRead, testHistory } from './history-fixtures.js';

/** @import {Call} from './history.js' */

// Valid from 10,000 to 80,000 ms.
const OPTIONS = { requestId: createRequestId(20_000) };
/** @param {number} sentMs */
const recordExpiry = (sentMs) => createCall(createHold(1), sentMs, { status: 'REQUEST_EXPIRED' }, OPTIONS);
/** @param {number} sentMs */
const recordResult = (sentMs) => recordHold(1, sentMs, [0], OPTIONS);

/** @param {number} sentMs @param {number[]} timesMs Those in the error message. */
function recordInvalid(sentMs, timesMs = [20_000, sentMs]) {
  const call = createCall(createHold(1), sentMs, 'invalid', OPTIONS);
  call.attempts[0].reply = { error: timesMs.map((timeMs) => new Date(timeMs).toISOString()).join(' and ') };
  return call;
}

/** @type {[string, string[], Call[]][]} */
const CASES = [
  ['an ID from the future that executes once it is valid', [], [recordInvalid(9000), recordResult(11_000)]],
  ['a result for an ID from the future', ['UNEXPECTED_RESPONSE'], [recordResult(9000)]],
  ['an error for a valid ID', ['UNEXPECTED_RESPONSE'], [recordInvalid(11_000)]],
  ["an error without the cluster's time", ['UNEXPECTED_RESPONSE'], [recordInvalid(9000, [20_000])]],
  ["an error without the ID's time", ['UNEXPECTED_RESPONSE'], [recordInvalid(9000, [9000])]],
  [
    'an invalid hold that takes effect',
    ['NOT_LINEARIZABLE', 'REFUSED_BUT_EXECUTED'],
    [recordInvalid(9000), recordRead(9500, { state: 'HELD', owner: 1, expiresAtMs: 19_000 })],
  ],
  [
    'an ID from the future that expires and then executes',
    ['REQUEST_EXPIRED_EARLY', 'EXECUTED_AFTER_EXPIRY', 'UNEXPECTED_RESPONSE'],
    [recordExpiry(9000), recordResult(11_000)],
  ],
  ['an expiry after a result', [], [recordResult(79_700), recordExpiry(80_000)]],
  ['an expiry while another attempt is in flight', [], [recordExpiry(79_900), recordResult(79_950)]],
  ['an execution after an expiry', ['EXECUTED_AFTER_EXPIRY'], [recordExpiry(79_700), recordResult(79_950)]],
];
for (const [name, expectedKinds, calls] of CASES) testHistory(name, expectedKinds, { calls });
