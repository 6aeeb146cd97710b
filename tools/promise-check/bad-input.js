import { createRequestId, sendHttpRequest } from './client.js';
import { getTimeMs } from './history.js';

/** @import {Endpoint} from './client.js' */
/** @import {Violation} from './history.js' */

// No workload uses this seat.
const SEAT = 999_999;

/** @param {object} fields */
const createBody = (fields) =>
  JSON.stringify({
    requestId: createRequestId(),
    operation: 'hold',
    seats: [SEAT],
    owner: 42,
    ttlMs: 600_000,
    ...fields,
  });

/** Sends users' mistakes, and expects the documented status and a message that names the field and the value. @param {Endpoint} replica */
export async function checkBadInput(replica) {
  /** @type {Violation[]} */
  const violations = [];
  /** @param {string} path @param {string | undefined} body @param {number} expectedStatus @param {string[]} expectedTexts */
  const expectResponse = async (path, body, expectedStatus, expectedTexts) => {
    const { httpStatus, text } = await sendHttpRequest(replica, path, body);
    if (httpStatus === expectedStatus && expectedTexts.every((expected) => text.includes(expected))) return;
    const message = `${path} ${body?.slice(0, 200) ?? ''}: got ${httpStatus} ${text}; expected ${expectedStatus} with ${expectedTexts}`;
    violations.push({ kind: 'BAD_INPUT', atMs: getTimeMs(), message });
  };
  /** @type {[string, unknown, string][]} The field, its value, and the text that stands for the value. */
  const invalidFields = [
    ['requestId', 'cart-1', 'cart-1'],
    ['requestId', '0b8f6c1e-52a4-4c57-9d0e-3f1a7b2c9d44', '0b8f6c1e'],
    ['requestId', undefined, ''],
    ['operation', 'buy', 'buy'],
    ['seats', [], ''],
    ['seats', [SEAT, SEAT], `${SEAT}`],
    ['seats', [SEAT, -1], '-1'],
    ['seats', [SEAT, 3_000_000], '3000000'],
    ['seats', [SEAT, 2 ** 32], '4294967296'],
    ['seats', [SEAT, 1.5], '1.5'],
    ['seats', ['A12'], 'A12'],
    ['seats', SEAT, `${SEAT}`],
    ['seats', Array.from({ length: 65 }, (_, index) => SEAT - index), '65'],
    ['owner', 0, '0'],
    ['owner', -7, '-7'],
    ['owner', 1e19, '10000000000000000000'],
    ['owner', 'alice', 'alice'],
    ['owner', null, ''],
    ['ttlMs', undefined, ''],
    ['ttlMs', 86_400_001, '86400001'],
    ['ttlMs', '10m', '10m'],
    ['ttl_ms', 1000, ''],
  ];
  for (const [field, value, text] of invalidFields)
    await expectResponse('/v1/commands', createBody({ [field]: value }), 400, [field, text]);
  for (const body of ['', '[]', createBody({}).slice(0, -1), createBody({}) + createBody({}), 'seats=1&owner=42']) {
    await expectResponse('/v1/commands', body, 400, ['error']);
  }
  await expectResponse('/v1/commands', createBody({}).replace('{', '{"owner":1,'), 400, ['owner']);
  await expectResponse('/v1/commands', createBody({}) + ' '.repeat(17_000), 413, []);
  const createDatedBody = (/** @type {number} */ offsetMs) =>
    createBody({ requestId: createRequestId(Date.now() + offsetMs) });
  await expectResponse('/v1/commands', createDatedBody(-120_000), 200, ['REQUEST_EXPIRED']);
  await expectResponse('/v1/commands', createDatedBody(120_000), 400, ['requestId', "the cluster's time"]);
  for (const seat of ['-1', '3000000', 'A12'])
    await expectResponse(`/v1/seats/${seat}`, undefined, 400, ['seat', seat]);
  await expectResponse(`/v1/seats/${SEAT}`, undefined, 200, ['FREE']);
  const savedOnWindows = `\uFEFF${createBody({ operation: 'HOLD', requestId: createRequestId().toUpperCase() })}\r\n`;
  await expectResponse('/v1/commands', savedOnWindows, 200, ['"OK"']);
  return violations;
}
