import { createRequestId } from './client.js';
import { createCall, createHold, createInterval, recordHold, recordRead, recordSuccess, testHistory } from './history-fixtures.js';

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

testHistory('a hold that has expired when its reply arrives', [], {
  calls: [recordHold(1, 0, [0], { durationMs: 12_000 })],
});

for (const expiresAtMs of [15_000, 14_999])
  testHistory(`an extension until ${expiresAtMs} ms whose ID has the time 5000 ms`, expiresAtMs < 15_000 ? ['WRONG_EXPIRY'] : [], {
    calls: [
      recordHold(1, 0),
      createCall({ ...createHold(1), operation: 'extend' }, 1000, { status: 'OK', expiresAtMs }, { requestId: createRequestId(5000) }),
    ],
  });

for (const timestampMs of [9999.999, 10_000]) {
  const [hold, purchase] = [recordHold(1, 0), recordSuccess('purchase', 1, 9900)];
  const changes = [
    { requestId: hold.requestId, command: hold.command, status: 'OK', detail: 10_000, timestampMs: 0, replica: 'tokyo' },
    { requestId: purchase.requestId, command: purchase.command, status: 'OK', detail: 0, timestampMs, replica: 'tokyo' },
  ];
  testHistory(`a purchase at ${timestampMs} ms of a hold that expires at 10000 ms`, timestampMs < 10_000 ? [] : ['WRONG_EXPIRY'], {
    calls: [hold, purchase],
    feedSegments: [{ subscriber: 'test', startMs: -1, lastCursorMs: 11_000, ending: 'drained', streamCount: 1, changes }],
  });
}
