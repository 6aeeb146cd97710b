import http from "node:http";
import https from "node:https";
import net from "node:net";
import tls from "node:tls";

/** A TLS handshake costs as much as ten requests, so a burst reuses connections while their number grows. */
const MAX_OPENING_CONNECTIONS = 32;
const CONNECT_TIMEOUT_MS = 4000;
const TCP_KEEPALIVE_MS = 1000;
const LARGE_RESPONSE_BYTES = 65_536;

export interface HttpResponse {
  readonly statusCode: number;
  readonly headers: http.IncomingHttpHeaders;
  readonly body: Buffer;
}

export interface TransportFailure {
  readonly error: Error;
  /** `unsent` and `untrusted` mean that no byte of the request has left this process. */
  readonly stage: "unsent" | "untrusted" | "sent";
}

export interface HttpRequest {
  readonly path: string;
  /** A POST has one, and a GET has none. */
  readonly body?: string | undefined;
  readonly headers: http.OutgoingHttpHeaders;
  /** Limits the time without input, once the request is sent. */
  readonly timeoutMs: number;
  readonly onSent?: () => void;
  /** Follows each input of a large response, and returns false to cancel it. `totalBytes` can be NaN. */
  readonly onProgress?: (receivedBytes: number, totalBytes: number) => boolean;
  readonly onResult: (result: HttpResponse | TransportFailure) => void;
}

/** The persistent connections to one URL, and the requests that wait for one. */
export class Replica {
  readonly url: URL;
  /** Until this value of performance.now(), other replicas are preferred. */
  suspectedUntilMs = 0;
  /** The value of performance.now() at the last answer that arrived during a backlog. */
  backlogAnswerMs = -Infinity;
  readonly #protocol: typeof http | typeof https;
  readonly #agent: http.Agent;
  readonly #secureContext: tls.SecureContext;
  readonly #queuedRequests = new Set<HttpRequest>();
  readonly #openingSockets = new Set<net.Socket>();
  /** Connected, and not yet handed to the agent, which keeps a socket after its first request. */
  readonly #unusedSockets = new Set<net.Socket>();

  constructor(endpoint: string, secureContext: tls.SecureContext) {
    if (!/^https?:\/\//i.test(endpoint) || !URL.canParse(endpoint)) {
      throw new TypeError(`endpoint is "${endpoint}"; expected a URL such as https://10.0.0.1:7000`);
    }
    this.url = new URL(endpoint);
    this.#secureContext = secureContext;
    this.#protocol = this.url.protocol === "https:" ? https : http;
    const createConnection = () => takeFirst(this.#unusedSockets)?.ref();
    this.#agent = Object.assign(new this.#protocol.Agent({ keepAlive: true }), { createConnection });
  }

  /** Whether more requests wait than connections can be opened at once. */
  get hasBacklog(): boolean {
    return this.#queuedRequests.size > MAX_OPENING_CONNECTIONS;
  }

  /** Sends `request` on the first connection that is free. */
  enqueueRequest(request: HttpRequest): void {
    this.#queuedRequests.add(request);
    this.#dispatchRequests();
  }

  /** Returns true if `request` was still queued. It is then never sent, and has no result. */
  withdrawRequest(request: HttpRequest): boolean {
    return this.#queuedRequests.delete(request);
  }

  #dispatchRequests(): void {
    for (const request of this.#queuedRequests) {
      if (this.#unusedSockets.size === 0 && this.#listFreeSockets().every((socket) => socket.destroyed)) break;
      this.#queuedRequests.delete(request);
      try {
        this.#sendRequest(request);
      } catch (error) {
        // Node.js throws for invalid options before it sends anything.
        request.onResult({ error: new Error(String(error)), stage: "unsent" });
      }
    }
    while (this.#openingSockets.size < Math.min(this.#queuedRequests.size, MAX_OPENING_CONNECTIONS)) this.#openSocket();
  }

  #openSocket(): void {
    const isTls = this.#protocol === https;
    const host = this.url.hostname.replace(/^\[|]$/g, "");
    const address = { host, port: Number(this.url.port || (isTls ? 443 : 80)) };
    const socket = isTls
      ? tls.connect({
          ...address,
          secureContext: this.#secureContext,
          ...(net.isIP(host) === 0 && { servername: host }),
        })
      : net.connect(address);
    this.#openingSockets.add(socket);
    const abortConnection = () => socket.destroy(new Error(`no connection within ${CONNECT_TIMEOUT_MS} ms`));
    socket.setNoDelay().setKeepAlive(true, TCP_KEEPALIVE_MS).setTimeout(CONNECT_TIMEOUT_MS, abortConnection);
    socket.once(isTls ? "secureConnect" : "connect", () => {
      socket.setTimeout(0, abortConnection).unref();
      if (this.#openingSockets.delete(socket)) this.#unusedSockets.add(socket);
      this.#dispatchRequests();
    });
    const discardSocket = (error: Error) => {
      this.#unusedSockets.delete(socket);
      if (!this.#openingSockets.delete(socket)) return;
      // Only one request fails, since the other connections may work.
      const isUntrusted = socket instanceof tls.TLSSocket && Boolean(socket.authorizationError);
      takeFirst(this.#queuedRequests)?.onResult({ error, stage: isUntrusted ? "untrusted" : "unsent" });
      this.#dispatchRequests();
    };
    socket.on("error", discardSocket).on("end", () => {
      discardSocket(new Error("the connection is closed"));
    });
  }

  #sendRequest({ path, body, headers, timeoutMs, onSent, onProgress, onResult }: HttpRequest): void {
    const request = this.#protocol.request(this.url, {
      agent: this.#agent,
      method: body === undefined ? "GET" : "POST",
      path: this.url.pathname.replace(/\/$/, "") + path,
      headers,
      timeout: timeoutMs,
    });
    void new Promise<HttpResponse | TransportFailure>((resolve) => {
      const handleError = (error: Error) => {
        resolve({ error, stage: "sent" });
      };
      request.on("response", (response) => {
        const chunks: Buffer[] = [];
        const totalBytes = Number(response.headers["content-length"]);
        let receivedBytes = 0;
        response.on("error", handleError).on("data", (chunk: Buffer) => {
          chunks.push(chunk);
          receivedBytes += chunk.length;
          const isLarge = totalBytes > LARGE_RESPONSE_BYTES || receivedBytes > LARGE_RESPONSE_BYTES;
          if (isLarge && onProgress?.(receivedBytes, totalBytes) === false) request.destroy(new Error("cancelled"));
        });
        response.on("end", () => {
          resolve({ statusCode: response.statusCode ?? 0, headers: response.headers, body: Buffer.concat(chunks) });
        });
      });
      request.on("timeout", () => request.destroy(new Error(`no response within ${timeoutMs} ms`)));
      request.on("error", handleError).end(body);
    }).then(onResult);
    // The agent has the socket back after this event.
    request.on("close", () => {
      queueMicrotask(() => {
        this.#dispatchRequests();
      });
    });
    onSent?.();
  }

  /** Open requests keep their connections, and so their results. */
  closeIdleConnections(): void {
    this.#agent.maxFreeSockets = 0;
    for (const socket of [...this.#unusedSockets, ...this.#listFreeSockets()]) socket.destroy();
    this.#unusedSockets.clear();
  }

  #listFreeSockets(): readonly net.Socket[] {
    return Object.values(this.#agent.freeSockets)[0] ?? [];
  }

  close(): void {
    for (const request of this.#queuedRequests) {
      request.onResult({ error: new Error("the connections are closed"), stage: "unsent" });
    }
    this.#queuedRequests.clear();
    for (const sockets of [this.#openingSockets, this.#unusedSockets]) {
      for (const socket of sockets) socket.destroy();
      sockets.clear();
    }
    this.#agent.destroy();
  }
}

function takeFirst<T>(elements: Set<T>): T | undefined {
  const [first] = elements;
  if (first !== undefined) elements.delete(first);
  return first;
}
