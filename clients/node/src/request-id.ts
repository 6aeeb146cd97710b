import { randomUUID } from "node:crypto";

/** Returns a UUIDv7 with the current time. */
export function createRequestId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/** Returns 0 for a malformed ID, which the replica then rejects. */
export function getRequestTimeMs(requestId: string): number {
  return Number.parseInt(requestId.replace("-", "").slice(0, 12), 16) || 0;
}
