// Sells a small tour over HTTP while the faults go on, and records each command with its final reply.
import { setTimeout as sleep } from 'node:timers/promises';
import { createRequestId, RETRY_TIMEOUT_MS, sendHttpRequest } from './client.js';
import { CLOCK_TOLERANCE_MS, getTimeMs, MAX_READER_AGE_MS } from './history.js';
import { Random } from './random.js';

/** @import {Endpoint} from './client.js' */
/** @import {CatalogHistory, Item, SectionMap, Step} from './catalog-checker.js' */

const FANS_PER_REGION = 2;
const MAP_INTERVAL_MS = 100;
const OWNER_COUNT = 12;
const TOUR = { events: [1, 2], ticketLimit: 6, capacities: [60, 20] };
const SECTIONS = [
  { kind: 'SEATED', capacity: TOUR.capacities[0], rowLength: 6 },
  { kind: 'GENERAL', capacity: TOUR.capacities[1] },
];

/**
 * Tries the replicas in turn under one request ID. The step has no reply if none arrives in time.
 * @param {Endpoint[]} endpoints @param {string} operation @param {string} path @param {Step['body']} body
 * @returns {Promise<Step>}
 */
async function executeStep(endpoints, operation, path, body) {
  const requestMs = Date.now();
  const text = operation === 'get' ? undefined : JSON.stringify({ requestId: createRequestId(requestMs), ...body });
  const deadlineMs = getTimeMs() + RETRY_TIMEOUT_MS;
  for (let attempt = 0; getTimeMs() < deadlineMs; attempt++) {
    const request = sendHttpRequest(endpoints[attempt % endpoints.length], path, text);
    const response = await Promise.race([request, sleep(3000)]);
    if (response && [200, 400, 404].includes(response.httpStatus)) {
      const status = { 200: 'OK', 404: 'CART_NOT_FOUND' }[response.httpStatus] ?? 'INVALID';
      return { operation, body, requestMs, atMs: getTimeMs(), reply: { status, ...JSON.parse(response.text) } };
    }
    await sleep(200);
  }
  return { operation, body, requestMs, atMs: getTimeMs() };
}

/** @param {Random} random @returns {Item[]} */
function drawItems(random) {
  return random
    .shuffleItems(TOUR.events)
    .slice(random.drawInteger(3) === 0 ? 0 : 1)
    .map((event) => {
      const item = { event, section: random.drawInteger(2), count: 1 + random.drawInteger(3) };
      return item.section === 0 && random.drawInteger(3) === 0 ? { ...item, firstSeat: random.drawInteger(20) } : item;
    });
}

/** Takes one cart to its end. @param {Endpoint[]} endpoints @param {Random} random @param {number} cartId */
async function runCart(endpoints, random, cartId) {
  const steps = /** @type {Step[]} */ ([]);
  const { events } = TOUR;
  let [owner, version] = [1 + random.drawInteger(OWNER_COUNT), 0];
  const submit = async (/** @type {string} */ operation, /** @type {Step['body']} */ fields = {}) => {
    if (steps.some(({ reply }) => !reply)) return false;
    const body = operation === 'hold' ? { owner, ...fields } : { owner, events, ...fields };
    const path = `/v1/carts/${cartId}${operation === 'get' ? `?owner=${owner}&events=${events}` : `/${operation}`}`;
    const step = await executeStep(endpoints, operation, path, body);
    steps.push(step);
    if (step.reply?.status !== 'OK') return false;
    [owner, version] = [body.newOwner ?? owner, step.reply.version];
    if (random.drawInteger(4) === 0) steps.push(await executeStep(endpoints.toReversed(), operation, path, body));
    return true;
  };
  const isDrawn = (/** @type {number} */ bound) => random.drawInteger(bound) === 0;
  if (!(await submit('hold', { ttlMs: 500 + random.drawInteger(4000), items: drawItems(random) }))) return steps;
  if (isDrawn(4)) await submit('extend', { version, ttlMs: 3000 });
  if (isDrawn(4)) await submit('exchange', { version, items: drawItems(random) });
  if (isDrawn(2)) {
    await submit(isDrawn(3) ? 'get' : 'release');
  } else if (await submit('purchase')) {
    if (isDrawn(4)) await submit('exchange', { version, items: drawItems(random) });
    // Transferred and scanned seats use up a limit for good, so they are rare.
    if (isDrawn(12)) await submit('transfer', { version, newOwner: (owner % OWNER_COUNT) + 1 });
    if (isDrawn(16)) await submit('scan', { event: random.drawItem(events) });
    await submit('get');
    await submit('refund');
  }
  return steps;
}

/** Takes one event to its end. Each step names the status that it must get. @param {Endpoint[]} endpoints @param {number} eventId */
async function runEvent(endpoints, eventId) {
  const create = { eventId, state: 'CLOSED', limitGroup: eventId, ticketLimit: 4, sections: SECTIONS };
  const block = { channel: 'presale', items: [{ event: eventId, section: 0, firstSeat: 0, count: 2 }] };
  const sold = [{ event: eventId, section: 0, firstSeat: 5, count: 1 }];
  let cartId = 1_000_000_000 + 10 * eventId;
  /** @returns {[string, Step['body'], string]} */
  const hold = (/** @type {string} */ status, /** @type {Item[]} */ items) => [
    `carts/${++cartId}/hold`,
    { owner: cartId, ttlMs: 3_600_000, items },
    status,
  ];
  /** @type {[string, Step['body'], string][]} */
  const script = [
    ['events', create, 'OK'],
    [`events/${eventId}/block`, block, 'OK'],
    ['imports', { carts: [{ cartId, owner: cartId, items: sold }] }, 'OK'],
    hold('NOT_ON_SALE', block.items),
    [`events/${eventId}/open`, { version: 2 }, 'OK'],
    hold('SEAT_UNAVAILABLE', block.items),
    hold('SEAT_UNAVAILABLE', sold),
    [`events/${eventId}/unblock`, block, 'OK'],
    hold('OK', block.items),
    [`events/${eventId}/close`, {}, 'OK'],
    [`events/${eventId}/open`, { version: 2 }, 'VERSION_MISMATCH'],
    hold('NOT_ON_SALE', [{ event: eventId, section: 1, count: 1 }]),
    [`events/${eventId}/cancel`, {}, 'OK'],
    [`events/${eventId}/open`, {}, 'EVENT_CANCELLED'],
    [`events/${eventId}/archive`, {}, 'OK'],
    ['events', create, 'EVENT_EXISTS'],
    [`limit-groups/${eventId}/retire`, {}, 'OK'],
    [`limit-groups/${eventId}/retire`, {}, 'LIMIT_GROUP_RETIRED'],
  ];
  const steps = /** @type {Step[]} */ ([]);
  for (const [path, body, expectedStatus] of script) {
    steps.push({ ...(await executeStep(endpoints, path, `/v1/${path}`, body)), expectedStatus });
    if (!steps.at(-1)?.reply) break;
  }
  return steps;
}

/** Returns nothing for a refusal. @param {Endpoint} reader @param {number} event @returns {Promise<SectionMap[]>} */
async function readSectionMap(reader, event) {
  const sentMs = getTimeMs();
  const { httpStatus, text } = await sendHttpRequest(reader, `/v1/events/${event}/sections/0`);
  if (httpStatus !== 200 && httpStatus !== 404) return [];
  const { asOfMs = 0, stalenessMs = 0, states } = JSON.parse(text);
  return [{ replica: reader.name, event, sentMs, endedMs: getTimeMs(), asOfMs, stalenessMs, states }];
}

/**
 * Returns a function that stops the load and reads the final counts.
 * @param {Endpoint[]} endpoints The voters. @param {Endpoint[]} readers @param {string} seed
 */
export async function startCatalogWorkload(endpoints, readers, seed) {
  const sectionMaps = /** @type {SectionMap[]} */ ([]);
  /** @type {CatalogHistory} */
  const history = { ...TOUR, carts: [], eventSteps: [], finalEvents: [], sectionMaps };
  for (const eventId of TOUR.events) {
    const body = { eventId, state: 'OPEN', limitGroup: 1, ticketLimit: TOUR.ticketLimit, sections: SECTIONS };
    history.eventSteps.push({ ...(await executeStep(endpoints, 'events', '/v1/events', body)), expectedStatus: 'OK' });
  }
  let [isRunning, lastCartId] = [true, 0];
  const gateways = [...readers, ...endpoints];
  const runFan = async (/** @type {number} */ index) => {
    const home = index % gateways.length;
    const random = new Random(`${seed}/catalog/${index}`);
    while (isRunning)
      history.carts.push(await runCart([...gateways.slice(home), ...gateways.slice(0, home)], random, ++lastCartId));
  };
  const runOperator = async () => {
    for (let eventId = 100; isRunning; eventId++) history.eventSteps.push(...(await runEvent(endpoints, eventId)));
  };
  const pollReader = async (/** @type {Endpoint} */ reader) => {
    // From then on, even the oldest state that a reader may serve has the events.
    await sleep(MAX_READER_AGE_MS + CLOCK_TOLERANCE_MS);
    for (; isRunning; await sleep(MAP_INTERVAL_MS))
      for (const event of TOUR.events) sectionMaps.push(...(await readSectionMap(reader, event)));
  };
  const fans = Array.from({ length: FANS_PER_REGION * gateways.length }, (_, index) => runFan(index));
  const tasks = [runOperator(), ...fans, ...readers.map(pollReader)];
  return async () => {
    isRunning = false;
    await Promise.all(tasks);
    for (const endpoint of endpoints) {
      // After a linearizable read of both events, this replica has executed all their commands.
      await executeStep([endpoint], 'get', `/v1/carts/1?owner=1&events=${TOUR.events}`, {});
      for (const eventId of TOUR.events)
        history.finalEvents.push(await executeStep([endpoint], 'get', `/v1/events/${eventId}`, {}));
    }
    return history;
  };
}
