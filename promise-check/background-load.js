// Open-loop holds and releases over the gRPC stream, from a thread of their own. They are neither recorded nor retried.
import { randomBytes } from 'node:crypto';
import { once } from 'node:events';
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads';
import { encodeBytes, encodeFrame, findBytes, openCall, readMessages } from './grpc.js';

/** @import {Endpoint} from './client.js' */

const FIRST_SEAT = 1_000_000;
const SEAT_COUNT = 2_000_000;
const HOT_SEAT_COUNT = 2000;
const BATCH_INTERVAL_MS = 5;
const MAX_BATCH_COMMANDS = 8192;
const MAX_UNSENT_BYTES = 4 << 20;
const [HOLD, RELEASE] = [1, 2];
// In seatlog.proto, the statuses below this one mean executed.
const OVERLOADED = 16;

/** Returns a function that stops the load. @param {Endpoint[]} endpoints @param {number} ratePerSecond */
export function startBackgroundLoad(endpoints, ratePerSecond) {
  if (ratePerSecond === 0) return async () => {};
  const worker = new Worker(import.meta.filename, { workerData: { endpoints, ratePerSecond } });
  return async () => {
    worker.postMessage('stop');
    console.log((await once(worker, 'message'))[0]);
    await worker.terminate();
  };
}

/** A packed repeated field of values below 2^31. @param {number} fieldNumber @param {number[]} values */
function encodeColumn(fieldNumber, values) {
  const buffer = Buffer.allocUnsafe(5 * values.length);
  let length = 0;
  for (let value of values) {
    for (; value > 127; value >>= 7) buffer[length++] = (value & 127) | 128;
    buffer[length++] = value;
  }
  return encodeBytes(fieldNumber, buffer.subarray(0, length));
}

/** @param {number} commandCount */
function createBatch(commandCount) {
  const requestIds = randomBytes(16 * commandCount);
  const nowMs = Date.now();
  const [operations, seats] = /** @type {number[][]} */ ([[], []]);
  for (let offset = 0; offset < requestIds.length; offset += 16) {
    requestIds.writeUIntBE(nowMs, offset, 6);
    requestIds[offset + 6] = 0x70;
    requestIds[offset + 8] = 0x80;
    operations.push(Math.random() < 0.5 ? HOLD : RELEASE);
    seats.push(FIRST_SEAT + Math.floor(Math.random() * (Math.random() < 0.3 ? HOT_SEAT_COUNT : SEAT_COUNT)));
  }
  const ones = seats.map(() => 1);
  const ttlsMs = operations.map((operation) => (operation === HOLD ? 5000 : 0));
  const columns = [operations, ones, seats, ones, ttlsMs].map((values, index) => encodeColumn(3 + index, values));
  return encodeFrame([encodeBytes(2, requestIds), ...columns]);
}

/** @param {{endpoints: Endpoint[], ratePerSecond: number}} options */
function generateLoad({ endpoints, ratePerSecond }) {
  const startMs = performance.now();
  let [duePerReplica, sentCount, executedCount] = [0, 0, 0];
  const countExecuted = (/** @type {Buffer} */ results) => {
    for (const status of findBytes(results, 2)) executedCount += Number(status < OVERLOADED);
  };
  const openStream = (/** @type {Endpoint} */ { grpcPort }) =>
    readMessages(openCall(grpcPort, 'SeatLog/SubmitStream'), countExecuted);
  const streams = endpoints.map(openStream);
  setInterval(
    () => endpoints.forEach((endpoint, index) => streams[index].destroyed && (streams[index] = openStream(endpoint))),
    500,
  );
  setInterval(() => {
    const nowDue = Math.floor(((performance.now() - startMs) * ratePerSecond) / 1000 / endpoints.length);
    const commandCount = Math.min(nowDue - duePerReplica, MAX_BATCH_COMMANDS);
    duePerReplica = nowDue;
    for (const stream of streams) {
      if (stream.readableEnded) stream.destroy();
      if (commandCount === 0 || stream.destroyed || stream.writableLength > MAX_UNSENT_BYTES) continue;
      stream.write(createBatch(commandCount));
      sentCount += commandCount;
    }
  }, BATCH_INTERVAL_MS);
  parentPort?.on('message', () =>
    parentPort?.postMessage(
      `background load: ${duePerReplica * endpoints.length} commands due, ${sentCount} sent, ${executedCount} executed`,
    ),
  );
}

if (!isMainThread) generateLoad(workerData);
