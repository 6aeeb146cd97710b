// Open-loop holds and releases over the gRPC stream, from a thread of their own. Only their statuses are recorded.
import { randomBytes } from 'node:crypto';
import { once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
import { parentPort, Worker, workerData } from 'node:worker_threads';
import { decodeColumn, encodeBytes, encodeFrame, encodeInteger, findBytes, openCall, readMessages } from './grpc.js';
import { getTimeMs } from './history.js';

/** @import {Endpoint} from './client.js' */
/**
 * @typedef {object} BackgroundLoad Command i is due at `startMs + 1000 * i / ratePerSecond`.
 * @property {number} startMs
 * @property {number} ratePerSecond
 * @property {Uint8Array} statuses Per command: `UNSENT`, `UNANSWERED` or a `Status` of seatlog.proto.
 */

export const FIRST_BACKGROUND_SEAT = 1_000_000;
export const MAX_RATE_PER_SECOND = 1_000_000;
export const [UNSENT, UNANSWERED] = [0, 255];
/** The last four bytes of a request ID are the command's index. */
export const COMMAND_INDEX_OFFSET = 12;
const MAX_DURATION_SECONDS = 1800;
const SEAT_COUNT = 1_999_996;
const HOT_SEAT_COUNT = 2000;
const SEAT_COUNT_DISTRIBUTION = [1, 1, 1, 1, 2, 2, 2, 2, 3, 4];
const BATCH_INTERVAL_MS = 2;
const SILENCE_TIMEOUT_MS = 1000;
const MAX_BATCH_COMMANDS = 8192;
const MAX_UNSENT_BYTES = 4 << 20;
const [HOLD, RELEASE] = [1, 2];

/** Whether a `Status` of seatlog.proto is one that the change feed carries. @param {number} status */
export const isExecuted = (status) => status >= 1 && status <= 5;

/** One byte per command, shared between threads. Unused pages take no memory. @param {number} ratePerSecond */
export const allocateStatuses = (ratePerSecond) =>
  new Uint8Array(new SharedArrayBuffer(ratePerSecond * MAX_DURATION_SECONDS));

/**
 * `concentrateLoad` sends the whole load to one replica while it responds; without an argument, to all again.
 * @param {Endpoint[]} endpoints @param {number} ratePerSecond
 * @returns {{concentrateLoad: (replica?: Endpoint) => void, stopLoad: () => Promise<BackgroundLoad>}}
 */
export function startBackgroundLoad(endpoints, ratePerSecond) {
  const load = { startMs: getTimeMs(), ratePerSecond, statuses: allocateStatuses(ratePerSecond) };
  if (ratePerSecond === 0) return { concentrateLoad: () => {}, stopLoad: async () => load };
  const worker = new Worker(import.meta.filename, { workerData: { endpoints, load } });
  return {
    concentrateLoad: (replica) => worker.postMessage(replica ? endpoints.indexOf(replica) : -1),
    async stopLoad() {
      worker.postMessage('stop');
      const [dueCount] = await once(worker, 'message');
      await worker.terminate();
      return { ...load, statuses: load.statuses.subarray(0, dueCount) };
    },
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

/** @param {number} bound */
const drawInteger = (bound) => Math.floor(Math.random() * bound);

/** @param {number} firstIndex @param {number} commandCount */
function createBatch(firstIndex, commandCount) {
  const requestIds = randomBytes(16 * commandCount);
  const nowMs = Date.now();
  const [operations, seatCounts, seats, owners, ttlsMs] = /** @type {number[][]} */ ([[], [], [], [], []]);
  for (let index = 0; index < commandCount; index++) {
    requestIds.writeUIntBE(nowMs, 16 * index, 6);
    requestIds[16 * index + 6] = 0x70;
    requestIds[16 * index + 8] = 0x80;
    requestIds.writeUInt32BE(firstIndex + index, 16 * index + COMMAND_INDEX_OFFSET);
    const isHold = Math.random() < 0.5;
    const seatCount = SEAT_COUNT_DISTRIBUTION[drawInteger(SEAT_COUNT_DISTRIBUTION.length)];
    const firstSeat = FIRST_BACKGROUND_SEAT + drawInteger(Math.random() < 0.3 ? HOT_SEAT_COUNT : SEAT_COUNT);
    operations.push(isHold ? HOLD : RELEASE);
    seatCounts.push(seatCount);
    for (let offset = 0; offset < seatCount; offset++) seats.push(firstSeat + offset);
    owners.push(1);
    ttlsMs.push(isHold ? 5000 : 0);
  }
  const columns = [operations, seatCounts, seats, owners, ttlsMs].map((values, index) =>
    encodeColumn(3 + index, values),
  );
  return encodeFrame([encodeInteger(1, firstIndex), encodeBytes(2, requestIds), ...columns]);
}

/** @param {Endpoint} endpoint @param {Uint8Array} statuses */
function openConnection({ grpcPort }, statuses) {
  const connection = { stream: openCall(grpcPort, 'SeatLog/SubmitStream'), lastExecutedMs: 0 };
  readMessages(connection.stream, (results) => {
    const resultStatuses = findBytes(results, 2);
    decodeColumn(results, 1).forEach((commandIndex, index) => (statuses[commandIndex] = resultStatuses[index]));
    if (resultStatuses.some(isExecuted)) connection.lastExecutedMs = getTimeMs();
  }).on('end', () => connection.stream.destroy());
  return connection;
}

/** @param {{endpoints: Endpoint[], load: BackgroundLoad}} options */
function generateLoad({ endpoints, load: { startMs, ratePerSecond, statuses } }) {
  let [nextIndex, preferredIndex] = [0, -1];
  let connections = endpoints.map((endpoint) => openConnection(endpoint, statuses));
  setInterval(() => {
    connections = connections.map((old, index) =>
      old.stream.destroyed ? openConnection(endpoints[index], statuses) : old,
    );
  }, 500);
  const timer = setInterval(() => {
    const nowMs = getTimeMs();
    const dueCount = Math.min(statuses.length, Math.floor(((nowMs - startMs) * ratePerSecond) / 1000));
    if (dueCount - nextIndex < connections.length) return;
    const writable = connections.filter(
      ({ stream }) => stream.writable && !stream.pending && stream.writableLength < MAX_UNSENT_BYTES,
    );
    const responsive = writable.filter(({ lastExecutedMs }) => nowMs - lastExecutedMs < SILENCE_TIMEOUT_MS);
    // The share of a silent replica moves to the others, as its clients would. Single commands detect its return.
    const preferred = responsive.filter((connection) => connection === connections[preferredIndex]);
    const targets = [preferred, responsive].find(({ length }) => length > 0) ?? writable;
    const share = Math.min(
      MAX_BATCH_COMMANDS,
      Math.floor((dueCount - nextIndex - (writable.length - targets.length)) / targets.length),
    );
    for (const connection of writable) {
      const commandCount = targets.includes(connection) ? share : 1;
      statuses.fill(UNANSWERED, nextIndex, nextIndex + commandCount);
      connection.stream.write(createBatch(nextIndex, commandCount));
      nextIndex += commandCount;
    }
    if (writable.length === 0 || share === MAX_BATCH_COMMANDS) nextIndex = dueCount;
  }, BATCH_INTERVAL_MS);
  parentPort?.on('message', async (message) => {
    if (message !== 'stop') return void (preferredIndex = message);
    clearInterval(timer);
    await sleep(SILENCE_TIMEOUT_MS);
    parentPort?.postMessage(nextIndex);
  });
}

if (workerData?.load) generateLoad(workerData);
