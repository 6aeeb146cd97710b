import type { HttpCall } from "./attempt.js";
import { addCacheAge } from "./cache-age.js";
import { UnavailableError } from "./errors.js";
import { type ClientOptions, Failover } from "./failover.js";
import { formatInteger, formatJson, parseJson } from "./json.js";
import type { HttpResponse } from "./replica.js";
import { createRequestId, getRequestTimeMs } from "./request-id.js";
import { SeatMap } from "./seat-map.js";
import type * as api from "./types.js";

const HOLD_VALIDITY_MS = 60_000;
const MAX_WAIT_MS = 20_000;

type ExpectedFields = Readonly<Record<string, api.Id>>;
type QueryValue = string | api.Id | readonly api.Id[] | undefined;

/** Whether `result` has an expiry that has already passed on this machine's clock. */
export function isExpired(result: { readonly expiresAtMs?: number }): boolean {
  return result.expiresAtMs !== undefined && result.expiresAtMs <= Date.now();
}

/** A command executes at most once, however many replicas it is sent to. Create one client per process. */
export class SeatlogClient {
  readonly #failover: Failover;

  constructor(options: ClientOptions) {
    this.#failover = new Failover(options);
  }

  holdSeats(command: api.SeatCommand & { readonly ttlMs: number }): Promise<api.Result> {
    return this.#submitSeatCommand("hold", command);
  }

  extendSeats(command: api.SeatCommand & { readonly ttlMs: number }): Promise<api.Result> {
    return this.#submitSeatCommand("extend", command);
  }

  releaseSeats(command: api.SeatCommand): Promise<api.Result> {
    return this.#submitSeatCommand("release", command);
  }

  purchaseSeats(command: api.SeatCommand): Promise<api.Result> {
    return this.#submitSeatCommand("purchase", command);
  }

  refundSeats(command: api.SeatCommand): Promise<api.Result> {
    return this.#submitSeatCommand("refund", command);
  }

  createEvent(command: api.NewEvent): Promise<api.Result> {
    return this.#submitCommand("/v1/events", command);
  }

  openEvent(command: api.EventCommand & { readonly opensAtMs?: number }): Promise<api.Result> {
    return this.#submitEventCommand("open", command);
  }

  closeEvent(command: api.EventCommand): Promise<api.Result> {
    return this.#submitEventCommand("close", command);
  }

  cancelEvent(command: api.EventCommand): Promise<api.Result> {
    return this.#submitEventCommand("cancel", command);
  }

  archiveEvent(command: api.EventCommand): Promise<api.Result> {
    return this.#submitEventCommand("archive", command);
  }

  blockSeats(command: api.ChannelCommand): Promise<api.Result> {
    return this.#submitEventCommand("block", command);
  }

  unblockSeats(command: api.ChannelCommand): Promise<api.Result> {
    return this.#submitEventCommand("unblock", command);
  }

  async retireLimitGroup(command: api.Command & { readonly limitGroup: api.Id }): Promise<api.Result> {
    return this.#submitCommand(`/v1/limit-groups/${formatInteger(command.limitGroup, "limitGroup")}/retire`, command);
  }

  importCarts(command: api.Command & { readonly carts: readonly api.CartContent[] }): Promise<api.Result> {
    return this.#submitCommand("/v1/imports", command);
  }

  holdCart(command: api.CartHold): Promise<api.Result> {
    const requestId = command.requestId ?? createRequestId();
    // It follows from the ID, so that a repeated call has the same payload.
    const notAfterMs = command.notAfterMs ?? getRequestTimeMs(requestId) + HOLD_VALIDITY_MS;
    const hold: api.CartHold = { ...command, requestId, notAfterMs };
    return this.#submitCartCommand("hold", hold);
  }

  extendCart(command: api.VersionedCartCommand & { readonly ttlMs: number }): Promise<api.Result> {
    return this.#submitCartCommand("extend", command);
  }

  releaseCart(command: api.CartCommand): Promise<api.Result> {
    return this.#submitCartCommand("release", command);
  }

  purchaseCart(command: api.CartCommand): Promise<api.Result> {
    return this.#submitCartCommand("purchase", command);
  }

  refundCart(command: api.CartCommand): Promise<api.Result> {
    return this.#submitCartCommand("refund", command);
  }

  transferCart(command: api.VersionedCartCommand & { readonly newOwner: api.Id }): Promise<api.Result> {
    return this.#submitCartCommand("transfer", command);
  }

  exchangeCart(
    command: api.VersionedCartCommand & { readonly items: readonly api.CartItem[]; readonly channel?: string },
  ): Promise<api.Result> {
    return this.#submitCartCommand("exchange", command);
  }

  /** `event` is optional if the cart has one event. */
  scanCart(command: api.CartCommand & { readonly event?: api.Id }): Promise<api.Result> {
    return this.#submitCartCommand("scan", command);
  }

  /** A linearizable read. */
  async getSeat(seat: number): Promise<api.Seat> {
    const path = `/v1/seats/${formatInteger(seat, "seat")}`;
    return this.#readValue({ path, parseResponse: (response) => parseBody<api.Seat>(response, { seat }) });
  }

  async getSeatMap(range: { readonly firstSeat?: number; readonly seatCount?: number } = {}): Promise<SeatMap> {
    const path = `/v1/seat-map${formatQuery(range)}`;
    return this.#readValue({ path, parseResponse: ({ body, headers }) => new SeatMap(body, headers) });
  }

  /** A linearizable read. Resolves to undefined unless the owner has this cart. */
  async findCart({ cartId, owner, events }: api.CartRef): Promise<api.Cart | undefined> {
    return this.#findValue(`/v1/carts/${formatInteger(cartId, "cartId")}${formatQuery({ owner, events })}`, {
      cartId,
      owner,
    });
  }

  async findEvent(eventId: api.Id, options: api.StaleRead = {}): Promise<api.EventInfo | undefined> {
    return this.#findValue(`/v1/events/${formatInteger(eventId, "eventId")}${formatQuery({ ...options })}`, {
      eventId,
    });
  }

  async findSectionMap(
    eventId: api.Id,
    section: number,
    options: api.StaleRead = {},
  ): Promise<api.SectionMap | undefined> {
    const path = `/v1/events/${formatInteger(eventId, "eventId")}/sections/${formatInteger(section, "section")}`;
    return this.#findValue(path + formatQuery({ ...options }), { eventId });
  }

  async listCarts(
    owner: api.Id,
    options: api.StaleRead & { readonly after?: api.Id; readonly limit?: number } = {},
  ): Promise<api.CartPage> {
    const path = `/v1/owners/${formatInteger(owner, "owner")}/carts${formatQuery({ ...options })}`;
    return this.#readValue({ path, parseResponse: parseBody<api.CartPage> });
  }

  /** Returns one page of the successful changes. */
  async readChanges(query: api.ChangeQuery): Promise<api.ChangePage> {
    // The caller may reuse its query before a retry.
    const snapshot = structuredClone({ ...query });
    const formatPath = (waitMs: number | undefined) => `/v1/changes${formatQuery({ ...snapshot, waitMs })}`;
    // The replica rejects a value out of range. An untyped caller can pass a string.
    const waitMs = Math.min(Math.max(Number.parseInt(String(query.waitMs)) || 0, 0), MAX_WAIT_MS);
    return this.#readValue({
      path: formatPath(query.waitMs),
      waitMs,
      formatRetryPath: String(waitMs) === String(query.waitMs) ? formatPath : undefined,
      hasUnboundedResponse: true,
      parseResponse: parseBody<api.ChangePage>,
    });
  }

  /** Reads from the history who had a seat at a time. */
  async getOwnership(query: api.OwnershipQuery): Promise<api.Ownership> {
    const path = `/v1/ownership${formatQuery({ ...query })}`;
    return this.#readValue({ path, parseResponse: parseBody<api.Ownership> });
  }

  /** Closes all connections. Commands that have been sent end as unknown. */
  close(): void {
    this.#failover.close();
  }

  #submitSeatCommand(operation: string, command: api.SeatCommand): Promise<api.Result> {
    const fields = { ...command, operation };
    return this.#submitCommand("/v1/commands", fields);
  }

  async #submitEventCommand(operation: string, command: api.EventCommand): Promise<api.Result> {
    return this.#submitCommand(`/v1/events/${formatInteger(command.eventId, "eventId")}/${operation}`, command);
  }

  async #submitCartCommand(operation: string, command: api.CartHold | api.CartCommand): Promise<api.Result> {
    const path = `/v1/carts/${formatInteger(command.cartId, "cartId")}/${operation}`;
    if (!("state" in command)) return this.#submitCommand(path, command);
    // A cart as read has fields that no command takes.
    const omitted = { state: undefined, expiresAtMs: undefined, scannedEvents: undefined };
    return this.#submitCommand(path, { ...command, ...omitted, ...(operation !== "exchange" && { items: undefined }) });
  }

  async #submitCommand(path: string, command: api.Command): Promise<api.Result> {
    const requestId = command.requestId ?? createRequestId();
    const attempt = await this.#failover.sendCall({
      path,
      body: formatJson({ ...command, requestId }),
      parseResponse: (response) => {
        const result = parseBody<Omit<api.Executed, "outcome">>(response);
        if (result.requestId.toLowerCase() !== requestId.toLowerCase()) {
          throw new Error(`requestId is ${result.requestId}; expected ${requestId}`);
        }
        return result;
      },
    });
    switch (attempt.kind) {
      case "answered":
        return { outcome: "executed", ...attempt.value };
      case "refused":
        return {
          outcome: "refused",
          requestId,
          status: attempt.status,
          retryAfterMs: attempt.retryAfterMs,
          cause: attempt.cause,
        };
      case "unknown":
        return { outcome: "unknown", requestId, status: attempt.status ?? "OUTCOME_UNKNOWN", cause: attempt.cause };
    }
  }

  #findValue<T>(path: string, expectedFields: ExpectedFields): Promise<T | undefined> {
    const parseResponse = (response: HttpResponse) => parseBody<T>(response, expectedFields);
    return this.#readValue<T | undefined>({ path, parseResponse, missing: { value: undefined } });
  }

  async #readValue<T>(call: HttpCall<T>): Promise<T> {
    const attempt = await this.#failover.sendCall(call);
    if (attempt.kind !== "answered") throw new UnavailableError(attempt.cause);
    return attempt.value;
  }
}

// eslint-disable-next-line @typescript-eslint/no-unnecessary-type-parameters -- The route determines the type.
function parseBody<T>(response: HttpResponse, expectedFields: ExpectedFields = {}): T {
  const body = parseJson(response.body) as ExpectedFields;
  for (const [name, expected] of Object.entries(expectedFields)) {
    if (String(body[name]) !== String(expected))
      throw new Error(`${name} is ${String(body[name])}; expected ${expected}`);
  }
  const { stalenessMs } = body;
  return (
    typeof stalenessMs === "number" ? { ...body, stalenessMs: addCacheAge(stalenessMs, response.headers) } : body
  ) as T;
}

function formatQuery(parameters: Readonly<Record<string, QueryValue>>): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value === undefined) continue;
    const elements = typeof value === "object" ? value : [value];
    query.set(
      name,
      elements.map((element) => (typeof element === "string" ? element : formatInteger(element, name))).join(),
    );
  }
  return query.size === 0 ? "" : `?${query.toString()}`;
}
