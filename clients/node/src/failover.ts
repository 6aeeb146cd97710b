import { setImmediate as pollSockets } from "node:timers/promises";
import { type Attempt, classifyAttempt, type HttpCall } from "./attempt.js";
import { CursorExpiredError, InvalidRequestError, type SeatlogError, UnavailableError } from "./errors.js";
import { MemberList } from "./members.js";
import type { HttpRequest, Replica } from "./replica.js";
import { isCopyUseless, Transfer } from "./transfer.js";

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
/** The fraction of its timeout after which a call leaves a backlog. Sent later, it would probably end as unknown. */
const MAX_BACKLOG_FRACTION = 0.75;

type Refusal = Extract<Attempt<never>, { kind: "refused" }>;

/** The state of one replica within one call. */
interface Target {
  readonly replica: Replica;
  /** The attempt that is queued or sent, and has no result yet. */
  request?: HttpRequest | undefined;
  isSent: boolean;
  /** The large response of that attempt. */
  transfer?: Transfer | undefined;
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
    const lifetime = { hasEnded: false };
    try {
      return await this.#runAttempts(call, lifetime);
    } finally {
      lifetime.hasEnded = true;
    }
  }

  async #runAttempts<T>(
    call: HttpCall<T>,
    lifetime: { readonly hasEnded: boolean },
  ): Promise<Exclude<Attempt<T>, { kind: "rejected" }>> {
    const headers = this.#createHeaders(call);
    const waitMs = call.waitMs ?? 0;
    const waitEndMs = performance.now() + waitMs;
    const deadlineMs = waitEndMs + this.#timeoutMs;
    const backlogDeadlineMs = performance.now() + this.#timeoutMs * MAX_BACKLOG_FRACTION;
    const targets = this.#rankTargets(waitMs > 0);
    this.#members.queryIfDue(headers);
    const completed: [Target, Attempt<T>][] = [];
    let notifyChange = () => {};
    let hedgeAtMs = 0;
    let attemptCount = 0;
    let unknownCause: string | undefined;
    let refusal: Refusal | undefined;
    let rejection: SeatlogError | undefined;
    let unusableId: Extract<Attempt<T>, { kind: "unknown" }> | undefined;

    const listTransfers = () => targets.flatMap(({ transfer }) => transfer ?? []);
    const startAttempt = (target: Target) => {
      let isCancelled = false;
      const formatPath = attemptCount++ > 0 ? call.formatRetryPath : undefined;
      const attemptWaitMs = formatPath ? Math.max(0, Math.floor(waitEndMs - performance.now())) : waitMs;
      target.isSent = false;
      target.request = {
        path: formatPath?.(attemptWaitMs) ?? call.path,
        body: call.body,
        headers,
        timeoutMs: ATTEMPT_TIMEOUT_MS + attemptWaitMs,
        onSent: () => {
          target.isSent = true;
          hedgeAtMs = performance.now() + this.#hedgeDelayMs + attemptWaitMs;
          withdrawAttempts(targets);
          notifyChange();
        },
        onProgress: (receivedBytes, totalBytes) => {
          // The response to a command is its only evidence.
          if (call.body !== undefined) return true;
          const isUseless =
            target.transfer?.isOutrun(listTransfers(), performance.now(), deadlineMs) ??
            isCopyUseless(listTransfers(), deadlineMs);
          isCancelled ||= lifetime.hasEnded || isUseless;
          if (!isCancelled) (target.transfer ??= new Transfer()).recordProgress(receivedBytes, totalBytes);
          return !isCancelled;
        },
        // It also runs after the call has ended, so that a late response ends the suspicion.
        onResult: (result) => {
          const isSlow = target.transfer?.isOnSchedule(performance.now(), deadlineMs) === false;
          target.transfer = undefined;
          if (isCancelled) {
            target.request = undefined;
            target.notBeforeMs = performance.now();
            target.replica.suspectedUntilMs = isSlow ? performance.now() + SUSPICION_MS : 0;
            notifyChange();
            return;
          }
          const attempt = classifyAttempt(call, target.replica.url, result);
          recordAttempt(target.replica, attempt);
          completed.push([target, attempt]);
          notifyChange();
        },
      };
      hedgeAtMs = performance.now() + this.#hedgeDelayMs;
      target.replica.enqueueRequest(target.request);
    };

    for (;;) {
      const nowMs = performance.now();
      for (const [target, attempt] of completed.splice(0)) {
        if (attempt.kind === "answered") {
          withdrawAttempts(targets);
          return attempt;
        }
        target.request = undefined;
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
          if (!rejection || !(attempt.error instanceof UnavailableError)) rejection = attempt.error;
          // Replicas can differ in their tokens and their retention, but not in what is valid.
          for (const other of rejection instanceof InvalidRequestError ? targets : [target])
            other.remainingRefusals = 0;
        }
        target.notBeforeMs = nowMs + delayMs * (1 + Math.random() / 2);
      }

      const pending = targets.filter((target) => target.request);
      const sent = pending.find((target) => target.isSent);
      const isUnresolved = call.body !== undefined && unknownCause !== undefined;
      // With an unusable ID, only an attempt that is still open can return the result.
      const [next] = targets
        .filter((target) => !unusableId && !target.request && (target.remainingRefusals > 0 || isUnresolved))
        .sort((first, second) => first.notBeforeMs - second.notBeforeMs);
      const isInBacklog = !sent && !isUnresolved && pending.some(({ replica }) => replica.hasBacklog);
      const stallAtMs = call.hasUnboundedResponse ? listTransfers().map((transfer) => transfer.stallAtMs) : [];
      const extendedDeadlineMs = Math.max(deadlineMs, ...stallAtMs);
      const endAtMs = isInBacklog ? backlogDeadlineMs : extendedDeadlineMs;
      if (nowMs >= endAtMs || this.#isClosed || (!next && pending.length === 0)) {
        const queued = pending.find((target) => !target.isSent);
        if (queued) refusal = createLocalRefusal(queued.replica, nowMs - queued.replica.backlogAnswerMs < SUSPICION_MS);
        withdrawAttempts(targets);
        if (unusableId) return unusableId;
        const cause = sent ? `${sent.replica.url.host}: no response in time` : unknownCause;
        const mayHaveExecuted = call.body !== undefined && cause !== undefined;
        // A replica that has not answered may still have the changes.
        const lacksChanges = rejection instanceof CursorExpiredError || rejection instanceof UnavailableError;
        const isInconclusive = lacksChanges && (refusal ?? cause) !== undefined;
        if (rejection && !mayHaveExecuted && !isInconclusive) throw rejection;
        if (cause !== undefined) return { kind: "unknown", cause };
        return refusal ?? { kind: "refused", status: "OVERLOADED", retryAfterMs: 0, cause: "no attempt in time" };
      }

      // While a replica answers a backlog, the delay is this client's own, and a hedge would add to it.
      const backlogAnswerMs = Math.max(...pending.map(({ replica }) => replica.backlogAnswerMs));
      const dueAtMs = hedgeAtMs > 0 ? Math.max(hedgeAtMs, backlogAnswerMs + this.#hedgeDelayMs) : 0;
      const copyAtMs = isCopyUseless(listTransfers(), deadlineMs) ? nowMs + this.#hedgeDelayMs : 0;
      const startAtMs = next && nowMs < deadlineMs ? Math.max(next.notBeforeMs, dueAtMs, copyAtMs) : Infinity;
      if (next && startAtMs <= nowMs) {
        if (hedgeAtMs > 0) for (const { replica } of pending) replica.suspectedUntilMs = nowMs + SUSPICION_MS;
        startAttempt(next);
      } else {
        let timer: NodeJS.Timeout | undefined;
        const wakeAtMs = Math.min(startAtMs, nowMs < backlogDeadlineMs ? backlogDeadlineMs : extendedDeadlineMs);
        await new Promise<void>((resolve) => {
          notifyChange = resolve;
          // Timers run before input, so after a long turn of the event loop the response may be in its socket.
          timer = setTimeout(() => void pollSockets().then(resolve), wakeAtMs - nowMs);
        });
        clearTimeout(timer);
      }
    }
  }

  /** A long poll would lose its whole wait at a silent replica, so it ignores that a suspicion has ended. */
  #rankTargets(isLongPoll: boolean): Target[] {
    const nowMs = performance.now();
    const getRank = ({ suspectedUntilMs }: Replica) =>
      isLongPoll ? suspectedUntilMs : Number(suspectedUntilMs > nowMs);
    return this.#members.replicas
      .toSorted((first, second) => getRank(first) - getRank(second))
      .map((replica) => ({ replica, isSent: false, notBeforeMs: 0, remainingRefusals: MAX_REFUSALS_PER_REPLICA }));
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

/** Takes the attempts of a call that still wait for a connection out of their queues. */
function withdrawAttempts(targets: readonly Target[]): void {
  for (const target of targets) {
    if (target.request && target.replica.withdrawRequest(target.request)) {
      target.request = undefined;
      target.notBeforeMs = performance.now();
    }
  }
}

function createLocalRefusal(replica: Replica, isOverloaded: boolean): Refusal {
  const cause = `${replica.url.host}: no free connection in time`;
  return { kind: "refused", status: isOverloaded ? "OVERLOADED" : "NO_QUORUM", retryAfterMs: RETRY_DELAY_MS, cause };
}

function recordAttempt(replica: Replica, attempt: Attempt<unknown>): void {
  const isFaulty =
    (attempt.kind === "unknown" && !attempt.status) || (attempt.kind === "refused" && attempt.status === "NO_QUORUM");
  replica.suspectedUntilMs = isFaulty ? performance.now() + SUSPICION_MS : 0;
  if (!isFaulty && replica.hasBacklog) replica.backlogAnswerMs = performance.now();
}
