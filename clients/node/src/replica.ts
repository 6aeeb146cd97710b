import http from "node:http";
import https from "node:https";
import { TLSSocket } from "node:tls";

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

/** The persistent connections to one URL. */
export class Replica {
  readonly url: URL;
  /** Until this value of performance.now(), other replicas are preferred. */
  suspectedUntilMs = 0;
  readonly #protocol: typeof http | typeof https;
  readonly #agent: http.Agent;

  constructor(endpoint: string, ca: string | Buffer | undefined) {
    if (!/^https?:\/\//i.test(endpoint) || !URL.canParse(endpoint)) {
      throw new TypeError(`endpoint is "${endpoint}"; expected a URL such as https://10.0.0.1:7000`);
    }
    this.url = new URL(endpoint);
    this.#protocol = this.url.protocol === "https:" ? https : http;
    this.#agent = new this.#protocol.Agent({ keepAlive: true, ca });
  }

  /** Sends a POST if there is a `body`, and otherwise a GET. `timeoutMs` limits the time without input. */
  sendRequest(
    path: string,
    body: string | undefined,
    headers: http.OutgoingHttpHeaders,
    timeoutMs: number,
  ): Promise<HttpResponse | TransportFailure> {
    return new Promise((resolve) => {
      let isConnected = false;
      const request = this.#protocol.request(this.url, {
        agent: this.#agent,
        method: body === undefined ? "GET" : "POST",
        path: this.url.pathname.replace(/\/$/, "") + path,
        headers,
        timeout: timeoutMs,
      });
      const handleError = (error: Error) => {
        const isUntrusted = request.socket instanceof TLSSocket && Boolean(request.socket.authorizationError);
        resolve({ error, stage: isConnected ? "sent" : isUntrusted ? "untrusted" : "unsent" });
      };
      request.on("socket", (socket) => {
        // A queued request can get a used socket without reusedSocket being set.
        isConnected = !socket.connecting;
        if (!isConnected) {
          socket.once(socket instanceof TLSSocket ? "secureConnect" : "connect", () => (isConnected = true));
        }
      });
      request.on("response", (response) => {
        const chunks: Buffer[] = [];
        response.on("data", (chunk: Buffer) => chunks.push(chunk)).on("error", handleError);
        response.on("end", () => {
          resolve({ statusCode: response.statusCode ?? 0, headers: response.headers, body: Buffer.concat(chunks) });
        });
      });
      request.on("timeout", () => request.destroy(new Error(`no response within ${timeoutMs} ms`)));
      request.on("error", handleError).end(body);
    });
  }

  close(): void {
    this.#agent.destroy();
  }
}
