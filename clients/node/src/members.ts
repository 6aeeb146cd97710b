import { isIPv6 } from "node:net";
import { createSecureContext, type SecureContext } from "node:tls";
import { parseJson } from "./json.js";
import { type HttpResponse, Replica, type TransportFailure } from "./replica.js";

const FIRST_QUERY_DELAY_MS = 1000;
const QUERY_INTERVAL_MS = 10_000;

interface Member {
  readonly id: number;
  readonly host: string;
  readonly httpPort: number;
}

interface MembersResponse {
  readonly clusterId: string;
  readonly epoch: number;
  readonly self: Member;
  readonly members: readonly Member[];
}

/** The replicas of a client, which follow the members of the cluster. */
export class MemberList {
  replicas: readonly Replica[];
  /** Makes a replica of an earlier epoch refuse the request. */
  epochHeaders: Readonly<Record<string, string>> = {};
  readonly #secureContext: SecureContext;
  /** The origins that have been members. Any other endpoint can be a proxy or a read replica, and stays. */
  readonly #memberOrigins = new Set<string>();
  /** The caller has left out the members with lower IDs on purpose. */
  #firstNewId: number | undefined;
  #latest: MembersResponse | undefined;
  #queryAtMs = performance.now() + FIRST_QUERY_DELAY_MS;
  #isClosed = false;

  constructor(endpoints: readonly string[], ca: string | Buffer | undefined) {
    this.#secureContext = createSecureContext({ ca });
    this.replicas = endpoints.map((endpoint) => new Replica(endpoint, this.#secureContext));
  }

  /** Asks every endpoint in the background, since any one can be dead, cut off, a reader or a proxy. */
  queryIfDue(headers: Record<string, string>): void {
    if (performance.now() < this.#queryAtMs) return;
    this.#queryAtMs = performance.now() + FIRST_QUERY_DELAY_MS;
    // A malformed answer changes nothing, and the next query follows anyway.
    for (const source of this.replicas) this.#queryMembers(source, headers).catch(() => undefined);
  }

  async #queryMembers(source: Replica, headers: Record<string, string>): Promise<void> {
    const result = await new Promise<HttpResponse | TransportFailure>((onResult) => {
      source.enqueueRequest({ path: "/v1/members", headers, timeoutMs: QUERY_INTERVAL_MS, onResult });
    });
    if ("error" in result || result.statusCode === 503) return;
    this.#queryAtMs = performance.now() + QUERY_INTERVAL_MS;
    if (result.statusCode === 200 && result.headers["seatlog-response"] !== undefined && !this.#isClosed) {
      this.#applyResponse(source.url, parseJson(result.body) as MembersResponse);
    }
  }

  #applyResponse(source: URL, response: MembersResponse): void {
    const { clusterId, epoch, members } = response;
    if (epoch === 0 || (clusterId === this.#latest?.clusterId && epoch < this.#latest.epoch)) return;
    this.#latest = response;
    this.epochHeaders = epoch === 1 ? {} : { "seatlog-min-epoch": `${clusterId}/${epoch}` };
    const formatOrigin = ({ host, httpPort }: Member) =>
      new URL(`${source.protocol}//${isIPv6(host) ? `[${host}]` : host}:${httpPort}`).origin;
    // The client is behind a proxy, or uses other names.
    if (formatOrigin(response.self) !== source.origin) return;

    // After an earlier change, a list of endpoints may be outdated. A single one is a choice.
    this.#firstNewId ??= epoch > 1 && this.replicas.length > 1 ? 0 : Math.max(...members.map(({ id }) => id)) + 1;
    const firstNewId = this.#firstNewId;
    const origins = members.map(formatOrigin);
    for (const origin of [source.origin, ...origins]) this.#memberOrigins.add(origin);
    const kept = this.replicas.filter(
      ({ url }) => origins.includes(url.origin) || !this.#memberOrigins.has(url.origin),
    );
    const hasMember = kept.some(({ url }) => origins.includes(url.origin));
    const added = members
      .filter(({ id }) => id >= firstNewId || !hasMember)
      .map(formatOrigin)
      .filter((origin) => !kept.some(({ url }) => url.origin === origin));
    for (const replica of this.replicas) if (!kept.includes(replica)) replica.closeIdleConnections();
    this.replicas = [...kept, ...added.map((origin) => new Replica(origin, this.#secureContext))];
  }

  close(): void {
    this.#isClosed = true;
    for (const replica of this.replicas) replica.close();
  }
}
