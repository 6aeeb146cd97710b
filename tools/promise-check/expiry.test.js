import { createRequestId } from './client.js';
import { createCall, createHold, createInterval, recordHold, recordRead, testHistory } from './history-fixtures.js';

/** The TTL is 10 s, and the reply arrives after 200 ms. @param {number} sentMs @param {number} expiresAtMs */
const recordExpiry = (sentMs, expiresAtMs) => createCall(createHold(1), sentMs, { status: 'OK', expiresAtMs });

/** @type {[string, string[], number, number][]} The name, the expected violations, the submission and the expiry. */
const FAST_CLOCK_CASES = [
  ['a hold that a fast clock lengthens by its lead', [], 0, 13_200],
  ['a hold that is longer than the lead of a fast clock allows', ['WRONG_EXPIRY'], 0, 13_201],
  ['a hold that a fast clock shortens', ['WRONG_EXPIRY'], 0, 9499],
  ['a lengthened hold after a fast clock was corrected', ['WRONG_EXPIRY'], 3000, 15_500],
];
for (const [name, expectedKinds, sentMs, expiresAtMs] of FAST_CLOCK_CASES)
  testHistory(name, expectedKinds, {
    calls: [recordExpiry(sentMs, expiresAtMs)],
    intervals: [createInterval('fast-clock')],
  });

for (const expiresAtMs of [70_500, 70_501])
  testHistory(`an expiry at ${expiresAtMs} ms of a hold without a reply`, expiresAtMs > 70_500 ? ['WRONG_EXPIRY'] : [], {
    calls: [
      createCall(createHold(1), 0, 'unknown', { requestId: createRequestId(0) }),
      recordRead(65_000, { state: 'HELD', owner: 1, expiresAtMs }),
    ],
  });

for (const timestampMs of [0.999, 1]) {
  const call = recordHold(1, 0);
  const { requestId, command } = call;
  const changes = [{ requestId, command, status: 'OK', detail: 10_000, timestampMs, replica: 'tokyo' }];
  testHistory(`an expiry at 10000 ms of a hold that executed at ${timestampMs} ms`, timestampMs < 1 ? [] : ['WRONG_EXPIRY'], {
    calls: [call],
    feedSegments: [{ subscriber: 'test', startMs: -1, lastCursorMs: 2000, ending: 'drained', streamCount: 1, changes }],
  });
}
