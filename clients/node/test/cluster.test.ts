// ClientLibrariesTest starts the cluster, and passes its URLs and the process ID of the first replica.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  createRequestId,
  type Executed,
  InvalidRequestError,
  isExpired,
  type Result,
  SeatlogClient,
} from "../src/index.js";

const LARGE_ID = 2n ** 63n - 1n;
const TTL_MS = 600_000;
const client = new SeatlogClient({ endpoints: String(process.env.SEATLOG_ENDPOINTS).split(","), timeoutMs: 40_000 });

after(() => {
  client.close();
});

async function requireSuccess(call: Promise<Result>): Promise<Executed> {
  const result = await call;
  assert.equal(result.status, "OK", JSON.stringify(result, ["status", "cause"]));
  return result;
}

async function waitForValue<T>(readValue: () => Promise<T>, isExpected: (value: T) => boolean): Promise<T> {
  for (;;) {
    const value = await readValue();
    if (isExpected(value)) return value;
    await sleep(50);
  }
}

void test("runs every command on numbered seats", async () => {
  const seats = { seats: [1, 2], owner: LARGE_ID };
  const hold = { ...seats, ttlMs: TTL_MS, requestId: createRequestId() };
  const result = await requireSuccess(client.holdSeats(hold));
  assert.equal(isExpired(result), false);
  assert.deepEqual(await client.holdSeats(hold), result);
  assert.equal((await client.holdSeats({ ...hold, requestId: undefined })).status, "SEAT_UNAVAILABLE");
  await requireSuccess(client.extendSeats({ ...seats, ttlMs: TTL_MS }));
  await requireSuccess(client.purchaseSeats({ ...seats, seats: [2] }));
  assert.deepEqual(await client.getSeat(2), { seat: 2, state: "SOLD", owner: LARGE_ID });
  const map = await waitForValue(
    () => client.getSeatMap({ firstSeat: 1, seatCount: 3 }),
    (value) => value.getState(2) === "SOLD",
  );
  assert.deepEqual([map.getState(1), map.getState(3)], ["HELD", "FREE"]);
  assert.throws(() => map.getState(4), RangeError);
  await requireSuccess(client.releaseSeats({ ...seats, seats: [1] }));
  await requireSuccess(client.refundSeats({ ...seats, seats: [2] }));
  await assert.rejects(client.getSeat(-1), InvalidRequestError);
  const page = await waitForValue(
    () => client.readChanges({ from: "oldest", seat: [2] }),
    ({ changes }) => changes.length === 4,
  );
  assert.deepEqual(
    page.changes.map(({ operation }) => operation),
    ["hold", "extend", "purchase", "refund"],
  );
  assert.equal(page.changes[0]?.owner, LARGE_ID);
  assert.equal((await client.getOwnership({ seat: 2, time: page.changes[2]?.timestampMs })).owner, LARGE_ID);
});

void test("runs every command on events and carts", async () => {
  const eventId = LARGE_ID;
  const sections = [{ kind: "SEATED", capacity: 8, rowLength: 4 }] as const;
  await requireSuccess(client.createEvent({ eventId, state: "CLOSED", limitGroup: 1, ticketLimit: 8, sections }));
  await requireSuccess(client.openEvent({ eventId }));
  const channel = { eventId, channel: "press", items: [{ section: 0, firstSeat: 7, count: 1 }] };
  await requireSuccess(client.blockSeats(channel));
  const createItems = (count: number, firstSeat?: number) => [{ event: eventId, section: 0, count, firstSeat }];
  await requireSuccess(client.importCarts({ carts: [{ cartId: 1, owner: 1, items: createItems(1, 0) }] }));

  const cart = { cartId: 2, owner: 1, events: [eventId] };
  const hold = await requireSuccess(client.holdCart({ cartId: 2, owner: 1, ttlMs: TTL_MS, items: createItems(2) }));
  assert.deepEqual(hold.items, createItems(2, 1));
  const extension = await requireSuccess(client.extendCart({ ...cart, version: Number(hold.version), ttlMs: TTL_MS }));
  await requireSuccess(client.exchangeCart({ ...cart, version: Number(extension.version), items: createItems(2, 4) }));
  const purchase = await requireSuccess(client.purchaseCart(cart));
  await requireSuccess(client.transferCart({ ...cart, version: Number(purchase.version), newOwner: 2 }));
  await requireSuccess(client.scanCart({ ...cart, owner: 2 }));
  assert.equal(await client.findCart(cart), undefined);
  assert.deepEqual((await client.findCart({ ...cart, owner: 2 }))?.scannedEvents, [eventId]);

  await requireSuccess(client.holdCart({ cartId: 3, owner: 1, ttlMs: TTL_MS, items: createItems(1) }));
  await requireSuccess(client.releaseCart({ ...cart, cartId: 3 }));
  await requireSuccess(client.refundCart({ ...cart, cartId: 1 }));
  await waitForValue(
    () => client.findSectionMap(eventId, 0),
    (map) => map?.states === "FFFFSSFB",
  );
  await waitForValue(
    () => client.listCarts(2, { limit: 5 }),
    ({ carts }) => carts[0]?.cartId === 2,
  );
  await waitForValue(
    () => client.findEvent(eventId),
    (event) => event?.sections[0]?.sold === 2,
  );
  assert.equal(await client.findEvent(999), undefined);

  await requireSuccess(client.unblockSeats(channel));
  await requireSuccess(client.closeEvent({ eventId }));
  await requireSuccess(client.cancelEvent({ eventId }));
  await requireSuccess(client.archiveEvent({ eventId }));
  await requireSuccess(client.retireLimitGroup({ limitGroup: 1 }));
});

// A second execution would give SEAT_UNAVAILABLE, ALREADY_PURCHASED or CART_EXISTS, and a lost one NOT_HELD.
void test("every sale executes once while the nearest replica is killed", async () => {
  const saleCount = 192;
  await requireSuccess(
    client.createEvent({ eventId: 1, state: "OPEN", sections: [{ kind: "GENERAL", capacity: saleCount }] }),
  );
  let nextSale = 0;
  async function runSales() {
    while (nextSale < saleCount) {
      const id = 100 + nextSale++;
      if (nextSale === saleCount / 2) process.kill(Number(process.env.SEATLOG_REPLICA_PID), "SIGKILL");
      await requireSuccess(client.holdSeats({ seats: [id], owner: id, ttlMs: TTL_MS }));
      await requireSuccess(client.purchaseSeats({ seats: [id], owner: id }));
      await requireSuccess(
        client.holdCart({ cartId: id, owner: id, ttlMs: TTL_MS, items: [{ event: 1, section: 0, count: 1 }] }),
      );
      await requireSuccess(client.purchaseCart({ cartId: id, owner: id, events: [1] }));
      assert.deepEqual(await client.getSeat(id), { seat: id, state: "SOLD", owner: id });
    }
  }
  await Promise.all(Array.from({ length: 32 }, runSales));
  await waitForValue(
    () => client.findEvent(1),
    (event) => event?.sections[0]?.sold === saleCount,
  );
});
