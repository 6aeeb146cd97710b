import { randomUUID } from 'node:crypto';
import http from 'node:http';
import { setTimeout as sleep } from 'node:timers/promises';
import { getTimeMs, mayHaveExecuted } from './history.js';

/** @import {Attempt, Call, Command} from './history.js' */
/** @typedef {{name: string, httpPort: number, grpcPort: number}} Endpoint */

// The first two are the defaults in docs/client.md.
const SILENCE_TIMEOUT_MS = 1000;
const ATTEMPT_TIMEOUT_MS = 1800;
const RESPONSE_TIMEOUT_MS = 20_000;
/** Retries end well within the 60 s retry window. */
export const RETRY_TIMEOUT_MS = 35_000;

const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 1024 });
/** @type {Record<number, Attempt['outcome']>} */
const OUTCOMES = { 200: 'executed', 400: 'invalid', 429: 'refused', 503: 'refused', 504: 'unknown' };

export function createRequestId(timeMs = Date.now()) {
  const hex = timeMs.toString(16).padStart(12, '0');
  return `${hex.slice(0, 8)}-${hex.slice(8)}-7${randomUUID().slice(15)}`;
}

/**
 * Sends a POST if there is a `body`, otherwise a GET. A transport error or a proxy's response has the status 0.
 * @param {Endpoint} endpoint @param {string} path @param {string} [body]
 * @returns {Promise<{httpStatus: number, text: string}>}
 */
export function sendHttpRequest(endpoint, path, body) {
  return new Promise((resolve) => {
    const reportError = (/** @type {NodeJS.ErrnoException} */ error) =>
      resolve({ httpStatus: 0, text: `${error.code}` });
    const method = body === undefined ? 'GET' : 'POST';
    const options = { host: '127.0.0.1', port: endpoint.httpPort, path, method, agent, timeout: RESPONSE_TIMEOUT_MS };
    const request = http.request(options, (response) => {
      let text = '';
      response.on('data', (chunk) => (text += chunk)).on('error', reportError);
      const isFromReplica = 'seatlog-response' in response.headers;
      response.on('end', () =>
        resolve(
          isFromReplica ? { httpStatus: Number(response.statusCode), text } : { httpStatus: 0, text: 'FOREIGN_RESPONSE' },
        ),
      );
    });
    request
      .on('timeout', () => request.destroy())
      .on('error', reportError)
      .end(body);
  });
}

/** Records every attempt. It learns the health of the replicas only from their responses. */
export class Client {
  /** @type {Call[]} */
  calls = [];
  /** @type {Map<Endpoint, number>} */
  #lastExecutedMs = new Map();
  /** @type {Set<Promise<void>>} */
  #pendingAttempts = new Set();

  /** @param {Endpoint[]} endpoints */
  constructor(endpoints) {
    this.endpoints = endpoints;
  }

  /** Sends one attempt. @param {Command} command @param {Endpoint} endpoint */
  async submitOnce(command, endpoint, requestId = createRequestId()) {
    const call = this.#recordCall(requestId, command, false);
    await this.#startAttempt(call, endpoint);
    return call.attempts[0];
  }

  /**
   * Fails over under one request ID. A refusal is final only while no other attempt may have executed.
   * @param {Command} command @param {Endpoint} home
   * @returns {Promise<Attempt>} The executed attempt, or else the last one.
   */
  async submitWithFailover(command, home, requestId = createRequestId(), retriesRefusals = false) {
    const call = Object.assign(this.#recordCall(requestId, command, true), { retriesRefusals });
    const deadlineMs = getTimeMs() + RETRY_TIMEOUT_MS;
    const homeIndex = this.endpoints.indexOf(home);
    const preferred = [...this.endpoints.slice(homeIndex), ...this.endpoints.slice(0, homeIndex)];
    let untried = preferred;
    const findExecuted = () => call.attempts.find((attempt) => attempt.outcome === 'executed');
    for (;;) {
      const endpoint = untried.find((candidate) => !this.#isSilent(candidate)) ?? untried[0];
      untried = untried.filter((candidate) => candidate !== endpoint);
      const completion = this.#startAttempt(call, endpoint);
      const attempt = call.attempts[call.attempts.length - 1];
      while (attempt.endedMs === undefined && !findExecuted()) {
        const timeoutMs = this.#isSilent(endpoint) ? SILENCE_TIMEOUT_MS : ATTEMPT_TIMEOUT_MS;
        if (getTimeMs() - attempt.sentMs >= timeoutMs) break;
        await Promise.race([completion, sleep(100)]);
      }
      const isRefused = attempt.outcome === 'refused' && !call.attempts.some(mayHaveExecuted);
      if (findExecuted() || isRefused || getTimeMs() > deadlineMs) return findExecuted() ?? attempt;
      if (untried.length === 0) {
        untried = preferred;
        await sleep(attempt.reply?.retryAfterMs ?? 400);
      }
    }
  }

  /** Also retries refusals, in the next region. @param {Command} command @param {Endpoint} home */
  async submitUntilExecuted(command, home, requestId = createRequestId()) {
    const deadlineMs = getTimeMs() + RETRY_TIMEOUT_MS / 2;
    for (let index = this.endpoints.indexOf(home); ; index++) {
      const attempt = await this.submitWithFailover(
        command,
        this.endpoints[index % this.endpoints.length],
        requestId,
        true,
      );
      if (attempt.outcome === 'executed') return attempt.reply;
      if (getTimeMs() > deadlineMs) return undefined;
      await sleep(attempt.reply?.retryAfterMs ?? 400);
    }
  }

  async awaitPendingAttempts() {
    await Promise.all(this.#pendingAttempts);
  }

  /** @param {Endpoint} endpoint */
  #isSilent(endpoint) {
    return getTimeMs() - (this.#lastExecutedMs.get(endpoint) ?? 0) > SILENCE_TIMEOUT_MS;
  }

  /** @param {string} requestId @param {Command} command @param {boolean} hasFailover */
  #recordCall(requestId, command, hasFailover) {
    /** @type {Call} */
    const call = { requestId, command, hasFailover, attempts: [] };
    this.calls.push(call);
    return call;
  }

  /** @param {Call} call @param {Endpoint} endpoint */
  #startAttempt({ requestId, command, attempts }, endpoint) {
    /** @type {Attempt} */
    const attempt = { replica: endpoint.name, sentMs: getTimeMs(), outcome: 'unknown' };
    attempts.push(attempt);
    const response =
      command.operation === 'get'
        ? sendHttpRequest(endpoint, `/v1/seats/${command.seats[0]}`)
        : sendHttpRequest(endpoint, '/v1/commands', JSON.stringify({ requestId, ...command }));
    const completion = response.then(({ httpStatus, text }) => {
      attempt.endedMs = getTimeMs();
      attempt.httpStatus = httpStatus;
      attempt.reply = text.startsWith('{') ? JSON.parse(text) : { error: text };
      if (httpStatus !== 0) attempt.outcome = OUTCOMES[httpStatus] ?? 'unexpected';
      else if (text === 'ECONNREFUSED') attempt.outcome = 'unsent';
      this.#lastExecutedMs.set(endpoint, attempt.outcome === 'executed' ? attempt.endedMs : 0);
      this.#pendingAttempts.delete(completion);
    });
    this.#pendingAttempts.add(completion);
    return completion;
  }
}
