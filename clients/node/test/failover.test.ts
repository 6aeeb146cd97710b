import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type Server, type ServerResponse } from "node:http";
import { type AddressInfo, createServer as createTcpServer } from "node:net";
import { text } from "node:stream/consumers";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  AccessDeniedError,
  type Cart,
  CursorExpiredError,
  InvalidRequestError,
  SeatlogClient,
  UnavailableError,
} from "../src/index.js";

type Script = (response: ServerResponse, requestId: string) => void;

const HOLD = { seats: [1], owner: 1, ttlMs: 1000 };
const servers: Server[] = [];
let receivedBodies: string[] = [];
let answerMembersQuery = (response: ServerResponse): unknown => response.writeHead(404).end();

function createScript(statusCode: number, body: object, isMarked = true): Script {
  return (response, requestId) =>
    response
      .writeHead(statusCode, isMarked ? { "seatlog-response": "1" } : {})
      .end(JSON.stringify({ requestId, ...body }));
}

const execute = createScript(200, { status: "OK" });
const refuse = createScript(429, { status: "OVERLOADED", retryAfterMs: 1 });
const reject = createScript(400, { error: "owner is 0" });
const deny = createScript(401, { error: "wrong token" });
const staySilent: Script = () => undefined;
const disconnect: Script = (response) => response.destroy();

/** An undefined script is a replica that does not listen. */
async function connectClient(
  scripts: (Script | undefined)[],
  timeoutMs = 20_000,
  hedgeDelayMs = 200,
): Promise<SeatlogClient> {
  const endpoints = [];
  for (const script of scripts) {
    const server = createServer((request, response) => {
      if (request.url === "/v1/members") return void answerMembersQuery(response);
      void text(request).then((body) => {
        receivedBodies.push(body);
        script?.(response, /"requestId":"(.*?)"/.exec(body)?.[1] ?? "");
      });
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    servers.push(server);
    endpoints.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  }
  servers.slice(-scripts.length).forEach((server, index) => scripts[index] ?? server.close());
  return new SeatlogClient({ endpoints, timeoutMs, hedgeDelayMs });
}

afterEach(() => {
  for (const server of servers.splice(0)) server.close().closeAllConnections();
  receivedBodies = [];
});

const FAILURES: Record<string, Script> = {
  "a proxy's 504": createScript(504, { error: "upstream timeout" }, false),
  "a proxy's 400": createScript(400, { error: "bad request" }, false),
  "a proxy's 503": createScript(503, { status: "NO_QUORUM" }, false),
  "a proxy's 200": createScript(200, { status: "NOT_HELD" }, false),
  "another command's result": createScript(200, { requestId: "other", status: "NOT_HELD" }),
  "an unknown outcome": createScript(504, { status: "OUTCOME_UNKNOWN" }),
  "a closed connection": disconnect,
  silence: staySilent,
};

for (const [name, failure] of Object.entries(FAILURES)) {
  void test(`repeats the same request at the next replica after ${name}`, async () => {
    const client = await connectClient([failure, execute]);
    assert.equal((await client.holdCart({ cartId: 1, owner: 1, ttlMs: 1, items: [] })).status, "OK");
    assert.equal(new Set(receivedBodies).size, 1);
  });

  void test(`stays unknown after ${name}, although the others refuse and reject`, async () => {
    const client = await connectClient([failure, refuse, reject, deny], 600);
    assert.equal((await client.holdSeats(HOLD)).outcome, "unknown");
  });
}

void test("takes an expired request ID for unknown, unless an open attempt has the result", async () => {
  const expire = createScript(200, { status: "REQUEST_EXPIRED" });
  const result = await (await connectClient([expire])).holdSeats(HOLD);
  assert.deepEqual([result.outcome, result.status], ["unknown", "REQUEST_EXPIRED"]);

  let executeFirstAttempt = () => {};
  const client = await connectClient([
    (response, requestId) => {
      executeFirstAttempt = () => {
        execute(response, requestId);
      };
    },
    (response, requestId) => {
      expire(response, requestId);
      setTimeout(executeFirstAttempt, 200);
    },
  ]);
  assert.equal((await client.holdSeats(HOLD)).status, "OK");
});

void test("sends a burst over few connections, and hedges no call that only waits for one", async () => {
  const sockets = new Set<unknown>();
  const executeLate: Script = (response, requestId) => {
    sockets.add(response.socket);
    setTimeout(execute, 400, response, requestId);
  };
  const client = await connectClient([executeLate, refuse], 60_000, 2000);
  const results = await Promise.all(Array.from({ length: 1000 }, () => client.holdSeats(HOLD)));
  assert.deepEqual(new Set(results.map(({ status }) => status)), new Set(["OK"]));
  assert.equal(receivedBodies.length, 1000);
  assert.ok(sockets.size < 1000, `${sockets.size} connections`);
});

void test("refuses the calls that get no connection, and opens few at once", async (context) => {
  let connectionCount = 0;
  const server = createTcpServer((socket) => {
    connectionCount++;
    socket.on("error", () => undefined).resume();
  });
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const endpoints = [`https://127.0.0.1:${(server.address() as AddressInfo).port}`];
  const client = new SeatlogClient({ endpoints, timeoutMs: 500 });
  const results = await Promise.all(Array.from({ length: 200 }, () => client.holdSeats(HOLD)));
  client.close();
  assert.deepEqual(new Set(results.map(({ outcome }) => outcome)), new Set(["refused"]));
  assert.ok(connectionCount <= 32, `${connectionCount} connections`);
});

void test("ignores the response to another read", async () => {
  const client = await connectClient([2, 1].map((seat) => createScript(200, { seat, state: "FREE" })));
  assert.equal((await client.getSeat(1)).seat, 1);
});

void test("lets the caller catch an invalid waitMs", async () => {
  const client = await connectClient([reject]);
  await assert.rejects(client.readChanges({ waitMs: -5000 }), InvalidRequestError);
  await assert.rejects(client.readChanges({ waitMs: "100" as unknown as number }), InvalidRequestError);
});

void test("asks for the members beyond a first endpoint that has none", async () => {
  const client = await connectClient([execute, execute]);
  const askedPorts = new Set<number | undefined>();
  answerMembersQuery = (response) => {
    askedPorts.add(response.socket?.localPort);
    response.writeHead(404).end();
  };
  for (let count = 0; count < 100 && askedPorts.size < 2; count++) {
    await client.holdSeats(HOLD);
    await sleep(50);
  }
  assert.equal(askedPorts.size, 2);
});

void test("prefers the replica that answered", async () => {
  let silentCount = 0;
  const client = await connectClient([() => silentCount++, execute]);
  await client.holdSeats(HOLD);
  await client.holdSeats(HOLD);
  assert.equal(silentCount, 1);
});

void test("is refused if every replica refuses or does not listen", async () => {
  const result = await (await connectClient([refuse, undefined])).holdSeats(HOLD);
  assert.equal(result.outcome, "refused");
  assert.equal(receivedBodies.length, 3);
});

void test("tries another replica after a wrong token, but not after invalid input", async () => {
  assert.equal((await (await connectClient([deny, execute])).holdSeats(HOLD)).status, "OK");
  await assert.rejects((await connectClient([deny, deny])).holdSeats(HOLD), AccessDeniedError);
  await assert.rejects((await connectClient([reject, execute])).holdSeats(HOLD), new InvalidRequestError("owner is 0"));
});

void test("waits for an earlier attempt after a rejection", async () => {
  const delayScript =
    (script: Script): Script =>
    (response, requestId) =>
      setTimeout(script, 500, response, requestId);
  assert.equal((await (await connectClient([delayScript(execute), reject])).holdSeats(HOLD)).status, "OK");
  await assert.rejects((await connectClient([delayScript(refuse), reject])).holdSeats(HOLD), InvalidRequestError);
});

void test("a cursor has expired only if every replica says so", async () => {
  const expire = createScript(410, { error: "expired" });
  await assert.rejects((await connectClient([expire, expire])).readChanges({ cursor: "a" }), CursorExpiredError);
  await assert.rejects((await connectClient([expire, refuse])).readChanges({ cursor: "a" }), UnavailableError);
});

void test("a reader without a feed does not hide an expired cursor", async () => {
  const expire = createScript(410, { error: "expired" });
  const lackFeed = createScript(501, { error: "no feed" });
  const readChanges = async (...scripts: Script[]) => (await connectClient(scripts)).readChanges({ cursor: "a" });
  await assert.rejects(readChanges(lackFeed, expire, lackFeed), CursorExpiredError);
  await assert.rejects(readChanges(lackFeed, refuse), { name: "UnavailableError", message: /OVERLOADED/ });
  await assert.rejects(readChanges(lackFeed), { name: "UnavailableError", message: /no feed/ });
});

void test("the hedge of a long poll does not repeat its wait", async () => {
  const paths: (string | undefined)[] = [];
  const sendPage: Script = (response) => {
    paths.push(response.req.url);
    createScript(200, { cursor: "b" })(response, "");
  };
  await (await connectClient([sendPage])).readChanges({ cursor: "a", waitMs: 300 });
  const query = { cursor: "a", waitMs: 300 };
  const page = (await connectClient([staySilent, sendPage])).readChanges(query);
  query.cursor = "reused";
  await page;
  assert.deepEqual(paths, ["/v1/changes?cursor=a&waitMs=300", "/v1/changes?cursor=a&waitMs=0"]);
});

void test("a long poll avoids a silent replica beyond its suspicion", async (context) => {
  const paths: (string | undefined)[] = [];
  const client = await connectClient([(response) => paths.push(response.req.url), createScript(200, { cursor: "b" })]);
  await client.readChanges({ cursor: "first", waitMs: 1 });
  const getRealTimeMs = performance.now.bind(performance);
  context.mock.method(performance, "now", () => getRealTimeMs() + 60_000);
  await client.readChanges({ cursor: "second", waitMs: 5000 });
  assert.doesNotMatch(paths.join(), /second/);
});

void test("adds a cache's Age to stalenessMs", async () => {
  const headers = { age: "2", "seatlog-response": "1", "seatlog-staleness-ms": "30", "seatlog-seat-count": "0" };
  const client = await connectClient([
    (response) =>
      response.writeHead(200, headers).end(response.req.url === "/v1/seat-map" ? "" : '{"eventId":7,"stalenessMs":30}'),
  ]);
  assert.equal((await client.findEvent(7))?.stalenessMs, 2030);
  assert.equal((await client.findSectionMap(7, 0))?.stalenessMs, 2030);
  assert.equal((await client.getSeatMap()).stalenessMs, 2030);
});

void test("a proxy's 404 is no missing cart", async () => {
  const client = await connectClient([createScript(404, { error: "not found" }, false)], 300);
  await assert.rejects(client.findCart({ cartId: 1, owner: 1, events: [1] }), UnavailableError);
});

void test("rejects a rounded ID, and a token without TLS", async () => {
  await assert.rejects(
    (await connectClient([execute])).holdSeats({ ...HOLD, owner: 2 ** 53 }),
    /owner is 9007199254740992/,
  );
  assert.throws(() => new SeatlogClient({ endpoints: ["http://seats.example"], token: "secret" }), /expected https/);
});

void test("moves from a removed member to its successor, and names the epoch there", async (context) => {
  let minEpoch: unknown;
  await connectClient([
    (response, requestId) => {
      minEpoch = response.req.headers["seatlog-min-epoch"];
      execute(response, requestId);
    },
  ]);
  const client = await connectClient([createScript(503, { status: "NO_QUORUM", retryAfterMs: 1 })]);
  const [successor, self] = servers.map((server, index) => ({
    id: 1 - index,
    host: "127.0.0.1",
    httpPort: (server.address() as AddressInfo).port,
  }));
  const previousAnswer = answerMembersQuery;
  context.after(() => (answerMembersQuery = previousAnswer));
  answerMembersQuery = (response) => {
    createScript(200, { clusterId: "c", epoch: 3, self, members: [successor] })(response, "");
  };

  for (let count = 0; count < 200; count++) {
    const { outcome } = await client.holdSeats(HOLD);
    // The removal must not end an open request.
    assert.notEqual(outcome, "unknown");
    if (outcome === "executed") break;
    await sleep(50);
  }

  assert.equal(minEpoch, "c/3");
});

/** Sends a page of the feed in `partCount` parts of 70 KB, one each 100 ms, and counts those. */
function createSlowPage(partCount: number, sent: { partCount: number }, delayMs = 0): Script {
  return (response) => {
    void (async () => {
      const end = JSON.stringify({ changes: [], cursor: "c" });
      await sleep(delayMs);
      response.writeHead(200, { "seatlog-response": "1", "content-length": partCount * 70_000 + end.length });
      for (let index = 0; index < partCount && !response.destroyed; index++, sent.partCount++) {
        response.write(" ".repeat(70_000));
        await sleep(100);
      }
      response.end(end);
    })();
  };
}

await test("receives one copy of a large response", async () => {
  const sent = { partCount: 0 };
  // The second replica is asked before the first has begun.
  const client = await connectClient(Array<Script>(4).fill(createSlowPage(20, sent, 300)));
  assert.equal((await client.readChanges({})).cursor, "c");
  assert.ok(sent.partCount < 35, `${sent.partCount} parts`);
  client.close();
});

await test("passes a page of the feed that takes longer than the timeout", async () => {
  const client = await connectClient([createSlowPage(30, { partCount: 0 })], 2000);
  assert.equal((await client.readChanges({})).cursor, "c");
  client.close();
});

await test("leaves a replica whose large response stalls", async () => {
  const stall: Script = (response) => response.writeHead(200, { "seatlog-response": "1" }).write(" ".repeat(70_000));
  const client = await connectClient([stall, createSlowPage(1, { partCount: 0 })]);
  assert.equal((await client.readChanges({})).cursor, "c");
  client.close();
});

await test("passes two replicas whose large responses are too slow", { timeout: 30_000 }, async () => {
  const slowPage = createSlowPage(1000, { partCount: 0 });
  const client = await connectClient([slowPage, slowPage, createSlowPage(1, { partCount: 0 })]);
  assert.equal((await client.readChanges({})).cursor, "c");
  client.close();
});

await test("accepts a cart as read", async () => {
  const client = await connectClient([execute]);
  const items = [{ event: 7, section: 0, count: 1 }];
  const reference = { cartId: 1, owner: 2, events: [7], version: 3 };
  const cart: Cart = { ...reference, state: "SOLD", expiresAtMs: 4, items, scannedEvents: [] };
  await client.refundCart(cart);
  await client.exchangeCart({ ...cart, items });
  const fields = receivedBodies.map((body) => Object.keys(JSON.parse(body) as object));
  assert.deepEqual(fields, [
    [...Object.keys(reference), "requestId"],
    [...Object.keys(reference), "items", "requestId"],
  ]);
  client.close();
});
