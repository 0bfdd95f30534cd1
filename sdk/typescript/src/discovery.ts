/** Asks executors for the public part of the cluster document. No request here carries the token. */

import type { KeyObject } from "node:crypto";
import { once, setMaxListeners } from "node:events";
import * as http from "node:http";
import * as https from "node:https";
import { setTimeout } from "node:timers/promises";
import { type PeerCertificate, TLSSocket } from "node:tls";

import { monotonicClock } from "./clocks.js";
import { CONNECT_TIMEOUT_MS, permitsMachine, startTimerAfterLookup } from "./connection.js";
import { Directory, listAuthorityKeys, verifyReply } from "./directory.js";
import { createUnreachableError, type RejectedError } from "./errors.js";
import { type ClientOptions, type Endpoint, parseUrl } from "./options.js";
import { ReconnectBackoff } from "./transport.js";

/** Once a majority of the asked endpoints has replied, a search waits at most this long for the others. */
const GRACE_PERIOD_MS = 1_000;
/** The body of `GET /v1/cluster` has the public part twice. */
const MAX_REPLY_BYTES = 2 << 20;

/** Returns the body of the reply, and the server's certificate if it has one. */
async function fetchPublicDocument(
  endpoint: Endpoint,
  caPem: string | undefined,
  signal: AbortSignal,
): Promise<{ body: string; certificate?: PeerCertificate }> {
  const { hostname, port, isSecure } = parseUrl(endpoint);
  const host = hostname.replace(/^\[|\]$/g, "");
  const options = { host, port, path: "/v1/cluster", agent: false, autoSelectFamily: true, signal };
  const request = isSecure ? https.get({ ...options, ca: caPem, rejectUnauthorized: true }) : http.get(options);
  request.on("error", () => undefined);
  request.once("socket", (socket) => startTimerAfterLookup(socket, host, 2 * CONNECT_TIMEOUT_MS));
  try {
    const [response] = (await once(request, "response")) as [http.IncomingMessage];
    if (response.statusCode === 429 || response.statusCode === 503) {
      throw new Error(`GET /v1/cluster has the status ${response.statusCode}`);
    }
    const certificate = response.socket instanceof TLSSocket ? response.socket.getPeerCertificate() : undefined;
    let body = "";
    for await (const part of response.setEncoding("utf8")) if ((body += part as string).length > MAX_REPLY_BYTES) break;
    return { body, certificate };
  } finally {
    request.destroy();
  }
}

export class Discovery {
  readonly directory: Directory;
  onReply: (() => void) | undefined;
  #keys: KeyObject[];
  /** By URL. A query's result is its error, or `undefined` after any reply. */
  readonly #queries = new Map<string, Promise<RejectedError | undefined>>();
  readonly #closer = new AbortController();

  constructor(private readonly options: ClientOptions) {
    this.directory = new Directory(options.endpoints);
    this.#keys = listAuthorityKeys(options.caPem);
    setMaxListeners(0, this.#closer.signal);
  }

  /**
   * Asks all seeds, and repeats that until one has replied. Throws `RejectedError` at `deadline`. If no reply has a valid
   * document, the seeds remain the cluster for good.
   */
  async waitForDocument(deadline: number): Promise<void> {
    const backoff = new ReconnectBackoff();
    for (let error; (error = await this.searchDocument(deadline)); ) {
      const remainingMs = deadline - monotonicClock.getTimeMs();
      const delayMs = backoff.getNextDelayMs(error);
      await setTimeout(Math.max(0, Math.min(delayMs, remainingMs)));
      if (delayMs >= remainingMs) throw error;
    }
    if (this.directory.version === 0) this.close();
  }

  /**
   * Asks all seeds, and then the new executors of each seed's group. Returns an error if none replies.
   *
   * A replaced machine may reply first, so no number of replies ends the search before the grace period.
   */
  async searchDocument(deadline: number): Promise<RejectedError | undefined> {
    if (this.#keys.length === 0) return undefined;
    // The other half of the time is for the calls that follow.
    let endsAt = (monotonicClock.getTimeMs() + deadline) / 2;
    let [error, replyCount] = [createUnreachableError("no executor has answered"), 0];
    const [askedUrls, openQueries] = [new Set<string>(), new Set<Promise<void>>()];
    for (let endpoints = this.options.endpoints; ; endpoints = this.#listEndpointsBesideSeeds()) {
      for (const endpoint of endpoints) {
        if (askedUrls.has(endpoint.url)) continue;
        askedUrls.add(endpoint.url);
        const query = this.#startQuery(endpoint).then((failure) => {
          if (failure) error = failure;
          else replyCount++;
          openQueries.delete(query);
        });
        openQueries.add(query);
      }
      if (2 * replyCount > askedUrls.size) endsAt = Math.min(endsAt, monotonicClock.getTimeMs() + GRACE_PERIOD_MS);
      const remainingMs = (replyCount > 0 ? endsAt : deadline) - monotonicClock.getTimeMs();
      if (openQueries.size === 0 || remainingMs <= 0) return replyCount > 0 ? undefined : error;
      await Promise.race([...openQueries, once(AbortSignal.timeout(Math.ceil(remainingMs)), "abort")]);
    }
  }

  /** Asks `endpoints` and the unconfirmed seeds in the background. */
  refreshDocument(...endpoints: Endpoint[]): void {
    if (this.#keys.length === 0) return;
    for (const endpoint of [...endpoints, ...this.directory.listUnconfirmedSeeds()]) void this.#startQuery(endpoint);
  }

  close(): void {
    this.#keys = [];
    this.#closer.abort();
  }

  /** Returns the executors of the groups of the seeds, apart from those whose seed may still reply. */
  #listEndpointsBesideSeeds(): Endpoint[] {
    const groups = this.directory.listGroups();
    const openSeeds = this.options.endpoints.filter((seed) => this.#queries.has(seed.url));
    const endpoints = this.directory.listSeedGroups().flatMap((name) => groups.get(name)!);
    return endpoints.filter((endpoint) => !openSeeds.some((seed) => seed.name === endpoint.name));
  }

  #startQuery(endpoint: Endpoint): Promise<RejectedError | undefined> {
    const { url } = endpoint;
    if (!this.#queries.has(url)) {
      const query = this.#runQuery(endpoint).finally(() => this.#queries.delete(url));
      this.#queries.set(url, query);
    }
    return this.#queries.get(url)!;
  }

  async #runQuery(endpoint: Endpoint): Promise<RejectedError | undefined> {
    let received;
    try {
      received = await fetchPublicDocument(endpoint, this.options.caPem, this.#closer.signal);
    } catch (error) {
      const { message, code } = error as NodeJS.ErrnoException;
      return createUnreachableError(`${endpoint.name}: ${message || code}`);
    }
    const reply = verifyReply(received.body, this.#keys);
    if (reply && permitsMachine(received.certificate, reply.responder)) {
      this.directory.recordReply(endpoint.url, reply);
      this.onReply?.();
    }
    return undefined;
  }
}
