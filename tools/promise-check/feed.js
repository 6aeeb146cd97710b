// Subscribers of the change feed, one thread each. They resume from their cursor on one replica after another.
import { once } from 'node:events';
import { setTimeout as sleep } from 'node:timers/promises';
import { parentPort, Worker, workerData } from 'node:worker_threads';
import { allocateStatuses, COMMAND_INDEX_OFFSET, FIRST_BACKGROUND_SEAT } from './background-load.js';
import { decodeColumn, encodeBytes, encodeFrame, encodeInteger, findBytes, openCall, readMessages } from './grpc.js';
import { getTimeMs } from './history.js';
import { readSeatMap } from './seat-map.js';
import { RECORDED_SEAT_LIMIT } from './workload.js';

/** @import {Endpoint} from './client.js' */
/** @import {Change, Command, FeedSegment} from './history.js' */
/** @typedef {{segments: FeedSegment[], backgroundStatuses: Uint8Array}} Subscription */

/** In `backgroundStatuses`: the command arrived twice within a segment. */
export const DUPLICATE = 254;
/** It takes a cursor at the start, and reads the successful commands after it only at the end. */
export const ABSENT_SUBSCRIBER = 'absent';
/** The longest time that each subscriber stays on one replica. */
const STREAM_DURATIONS_MS = {
  'switching-often': 300,
  'switching-rarely': 3000,
  'switching-on-failure': Infinity,
  [ABSENT_SUBSCRIBER]: 1000,
};
/** The field of `WatchRequest` with which a replica ends the stream rather than omit a failed command. */
const ALL_FAILED_COMMANDS = encodeInteger(5, 2);
const NO_FAILED_COMMANDS = encodeInteger(5, 1);
const SILENCE_TIMEOUT_MS = 1000;
const DRAIN_TIMEOUT_MS = 20_000;
const OUT_OF_RANGE = '11';
const OPERATIONS = ['', 'hold', 'release', 'purchase', 'extend', 'refund'];
const STATUSES = ['', 'OK', 'SEAT_UNAVAILABLE', 'NOT_HELD', 'ALREADY_PURCHASED', 'NOT_PURCHASED'];

/**
 * Returns a function that stops the subscribers, once they have received `lastRequestId` if there is one.
 * @param {Endpoint[]} endpoints @param {number} backgroundRate
 * @returns {Promise<(lastRequestId?: string) => Promise<Subscription[]>>}
 */
export async function startSubscribers(endpoints, backgroundRate) {
  const workers = Object.entries(STREAM_DURATIONS_MS).map(
    ([subscriber, streamDurationMs]) =>
      new Worker(import.meta.filename, { workerData: { subscriber, streamDurationMs, endpoints, backgroundRate } }),
  );
  await Promise.all(workers.map((worker) => once(worker, 'message')));
  return (lastRequestId) =>
    Promise.all(
      workers.map(async (worker) => {
        worker.postMessage({ lastRequestId });
        const [subscription] = await once(worker, 'message');
        await worker.terminate();
        return subscription;
      }),
    );
}

/**
 * Returns the recorded commands of a `ChangeBatch`, and passes the index and the status of each background command on.
 * @param {Buffer} batch @param {string} replica @param {(index: number, status: number) => void} recordBackgroundStatus
 */
function decodeChanges(batch, replica, recordBackgroundStatus) {
  const [requestIds, operations, seatCounts, statuses] = [2, 3, 4, 8].map((field) => findBytes(batch, field));
  const seats = decodeColumn(batch, 5);
  /** @type {Change[]} */
  const changes = [];
  let columns;
  for (let index = 0, seatOffset = 0; index < operations.length; seatOffset += seatCounts[index++]) {
    if (seats[seatOffset] >= FIRST_BACKGROUND_SEAT)
      recordBackgroundStatus(requestIds.readUInt32BE(16 * index + COMMAND_INDEX_OFFSET), statuses[index]);
    if (seats[seatOffset] >= RECORDED_SEAT_LIMIT) continue;
    columns ??= [6, 7, 9, 10].map((field) => decodeColumn(batch, field));
    const [owner, ttlMs, detail, timestampMicros] = columns.map((column) => column[index]);
    const operation = /** @type {Command['operation']} */ (OPERATIONS[operations[index]]);
    changes.push({
      requestId: requestIds
        .toString('hex', 16 * index, 16 * index + 16)
        .replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-'),
      command: {
        operation,
        seats: seats.slice(seatOffset, seatOffset + seatCounts[index]),
        owner,
        ...(ttlMs && { ttlMs }),
      },
      status: STATUSES[statuses[index]],
      detail,
      timestampMs: timestampMicros / 1000,
      replica,
    });
  }
  return changes;
}

/**
 * Passes on each group of batches that ends with a cursor, until the stream ends, is silent or has lasted `durationMs`.
 * @param {Endpoint} replica @param {string} cursor @param {Buffer} failedCommands
 * @param {number} durationMs @param {() => boolean} isStopped
 * @param {(batches: Buffer[], cursor: string) => void} handleBatches
 * @returns {Promise<string | undefined>} The gRPC status, if the replica ended the stream.
 */
async function watchFeed(replica, cursor, failedCommands, durationMs, isStopped, handleBatches) {
  const stream = openCall(replica.grpcPort, 'ChangeFeed/Watch');
  let [firstCursorMs, lastCursorMs] = [Infinity, getTimeMs()];
  /** @type {Buffer[]} */
  const batches = [];
  let grpcStatus;
  for (const event of ['response', 'trailers'])
    stream.on(event, (headers) => (grpcStatus = headers['seatlog-response'] && headers['grpc-status']));
  readMessages(stream, (batch) => {
    batches.push(batch);
    const nextCursor = findBytes(batch, 1).toString();
    if (nextCursor === '' || stream.destroyed) return;
    if (nextCursor !== cursor) lastCursorMs = getTimeMs();
    firstCursorMs = Math.min(firstCursorMs, lastCursorMs);
    handleBatches(batches.splice(0), (cursor = nextCursor));
  }).end(encodeFrame([encodeBytes(1, Buffer.from(cursor)), failedCommands]));
  do await sleep(20);
  while (
    !stream.destroyed &&
    !isStopped() &&
    getTimeMs() < Math.min(firstCursorMs + durationMs, lastCursorMs + SILENCE_TIMEOUT_MS)
  );
  stream.destroy();
  return grpcStatus;
}

/** @param {{subscriber: string, streamDurationMs: number, endpoints: Endpoint[], backgroundRate: number}} options */
async function runSubscriber({ subscriber, streamDurationMs, endpoints, backgroundRate }) {
  /** @type {Subscription} */
  const { segments, backgroundStatuses } = { segments: [], backgroundStatuses: allocateStatuses(backgroundRate) };
  const launchMs = getTimeMs();
  const isAbsent = subscriber === ABSENT_SUBSCRIBER;
  const failures = isAbsent ? NO_FAILED_COMMANDS : ALL_FAILED_COMMANDS;
  const requestIds = new Set();
  let [stopMs, lastRequestId, streamIndex] = [Infinity, undefined, 0];
  parentPort?.once('message', (message) => {
    lastRequestId = message.lastRequestId;
    stopMs = getTimeMs() + (lastRequestId ? DRAIN_TIMEOUT_MS + (isAbsent ? getTimeMs() - launchMs : 0) : 0);
  });
  const isStopped = () => getTimeMs() > stopMs || requestIds.has(lastRequestId);
  const getNextReplica = () => endpoints[streamIndex++ % endpoints.length];
  while (!isStopped()) {
    let cursor = (await readSeatMap(getNextReplica(), 1))?.cursor;
    if (!cursor) {
      await sleep(50);
      continue;
    }
    /** @type {FeedSegment} */
    const segment = {
      subscriber,
      startMs: getTimeMs(),
      lastCursorMs: getTimeMs(),
      ending: 'expired',
      streamCount: 0,
      changes: [],
    };
    if (segments.push(segment) === 1) parentPort?.postMessage('started');
    while (isAbsent && stopMs === Infinity) await sleep(100);
    // A new segment may repeat commands of the previous one.
    const isReceived = new Uint8Array(backgroundStatuses.length);
    const recordBackgroundStatus = (/** @type {number} */ index, /** @type {number} */ status) => {
      if (backgroundStatuses[index] !== DUPLICATE) backgroundStatuses[index] = isReceived[index] ? DUPLICATE : status;
      isReceived[index] = 1;
    };
    const rejectingReplicas = new Set();
    while (rejectingReplicas.size < endpoints.length && !isStopped()) {
      const replica = getNextReplica();
      /** @type {string} */
      const firstCursor = cursor;
      const grpcStatus = await watchFeed(replica, cursor, failures, streamDurationMs, isStopped, (batches, nextCursor) => {
        for (const change of batches.flatMap((batch) => decodeChanges(batch, replica.name, recordBackgroundStatus))) {
          segment.changes.push(change);
          requestIds.add(change.requestId);
        }
        if (nextCursor !== cursor) segment.lastCursorMs = getTimeMs();
        cursor = nextCursor;
      });
      if (cursor !== firstCursor) {
        segment.streamCount++;
        rejectingReplicas.clear();
      }
      if (grpcStatus === OUT_OF_RANGE) rejectingReplicas.add(replica);
    }
    if (isStopped()) segment.ending = lastRequestId ? 'drained' : 'aborted';
  }
  parentPort?.postMessage({ segments, backgroundStatuses });
}

if (workerData?.subscriber) await runSubscriber(workerData);
