// Checks the replies to commands on events and carts against docs/catalog.md. One client at a time used each cart.
import { CLOCK_TOLERANCE_MS } from './history.js';

/** @import {Violation} from './history.js' */
/** @typedef {{event: number, section: number, count: number, firstSeat?: number}} Item */
/** @typedef {{operation: string, body: Record<string, any>, requestMs: number, atMs: number, reply?: Record<string, any>, expectedStatus?: string}} Step */
/**
 * @typedef {{events: number[], ticketLimit: number, capacities: number[], carts: Step[][], eventSteps: Step[],
 *   finalEvents: Step[], sectionMaps?: SectionMap[]}} CatalogHistory
 */
/**
 * A read replica's map of section 0. It has no `states` if the reader says that the event does not exist.
 * @typedef {{replica: string, event: number, sentMs: number, endedMs: number, asOfMs: number, stalenessMs: number, states?: string}} SectionMap
 */
/** An item of a cart from `startMs` until `endMs`. It counts against its buyer for good once it was transferred. */
/** @typedef {{item: Item, buyer: number, startMs: number, endMs: number, isScanned?: boolean, isTransferred?: boolean}} Ticket */
/** @typedef {{state: string, version: number, owner: number, expiresAtMs?: number, tickets: Ticket[]}} Cart */

const ALLOCATION_FAILURES = ['SEAT_UNAVAILABLE', 'LIMIT_EXCEEDED', 'TOO_MANY_CARTS'];
/** @type {Record<string, string>} */
const NEXT_STATES = { hold: 'HELD', purchase: 'SOLD', release: 'RELEASED', refund: 'REFUNDED' };

const formatItems = (/** @type {Item[]} */ items = []) =>
  items.map(({ event, section, count, firstSeat }) => `${event}/${section}/${count}@${firstSeat ?? ''}`).join();
const formatTickets = (/** @type {Ticket[]} */ tickets) => formatItems(tickets.map(({ item }) => item));
const sumCounts = (/** @type {Ticket[]} */ tickets) => tickets.reduce((sum, { item }) => sum + item.count, 0);

/** Returns the statuses that the cart permits. A hold can expire at any time, as far as a failure shows. @param {Cart} cart @param {Step} step */
function listPermittedStatuses({ state, version, owner, tickets }, { operation, body }) {
  const active = tickets.filter(({ isScanned }) => !isScanned);
  const isForgettable = state === 'HELD' || state === 'RELEASED';
  if (operation === 'hold') return state === 'NEW' ? ['OK', ...ALLOCATION_FAILURES] : ['CART_EXISTS'];
  if (operation === 'get') return isForgettable ? ['OK', 'CART_NOT_FOUND'] : ['OK'];
  const absence = isForgettable ? [operation === 'exchange' ? 'CART_NOT_FOUND' : 'NOT_HELD', 'NOT_HELD'] : [];
  if (body.version && body.version !== version) return ['VERSION_MISMATCH', ...absence];
  if (body.owner !== owner) return ['NOT_OWNER'];
  if (state === 'REFUNDED') return ['ALREADY_REFUNDED'];
  if (state === 'RELEASED') return absence;
  if (state === 'SOLD' && ['extend', 'release', 'purchase'].includes(operation)) return ['ALREADY_PURCHASED'];
  if (operation === 'scan' && !active.some(({ item }) => item.event === body.event))
    return [tickets.some(({ item }) => item.event === body.event) ? 'ALREADY_SCANNED' : 'EVENTS_MISMATCH'];
  if (active.length === 0) return ['ALREADY_SCANNED'];
  return ['OK', ...absence, ...(operation === 'exchange' ? ALLOCATION_FAILURES : [])];
}

/** Applies a success to the cart, and returns what is wrong with it. @param {Cart} cart @param {Step} step @param {Ticket[]} allTickets */
function applySuccess(cart, { operation, body, requestMs, reply = {} }, allTickets) {
  if (operation === 'get') {
    const isSame = reply.version === cart.version && formatItems(reply.items) === formatTickets(cart.tickets);
    return isSame && reply.state.replace('EXPIRED', 'HELD') === cart.state ? undefined : 'differs from the earlier replies';
  }
  const affected = cart.tickets.filter(({ item, isScanned }) => !isScanned && (body.event ?? item.event) === item.event);
  const frees = ['release', 'refund', 'exchange'].includes(operation);
  if (operation !== 'hold' && formatItems(frees ? reply.freedItems : reply.items) !== formatTickets(affected))
    return 'did not act on the whole cart';
  if (cart.state === 'HELD' && reply.timeMs >= Number(cart.expiresAtMs)) return 'succeeded after the expiry';
  if (body.ttlMs && !(reply.expiresAtMs >= requestMs + body.ttlMs)) return "expires before its request ID's time plus ttlMs";
  if (reply.expiresAtMs < Number(cart.expiresAtMs)) return 'shortened the hold';
  cart.state = NEXT_STATES[operation] ?? cart.state;
  if (reply.version !== ++cart.version || reply.cartState !== cart.state) return 'has the wrong version or state';
  [cart.owner, cart.expiresAtMs] = [body.newOwner ?? body.owner, reply.expiresAtMs];
  const endMs = cart.expiresAtMs ?? Infinity;
  for (const ticket of affected) {
    ticket.endMs = frees ? reply.timeMs : endMs;
    ticket.isScanned = operation === 'scan';
    ticket.isTransferred ||= operation === 'transfer';
  }
  if (!body.items) return undefined;
  const /** @type {Item[]} */ items = reply.items ?? [];
  const requested = items.map((item, index) => (body.items[index]?.firstSeat === undefined ? { ...item, firstSeat: undefined } : item));
  if (formatItems(requested) !== formatItems(body.items)) return 'did not allocate the whole cart';
  const tickets = items.map((item) => ({ item, buyer: cart.owner, startMs: reply.timeMs, endMs }));
  cart.tickets = [...cart.tickets.filter(({ isScanned }) => isScanned), ...tickets];
  allTickets.push(...tickets);
  return undefined;
}

/** Checks each ticket against those that other replies show as taken at its start. @param {CatalogHistory} history @param {Ticket[]} tickets */
function* checkOccupancy({ capacities, ticketLimit }, tickets) {
  let /** @type {Ticket[]} */ open = [];
  for (const ticket of tickets.toSorted((first, second) => first.startMs - second.startMs)) {
    const { item, startMs, buyer } = ticket;
    open = [...open, ticket].filter(({ endMs, isTransferred }) => endMs > startMs || isTransferred);
    const taken = open.filter((other) => other.endMs > startMs && other.item.event === item.event && other.item.section === item.section);
    const overlaps = (/** @type {Ticket} */ other) =>
      other !== ticket &&
      Number(other.item.firstSeat) < Number(item.firstSeat) + item.count &&
      Number(item.firstSeat) < Number(other.item.firstSeat) + other.item.count;
    if (taken.some(overlaps) || sumCounts(taken) > capacities[item.section])
      yield { kind: 'CATALOG_OVERSOLD', atMs: startMs, message: `${formatItems([item])} is taken by other carts` };
    if (sumCounts(open.filter((other) => other.buyer === buyer)) > ticketLimit)
      yield { kind: 'CATALOG_LIMIT', atMs: startMs, message: `owner ${buyer} has over ${ticketLimit} seats` };
  }
}

/** @param {CatalogHistory} history @param {Ticket[]} tickets @param {boolean} isComplete Whether every command has a reply. */
function* checkFinalCounts({ finalEvents }, tickets, isComplete) {
  for (const { reply, atMs } of finalEvents) {
    if (!reply?.sections) yield { kind: 'CATALOG_COUNTS', atMs, message: 'a replica did not return an event' };
    for (const [index, { free, held, sold, blocked, capacity }] of (reply?.sections ?? []).entries()) {
      const knownCount = sumCounts(
        tickets.filter(({ item, endMs }) => endMs === Infinity && item.event === reply?.eventId && item.section === index),
      );
      if (free + held + sold + blocked !== capacity || (isComplete ? sold !== knownCount : sold < knownCount))
        yield { kind: 'CATALOG_COUNTS', atMs, message: `${JSON.stringify(reply)}: section ${index} has sold ${knownCount}` };
    }
  }
}

/** A map may show each seat at any time from its `asOfMs` until its answer. @param {SectionMap[]} maps @param {Ticket[]} tickets @param {boolean} isComplete */
function* checkSectionMaps(maps, tickets, isComplete) {
  for (const map of maps) {
    const { event, sentMs, endedMs, asOfMs, stalenessMs, states = '' } = map;
    const [earliestMs, latestMs] = [asOfMs - CLOCK_TOLERANCE_MS, asOfMs + stalenessMs + CLOCK_TOLERANCE_MS];
    const possible = tickets.filter(
      ({ item, startMs, endMs }) => item.event === event && item.section === 0 && startMs <= latestMs && endMs >= earliestMs,
    );
    const isWrong = (/** @type {string} */ state, /** @type {number} */ seat) => {
      const holders = possible.filter(({ item }) => seat >= Number(item.firstSeat) && seat < Number(item.firstSeat) + item.count);
      return state === 'F'
        ? holders.some(({ startMs, endMs }) => startMs < earliestMs && endMs > latestMs)
        : isComplete && holders.length === 0;
    };
    if (!states || latestMs < sentMs || [...states].some(isWrong))
      yield { kind: 'WRONG_SECTION_MAP', atMs: endedMs, message: `the replies do not explain ${JSON.stringify(map)}` };
  }
}

/** @param {CatalogHistory} history @returns {Generator<Violation>} */
export function* checkCatalog(history) {
  const reportStep = (/** @type {Step} */ step, /** @type {string} */ problem) => ({
    kind: 'CATALOG_RESULT',
    atMs: step.atMs,
    message: `${JSON.stringify(step)} ${problem}`,
  });
  for (const step of history.eventSteps)
    if (step.reply && step.reply.status !== step.expectedStatus) yield reportStep(step, 'has an unexpected status');
  const /** @type {Ticket[]} */ tickets = [];
  for (const steps of history.carts) {
    /** @type {Cart} */
    const cart = { state: 'NEW', version: 0, owner: 0, tickets: [] };
    for (const step of steps) {
      if (!step.reply) {
        // The command may have freed the cart at any time.
        for (const ticket of cart.tickets) ticket.endMs = ticket.startMs;
        break;
      }
      const permitted = listPermittedStatuses(cart, step);
      let problem = permitted.includes(step.reply.status) ? undefined : `has none of the statuses ${permitted}`;
      if (step.reply.status === 'OK') problem ??= applySuccess(cart, step, tickets);
      if (problem) {
        yield reportStep(step, problem);
        break;
      }
    }
  }
  yield* checkOccupancy(history, tickets);
  const isComplete = history.carts.flat().every(({ reply }) => reply);
  yield* checkFinalCounts(history, tickets, isComplete);
  yield* checkSectionMaps(history.sectionMaps ?? [], tickets, isComplete);
}
