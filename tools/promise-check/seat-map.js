import { setTimeout as sleep } from 'node:timers/promises';
import { getTimeMs } from './history.js';

/** @import {Endpoint} from './client.js' */
/** @import {SeatMap} from './history.js' */

const READ_INTERVAL_MS = 200;
const READ_TIMEOUT_MS = 15_000;

/**
 * Returns undefined if the replica is unreachable or has no map.
 * @param {Endpoint} replica @param {number} seatCount @returns {Promise<(SeatMap & {cursor: string}) | undefined>}
 */
export async function readSeatMap({ name, httpPort }, seatCount) {
  const sentMs = getTimeMs();
  const url = `http://127.0.0.1:${httpPort}/v1/seat-map?seatCount=${seatCount}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(READ_TIMEOUT_MS) }).catch(() => undefined);
  const body = await response?.arrayBuffer().catch(() => undefined);
  if (!response?.ok || !body || !response.headers.has('seatlog-response')) return undefined;
  return {
    replica: name,
    seatCount,
    sentMs,
    endedMs: getTimeMs(),
    asOfMs: Number(response.headers.get('Seatlog-As-Of-Ms')),
    stalenessMs: Number(response.headers.get('Seatlog-Staleness-Ms')),
    cursor: `${response.headers.get('Seatlog-Cursor')}`,
    states: Buffer.from(body).toString('base64'),
  };
}

/** Polls every replica. Returns a function that stops and returns the maps. @param {Endpoint[]} endpoints @param {() => number} getSeatCount */
export function startSeatMapReaders(endpoints, getSeatCount) {
  /** @type {SeatMap[]} */
  const seatMaps = [];
  let isRunning = true;
  const readers = endpoints.map(async (replica) => {
    while (isRunning) {
      const seatMap = await readSeatMap(replica, getSeatCount());
      if (seatMap) seatMaps.push(seatMap);
      await sleep(READ_INTERVAL_MS);
    }
  });
  return async () => {
    isRunning = false;
    await Promise.all(readers);
    return seatMaps;
  };
}
