import {
  AccessDeniedError,
  CursorExpiredError,
  InvalidRequestError,
  type SeatlogError,
  UnavailableError,
} from "./errors.js";
import { parseJson } from "./json.js";
import type { HttpResponse, TransportFailure } from "./replica.js";
import type { Refused, Unknown } from "./types.js";

export interface HttpCall<T> {
  readonly path: string;
  /** Only a command has one. */
  readonly body?: string;
  /** For how long the replica may delay its response on purpose. */
  readonly waitMs?: number;
  /** Gives the path of a later attempt, which may only wait for the rest of waitMs. */
  readonly formatRetryPath?: ((remainingWaitMs: number) => string) | undefined;
  /** The caller cannot limit the size of the response, so the timeout does not end its transfer. */
  readonly hasUnboundedResponse?: boolean;
  /** Converts a 200 response, and throws if it is malformed. */
  readonly parseResponse: (response: HttpResponse) => T;
  /** The value of a 404 response, which is otherwise an error. */
  readonly missing?: { readonly value: T };
}

/** What one request to one replica has shown. */
export type Attempt<T> =
  | { readonly kind: "answered"; readonly value: T }
  | { readonly kind: "rejected"; readonly error: SeatlogError }
  | {
      readonly kind: "refused";
      readonly status: Refused["status"];
      readonly retryAfterMs: number;
      readonly cause: string;
    }
  /** With a status, no further attempt with the request ID executes, but another attempt may have. */
  | { readonly kind: "unknown"; readonly status?: Unknown["status"]; readonly cause: string };

export function classifyAttempt<T>(call: HttpCall<T>, url: URL, result: HttpResponse | TransportFailure): Attempt<T> {
  if ("error" in result) {
    const cause = `${url.host}: ${result.error.message || result.error.name}`;
    if (result.stage === "untrusted") return { kind: "rejected", error: new AccessDeniedError(cause) };
    return result.stage === "sent"
      ? { kind: "unknown", cause }
      : { kind: "refused", status: "NO_QUORUM", retryAfterMs: 0, cause };
  }
  // A proxy can send any status and any body after it has forwarded the request.
  if (result.headers["seatlog-response"] === undefined) {
    return { kind: "unknown", cause: `${url.host}: HTTP ${result.statusCode}, which is not a replica's response` };
  }
  try {
    return classifyResponse(call, url, result);
  } catch (error) {
    return { kind: "unknown", cause: `${url.host}: a malformed response: ${String(error)}` };
  }
}

function classifyResponse<T>(call: HttpCall<T>, url: URL, response: HttpResponse): Attempt<T> {
  const { statusCode } = response;
  if (statusCode === 200) {
    const value = call.parseResponse(response);
    const { status } = value as { status?: string };
    return status === "REQUEST_EXPIRED" || status === "REQUEST_ID_CONFLICT"
      ? { kind: "unknown", status, cause: `${url.host}: ${status}` }
      : { kind: "answered", value };
  }
  const body = parseJson(response.body) as { error?: string; status?: string; retryAfterMs?: number };
  const message = body.error ?? body.status;
  if (message === undefined) throw new Error(`HTTP ${statusCode} has neither an error nor a status`);
  const cause = `${url.host}: ${message}`;
  if (statusCode === 429 || statusCode === 503) {
    const status = statusCode === 429 ? "OVERLOADED" : "NO_QUORUM";
    return { kind: "refused", status, retryAfterMs: body.retryAfterMs ?? 0, cause };
  }
  if (statusCode === 401 || statusCode === 403) return { kind: "rejected", error: new AccessDeniedError(cause) };
  if (statusCode === 410) return { kind: "rejected", error: new CursorExpiredError(cause) };
  // A read replica without a feed.
  if (statusCode === 501) return { kind: "rejected", error: new UnavailableError(cause) };
  // A wrong URL must not read as a missing cart.
  if (statusCode === 404 && call.missing && !message.startsWith("path is")) {
    return { kind: "answered", value: call.missing.value };
  }
  return statusCode >= 400 && statusCode < 500
    ? { kind: "rejected", error: new InvalidRequestError(message) }
    : { kind: "unknown", cause };
}
