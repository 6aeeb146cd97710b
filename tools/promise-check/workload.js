import { setTimeout as sleep } from 'node:timers/promises';
import { createRequestId } from './client.js';
import { getTimeMs, MAX_ID_LEAD_MS, RETRY_WINDOW_MS } from './history.js';
import { Random } from './random.js';

/** @import {Client, Endpoint} from './client.js' */
/** @import {Command} from './history.js' */

/** A command stays within one aligned group of seats, so that the checker can treat each group by itself. */
export const GROUP_SIZE = 3;
const CONTENDED_GROUP_COUNT = 30;
/** From here on, a seat gets at most one successful hold, which does not expire, and one purchase. */
export const FIRST_PROBE_SEAT = CONTENDED_GROUP_COUNT * GROUP_SIZE;
/** The recorded seats are below this one. */
export const RECORDED_SEAT_LIMIT = 900_000;
const PROBE_INTERVAL_MS = 80;
const READER_PROBE_INTERVAL_MS = 250;
const WINDOW_PROBE_INTERVAL_MS = 500;
const CONTESTED_SALE_COUNT = 40;
const HEDGE_DELAYS_MS = [0, 50, 150, 300];
const DAY_MS = 86_400_000;
const MAX_REPLAY_AGE_MS = 30_000;

/** Closed-loop fans on contended seats, and open-loop probes that each use a new seat. */
export class Workload {
  #isRunning = true;
  #nextOwner = 1;
  #nextGroup = CONTENDED_GROUP_COUNT;
  /** @type {Promise<unknown>[]} */
  #tasks = [];
  /** @type {number[]} The probes' seats, in the order of their acknowledged purchases. */
  #soldSeats = [];

  /** @param {Client} client @param {string} seed */
  constructor(client, seed) {
    this.client = client;
    for (let group = 0; group < CONTENDED_GROUP_COUNT; group++) {
      // From two to five regions per group, so that some groups have mostly successful commands.
      for (let index = 0; index < 2 + (group % 4); index++) {
        const home = client.endpoints[(group + index) % client.endpoints.length];
        this.#tasks.push(this.#runFan(group, home, new Random(`${seed}/${group}/${index}`)));
      }
    }
    this.#tasks.push(this.#runProbes(new Random(`${seed}/probes`)));
    this.#tasks.push(this.#runWindowProbes(new Random(`${seed}/window-probes`)));
  }

  /** Other owners try to buy the latest sold seats, which succeeds if `replicas` have lost a sale. @param {Endpoint[]} replicas */
  contestRecentSales(replicas) {
    const purchases = this.#soldSeats.slice(-CONTESTED_SALE_COUNT).map(async (seat, index) => {
      const [seats, owner, replica] = [[seat], this.#nextOwner++, replicas[index % replicas.length]];
      const { reply } = await this.client.submitOnce({ operation: 'hold', seats, owner, ttlMs: DAY_MS }, replica);
      if (reply?.status === 'OK') await this.client.submitOnce({ operation: 'purchase', seats, owner }, replica);
    });
    this.#tasks.push(...purchases);
  }

  /** Sends new holds to each of `replicas`, and repeats them on `hedgeReplica`. @param {Endpoint[]} replicas @param {Endpoint} hedgeReplica */
  submitHedgedHolds(replicas, hedgeReplica) {
    for (const replica of replicas) {
      for (const delayMs of HEDGE_DELAYS_MS) {
        const [hold, requestId] = [this.#createHoldOnNewSeat(), createRequestId()];
        this.#tasks.push(
          this.client.submitOnce(hold, replica, requestId),
          sleep(delayMs).then(() => this.client.submitOnce(hold, hedgeReplica, requestId)),
        );
      }
    }
  }

  /** Buys new seats through `reader`, with reads and a retry at a voter in between. @param {Endpoint} reader @param {Random} random */
  startReaderProbes(reader, random) {
    const { client } = this;
    const buySeat = async () => {
      const [hold, requestId, voter] = [this.#createHoldOnNewSeat(), createRequestId(), random.drawItem(client.endpoints)];
      const { seats, owner } = hold;
      const { outcome } = await client.submitOnce(hold, reader, requestId);
      // Without a retry, a later read shows whether a refused command has executed.
      if (outcome !== 'refused') await client.submitOnce(hold, voter, requestId);
      await client.submitOnce({ operation: 'purchase', seats, owner }, random.drawItem([reader, voter]));
      await client.submitOnce({ operation: 'get', seats }, reader);
    };
    const runProbes = async () => {
      const probes = [];
      for (; this.#isRunning; await sleep(READER_PROBE_INTERVAL_MS)) probes.push(buySeat());
      await Promise.all(probes);
    };
    this.#tasks.push(runProbes());
  }

  async stopLoad() {
    this.#isRunning = false;
    await Promise.all(this.#tasks);
    await this.client.awaitPendingAttempts();
  }

  /** Reads every seat that a command has named, on every replica. */
  async readAllSeats() {
    const seats = [
      ...new Set(this.client.calls.flatMap(({ command }) => (command.operation === 'get' ? [] : command.seats))),
    ];
    const readSeats = async () => {
      for (let seat = seats.pop(); seat !== undefined; seat = seats.pop()) {
        /** @type {Command} */
        const command = { operation: 'get', seats: [seat] };
        const readSeat = async (/** @type {Endpoint} */ replica) => {
          for (let attemptCount = 0; attemptCount < 10; attemptCount++) {
            if ((await this.client.submitOnce(command, replica)).outcome === 'executed') return;
            await sleep(500);
          }
        };
        await Promise.all(this.client.endpoints.map(readSeat));
      }
    };
    await Promise.all(Array.from({ length: 80 }, readSeats));
  }

  /** The seats from 0 that commands have named so far, and some unused ones. */
  getSeatCount() {
    return (this.#nextGroup + 10) * GROUP_SIZE;
  }

  /** Executes one more command, and returns its request ID. */
  async submitLastCommand() {
    const requestId = createRequestId();
    await this.client.submitUntilExecuted(this.#createHoldOnNewSeat(), this.client.endpoints[0], requestId);
    return requestId;
  }

  /** @returns {Command} */
  #createHoldOnNewSeat() {
    return { operation: 'hold', seats: [this.#nextGroup++ * GROUP_SIZE], owner: this.#nextOwner++, ttlMs: DAY_MS };
  }

  /** @param {number} group @param {Endpoint} home @param {Random} random */
  async #runFan(group, home, random) {
    const { client } = this;
    /** @type {{requestId: string, command: Command, createdMs: number}[]} */
    let answered = [];
    const drawSeats = () =>
      random.drawItem([[0], [1], [2], [0, 1], [1, 2], [0, 2], [0, 1, 2]]).map((index) => group * GROUP_SIZE + index);
    const submit = async (/** @type {Command} */ command) => {
      const [requestId, createdMs] = [createRequestId(), getTimeMs()];
      if (random.drawInteger(10) === 0) void client.submitOnce(command, random.drawItem(client.endpoints), requestId);
      const reply = await client.submitUntilExecuted(command, home, requestId);
      if (reply && command.operation !== 'get') answered.push({ requestId, command, createdMs });
      return reply;
    };

    const runCheckout = async () => {
      const [seats, owner, action] = [drawSeats(), this.#nextOwner++, random.drawInteger(10)];
      const ttlMs = action < 3 ? 300 + random.drawInteger(2000) : 6000;
      const hold = await submit({ operation: 'hold', seats, owner, ttlMs });
      if (hold?.status !== 'OK') {
        if (action === 0) await submit({ operation: random.drawItem(['release', 'purchase', 'refund']), seats, owner });
        return;
      }
      if (action === 0) return;
      // A purchase near the expiry.
      if (action === 1) await sleep(Math.max(0, ttlMs - 600 + random.drawInteger(1200)));
      if (action === 2) await submit({ operation: 'extend', seats, owner, ttlMs: 1500 });
      if (action === 3) await submit({ operation: 'release', seats: drawSeats(), owner });
      if (action >= 3 && action < 7) return void (await submit({ operation: 'release', seats, owner }));
      if ((await submit({ operation: 'purchase', seats, owner }))?.status !== 'OK') return;
      if (action === 7) await submit({ operation: 'purchase', seats, owner });
      // Without the refund, the group would be sold out within seconds.
      while (!(await submit({ operation: 'refund', seats, owner })) && this.#isRunning);
    };

    while (this.#isRunning) {
      answered = answered.filter(({ createdMs }) => getTimeMs() - createdMs < MAX_REPLAY_AGE_MS);
      const action = random.drawInteger(20);
      if (action < 6) {
        await submit({ operation: 'get', seats: [random.drawItem(drawSeats())] });
      } else if (action < 9 && answered.length > 0) {
        const { requestId, command } = random.drawItem(answered);
        const payload = action === 8 ? { ...command, seats: drawSeats(), owner: this.#nextOwner++ } : command;
        await client.submitOnce(
          payload,
          random.drawItem(client.endpoints.filter((replica) => replica !== home)),
          requestId,
        );
      } else {
        await runCheckout();
      }
    }
  }

  /** @param {Random} random */
  async #runProbes(random) {
    const { client } = this;
    const probes = [];
    while (this.#isRunning) {
      const [replica, otherReplica] = random.shuffleItems(client.endpoints);
      const [action, requestId] = [random.drawInteger(10), createRequestId()];
      const hold = this.#createHoldOnNewSeat();
      if (action < 4) {
        probes.push(client.submitOnce(hold, replica));
      } else if (action < 9) {
        const purchase = async () => {
          const { seats, owner } = hold;
          const { reply } = await client.submitWithFailover({ operation: 'purchase', seats, owner }, otherReplica);
          if (reply?.status === 'OK') this.#soldSeats.push(...seats);
        };
        probes.push(
          client
            .submitWithFailover(hold, replica)
            .then((attempt) => (attempt.reply?.status === 'OK' ? purchase() : undefined)),
        );
      } else {
        // Two regions race for one request ID, with commands that share no seat.
        probes.push(client.submitUntilExecuted(hold, replica, requestId));
        probes.push(client.submitUntilExecuted(this.#createHoldOnNewSeat(), otherReplica, requestId));
      }
      // Fans avoid a replica in a minority, so its reads come from here.
      probes.push(client.submitOnce({ operation: 'get', seats: hold.seats }, otherReplica));
      await sleep(PROBE_INTERVAL_MS);
    }
    await Promise.all(probes);
  }

  /** Repeats holds while their request IDs enter or leave the retry window. @param {Random} random */
  async #runWindowProbes(random) {
    const repeatHold = async (/** @type {number} */ offsetMs, /** @type {Endpoint[]} */ replicas) => {
      const [hold, requestId] = [this.#createHoldOnNewSeat(), createRequestId(Date.now() + offsetMs)];
      for (const replica of replicas) {
        await this.client.submitOnce(hold, replica, requestId);
        if (offsetMs > 0) await sleep(500);
      }
    };
    const probes = [];
    while (this.#isRunning) {
      const offsetsMs = [
        MAX_ID_LEAD_MS - 500 + random.drawInteger(2500),
        -RETRY_WINDOW_MS - 200 + random.drawInteger(800),
      ];
      probes.push(repeatHold(random.drawItem(offsetsMs), random.shuffleItems(this.client.endpoints)));
      await sleep(WINDOW_PROBE_INTERVAL_MS);
    }
    await Promise.all(probes);
  }
}
