import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkCatalog } from './catalog-checker.js';

/** @import {CatalogHistory, Step} from './catalog-checker.js' */

const SEATS = [{ event: 1, section: 0, count: 2, firstSeat: 0 }];
const SEASON = [1, 2].map((event) => ({ event, section: 0, count: 2, firstSeat: 4 }));

/** @param {string} operation @param {Step['body']} body @param {Step['reply']} reply @returns {Step} */
const createStep = (operation, body, reply) => ({ operation, body: { owner: 1, ...body }, requestMs: 5, atMs: 0, reply: { status: 'OK', ...reply } });

/** Every cart operation succeeds once. @returns {CatalogHistory} */
function createHistory() {
  const held = { cartState: 'HELD', expiresAtMs: 900 };
  const sections = [{ capacity: 10, free: 8, held: 0, sold: 2, blocked: 0 }];
  return structuredClone({
    events: [1, 2],
    ticketLimit: 4,
    capacities: [10],
    eventSteps: [{ ...createStep('events/7/close', {}, {}), expectedStatus: 'OK' }],
    finalEvents: [createStep('get', {}, { eventId: 1, sections })],
    carts: [
      [
        createStep('hold', { items: SEATS }, { ...held, version: 1, timeMs: 10, items: SEATS }),
        createStep('release', {}, { cartState: 'RELEASED', version: 2, timeMs: 20, freedItems: SEATS }),
      ],
      [
        createStep('hold', { items: SEATS, ttlMs: 895 }, { ...held, version: 1, timeMs: 20, items: SEATS }),
        createStep('extend', { version: 1, ttlMs: 100 }, { ...held, version: 2, timeMs: 30, items: SEATS }),
        createStep('purchase', {}, { cartState: 'SOLD', version: 3, timeMs: 40, items: SEATS }),
        createStep('exchange', { version: 3, items: SEASON }, { cartState: 'SOLD', version: 4, timeMs: 50, items: SEASON, freedItems: SEATS }),
        createStep('transfer', { version: 4, newOwner: 2 }, { cartState: 'SOLD', version: 5, timeMs: 60, items: SEASON }),
        createStep('scan', { owner: 2, event: 1 }, { cartState: 'SOLD', version: 6, timeMs: 70, items: [SEASON[0]] }),
        createStep('get', { owner: 2 }, { state: 'SOLD', version: 6, items: SEASON }),
        createStep('refund', { owner: 2 }, { cartState: 'REFUNDED', version: 7, timeMs: 80, freedItems: [SEASON[1]] }),
      ],
    ],
  });
}

/** @param {(history: CatalogHistory) => unknown} plantBug */
function listKinds(plantBug) {
  const history = createHistory();
  plantBug(history);
  return [...checkCatalog(history)].map(({ kind }) => kind);
}

test('a correct history of every operation passes', () => assert.deepEqual(listKinds(() => {}), []));

for (const [cartIndex, steps] of createHistory().carts.entries()) {
  for (const [index, { operation }] of steps.entries()) {
    test(`a ${operation} of part of a cart is found`, () => {
      const dropItems = (/** @type {CatalogHistory} */ { carts }) =>
        Object.assign(carts[cartIndex][index].reply ?? {}, { items: [], freedItems: [] });
      assert.equal(listKinds(dropItems)[0], 'CATALOG_RESULT');
    });
    if (operation === 'get') continue;
    test(`a repeated ${operation} that succeeds is found`, () => {
      const repeatStep = (/** @type {CatalogHistory} */ { carts }) =>
        carts[cartIndex].splice(index + 1, Infinity, { ...steps[index], reply: { ...steps[index].reply, version: index + 2 } });
      assert.equal(listKinds(repeatStep)[0], 'CATALOG_RESULT');
    });
  }
}

test('a hold that is shorter than its TTL is found', () =>
  assert.equal(listKinds(({ carts }) => carts[1][0].body.ttlMs++)[0], 'CATALOG_RESULT'));

test('an extension that shortens the hold is found', () =>
  assert.equal(listKinds(({ carts }) => Object.assign(carts[1][1].reply ?? {}, { expiresAtMs: 899 }))[0], 'CATALOG_RESULT'));

test('a seat with two holders is found', () =>
  assert.deepEqual(listKinds(({ carts }) => Object.assign(carts[0][1].reply ?? {}, { timeMs: 21 })), ['CATALOG_OVERSOLD']));

test('an exceeded limit is found', () => assert.deepEqual(listKinds((history) => (history.ticketLimit = 3)), ['CATALOG_LIMIT']));

test('a lost sale is found', () =>
  assert.deepEqual(listKinds(({ finalEvents }) => Object.assign(finalEvents[0].reply?.sections[0], { free: 10, sold: 0 })), ['CATALOG_COUNTS']));

test('a wrong status of an event command is found', () =>
  assert.deepEqual(listKinds(({ eventSteps }) => (eventSteps[0].expectedStatus = 'EVENT_CANCELLED')), ['CATALOG_RESULT']));

/** @type {[string, string[], string | undefined, number][]} */
const SECTION_MAP_CASES = [
  ['a current section map passes', [], 'FFFFSSFFFF', 5000],
  ['a section map without a sale is found', ['WRONG_SECTION_MAP'], 'FFFFSFFFFF', 5000],
  ['a section map with a hold that has long ended is found', ['WRONG_SECTION_MAP'], 'HHFFSSFFFF', 5000],
  ['a section map that hides its age is found', ['WRONG_SECTION_MAP'], 'FFFFSSFFFF', 9000],
  ['an event that a reader lacks is found', ['WRONG_SECTION_MAP'], undefined, 5000],
];
for (const [name, expectedKinds, states, sentMs] of SECTION_MAP_CASES) {
  const map = { replica: 'reader-1', event: 1, sentMs, endedMs: sentMs + 1, asOfMs: 4800, stalenessMs: 200, states };
  test(name, () => assert.deepEqual(listKinds((history) => (history.sectionMaps = [map])), expectedKinds));
}
