import type { IncomingHttpHeaders } from "node:http";

/** Adds the time for which a proxy's cache has stored the response. */
export function addCacheAge(stalenessMs: number, headers: IncomingHttpHeaders): number {
  return stalenessMs + 1000 * (Number(headers.age) || 0);
}
