import { type Attempt, classifyAttempt, type HttpCall } from "./attempt.js";
import { CursorExpiredError, InvalidRequestError, type SeatlogError } from "./errors.js";
import { MemberList } from "./members.js";
import type { Replica, TransportFailure } from "./replica.js";

export interface ClientOptions {
  /** The replicas' HTTP URLs, nearest first. List a load balancer twice to hedge through it. */
  readonly endpoints: readonly string[];
  /** A function is called for each request, so that the token can be rotated. */
  readonly token?: string | (() => string);
  /** The content of the cluster's ca.pem. Default: the system's authorities. */
  readonly ca?: string | Buffer;
  /** The limit of a call with all its retries. Keep it below the cluster's retry window. Default: 10,000. */
  readonly timeoutMs?: number;
  /** After this time without a response, the next replica also gets the request. Default: 250. */
  readonly hedgeDelayMs?: number;
}

const ATTEMPT_TIMEOUT_MS = 4000;
const SUSPICION_MS = 5000;
const RETRY_DELAY_MS = 200;
/** Further retries would add to an overload. */
const MAX_REFUSALS_PER_REPLICA = 3;

/** The state of one replica within one call. */
interface Target {
  readonly replica: Replica;
  isPending: boolean;
  notBeforeMs: number;
  remainingRefusals: number;
}

/** Sends a request to one replica after the other, until one answers. */
export class Failover {
  readonly #members: MemberList;
  readonly #token: ClientOptions["token"];
  readonly #timeoutMs: number;
  readonly #hedgeDelayMs: number;
  #isClosed = false;

  constructor({ endpoints, token, ca, timeoutMs = 10_000, hedgeDelayMs = 250 }: ClientOptions) {
    if (endpoints.length === 0) throw new TypeError("endpoints is empty; expected at least one URL");
    for (const [name, value] of Object.entries({ timeoutMs, hedgeDelayMs })) {
      if (!(value > 0 && value < 2 ** 31)) throw new RangeError(`${name} is ${value}; expected 1 to 2^31 - 1`);
    }
    this.#members = new MemberList(endpoints, ca);
    const plaintext = this.#members.replicas.find(
      ({ url }) => url.protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1])$/.test(url.hostname),
    );
    if (token !== undefined && plaintext) {
      throw new TypeError(`endpoint is "${plaintext.url.href}"; expected https or loopback, because there is a token`);
    }
    this.#token = token;
    this.#timeoutMs = timeoutMs;
    this.#hedgeDelayMs = hedgeDelayMs;
  }

  /** Returns the first answer. Otherwise a command is unknown if any attempt is, and else refused or rejected. */
  async sendCall<T>(call: HttpCall<T>): Promise<Exclude<Attempt<T>, { kind: "rejected" }>> {
    const headers = this.#createHeaders(call);
    const waitMs = call.waitMs ?? 0;
    const deadlineMs = performance.now() + this.#timeoutMs + waitMs;
    const targets = this.#rankTargets();
    this.#members.queryIfDue(headers);
    const completed: [Target, Attempt<T>][] = [];
    let notifyCompletion = () => {};
    let hedgeAtMs = 0;
    let unknownCause: string | undefined;
    let refusal: Extract<Attempt<T>, { kind: "refused" }> | undefined;
    let rejection: SeatlogError | undefined;
    let unusableId: Extract<Attempt<T>, { kind: "unknown" }> | undefined;

    for (;;) {
      const nowMs = performance.now();
      for (const [target, attempt] of completed.splice(0)) {
        if (attempt.kind === "answered") return attempt;
        target.isPending = false;
        hedgeAtMs = 0;
        let delayMs = RETRY_DELAY_MS;
        if (attempt.kind === "unknown") {
          unknownCause = attempt.cause;
          if (attempt.status) unusableId = attempt;
        } else if (attempt.kind === "refused") {
          refusal = attempt;
          target.remainingRefusals--;
          delayMs = attempt.retryAfterMs || delayMs;
        } else {
          rejection = attempt.error;
          // Replicas can differ in their tokens and their retention, but not in what is valid.
          for (const other of rejection instanceof InvalidRequestError ? targets : [target])
            other.remainingRefusals = 0;
        }
        target.notBeforeMs = nowMs + delayMs * (1 + Math.random() / 2);
      }

      const pending = targets.filter((target) => target.isPending);
      const isUnresolved = call.body !== undefined && unknownCause !== undefined;
      // With an unusable ID, only an attempt that is still open can return the result.
      const [next] = targets
        .filter((target) => !unusableId && !target.isPending && (target.remainingRefusals > 0 || isUnresolved))
        .sort((first, second) => first.notBeforeMs - second.notBeforeMs);
      if (nowMs >= deadlineMs || this.#isClosed || (!next && pending.length === 0)) {
        if (unusableId) return unusableId;
        const cause = pending[0] ? `${pending[0].replica.url.host}: no response in time` : unknownCause;
        const mayHaveExecuted = call.body !== undefined && cause !== undefined;
        // A replica that has not answered may still retain the cursor.
        const isInconclusive = rejection instanceof CursorExpiredError && (refusal ?? cause) !== undefined;
        if (rejection && !mayHaveExecuted && !isInconclusive) throw rejection;
        return cause === undefined && refusal ? refusal : { kind: "unknown", cause: cause ?? "no attempt in time" };
      }

      const startAtMs = next ? Math.max(next.notBeforeMs, hedgeAtMs) : Infinity;
      if (next && startAtMs <= nowMs) {
        if (hedgeAtMs > 0) for (const { replica } of pending) replica.suspectedUntilMs = nowMs + SUSPICION_MS;
        next.isPending = true;
        hedgeAtMs = nowMs + this.#hedgeDelayMs + waitMs;
        void sendAttempt(next.replica, call, headers).then((attempt) => {
          completed.push([next, attempt]);
          notifyCompletion();
        });
      } else {
        let timer: NodeJS.Timeout | undefined;
        await new Promise<void>((resolve) => {
          notifyCompletion = resolve;
          timer = setTimeout(resolve, Math.min(startAtMs, deadlineMs) - nowMs);
        });
        clearTimeout(timer);
      }
    }
  }

  #rankTargets(): Target[] {
    const nowMs = performance.now();
    return this.#members.replicas
      .toSorted((first, second) => Number(first.suspectedUntilMs > nowMs) - Number(second.suspectedUntilMs > nowMs))
      .map((replica) => ({ replica, isPending: false, notBeforeMs: 0, remainingRefusals: MAX_REFUSALS_PER_REPLICA }));
  }

  #createHeaders(call: HttpCall<unknown>): Record<string, string> {
    if (this.#isClosed) throw new Error("the client is closed");
    const token = (typeof this.#token === "function" ? this.#token() : this.#token)?.trim();
    if (token !== undefined && !/^[!-~]+$/.test(token)) {
      throw new TypeError("token must be one line of printable ASCII characters without spaces");
    }
    return {
      ...this.#members.epochHeaders,
      ...(token !== undefined && { authorization: `Bearer ${token}` }),
      ...(call.body !== undefined && { "content-type": "application/json" }),
    };
  }

  close(): void {
    this.#isClosed = true;
    this.#members.close();
  }
}

/** An attempt continues after its call has ended, so that a late response ends the suspicion. */
async function sendAttempt<T>(replica: Replica, call: HttpCall<T>, headers: Record<string, string>) {
  const result = await replica
    .sendRequest(call.path, call.body, headers, ATTEMPT_TIMEOUT_MS + (call.waitMs ?? 0))
    // Node.js throws for invalid options before it sends anything, and nobody would catch that.
    .catch((error: unknown): TransportFailure => ({ error: new Error(String(error)), stage: "unsent" }));
  const attempt = classifyAttempt(call, replica.url, result);
  const isFaulty =
    (attempt.kind === "unknown" && !attempt.status) || (attempt.kind === "refused" && attempt.status === "NO_QUORUM");
  replica.suspectedUntilMs = isFaulty ? performance.now() + SUSPICION_MS : 0;
  return attempt;
}
