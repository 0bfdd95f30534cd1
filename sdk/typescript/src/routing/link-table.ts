/** The streams to all executors, their ranking, and the choice of the default pin. */

import { createUnreachableError, RejectedError } from "../errors.js";
import type { EndpointMask } from "./call.js";
import { Health, type Link } from "./link.js";

/** What an executor outside the bot's region adds to its round trip. */
const REMOTE_BIAS_MS = 20;
/** Executors whose distances differ by less than this are equally near. */
const DISTANCE_TOLERANCE_MS = 5;
/** Equally near executors take turns of this many calls, which keeps the batches large. */
const TURN_LENGTH = 32;

export class LinkTable {
  /** The open streams, in the order of their endpoints. */
  links: Link[] = [];
  /** By endpoint index: why the last stream ended or did not open. */
  readonly connectionErrors = new Map<number, RejectedError>();
  /** By endpoint index: the endpoints of its region. */
  regions: readonly EndpointMask[] = [];
  /** The region of the nearest executor that is neither stopped nor unavailable. */
  nearestRegion: EndpointMask = 0;
  pinSlot = 0;
  #landingSlot = 0;
  #homeRegion: EndpointMask = 0;
  readonly #firstTurn: number;
  /** By health: the endpoints with that health or a better one. */
  #endpointsByHealth: EndpointMask[] = [];
  /** By candidates: the result of `#listBest`, which changes only with a health or a round trip. */
  #bestLinks: (Link[] | undefined)[] = [];

  constructor(regions: readonly string[], homeRegion: string | undefined, seed: number) {
    this.#firstTurn = seed % 1_000;
    this.setRegions(regions, homeRegion);
  }

  setRegions(regions: readonly string[], homeRegion: string | undefined): void {
    const findRegion = (name?: string) => regions.reduce((mask, other, index) => mask | (+(other === name) << index), 0);
    this.regions = regions.map(findRegion);
    this.#homeRegion = findRegion(homeRegion);
    this.updateRanking();
  }

  findLink(index: number): Link | undefined {
    return this.links.find((link) => link.index === index);
  }

  /** Returns the endpoints whose health is `worstHealth` or better. */
  getEndpoints(worstHealth: Health): EndpointMask {
    return this.#endpointsByHealth[worstHealth]!;
  }

  /** Returns the ready executors, the healthiest and nearest first. */
  listReady(): Link[] {
    const ready = this.links.filter((link) => link.health !== Health.Unavailable);
    return ready.sort((left, right) => left.health - right.health || this.#compareDistances(left, right));
  }

  /** Returns the connected endpoints that datagrams do not reach. */
  listBlockedIndexes(): number[] {
    return this.links.filter((link) => link.datagrams?.isBlocked).map((link) => link.index);
  }

  /** Returns whether the health of `link` has changed. */
  updateHealth(link: Link, now: number): boolean {
    const health = link.computeHealth();
    if (health === link.health) return false;
    if (link.health === Health.Slow || link.health === Health.Failed) link.recoveredAt = now;
    link.health = health;
    link.changedAt = now;
    this.updateRanking();
    return true;
  }

  /** Call it after a change of `links` or of a round trip. */
  updateRanking(): void {
    const listLinks = (worstHealth: Health) => this.links.filter((link) => link.health <= worstHealth);
    const healths = [Health.Healthy, Health.Slow, Health.Failed, Health.Stopped];
    this.#endpointsByHealth = healths.map((health) => listLinks(health).reduce((sum, link) => sum | link.mask, 0));
    const [nearest] = listLinks(Health.Failed).sort((left, right) => this.#compareDistances(left, right));
    this.nearestRegion = nearest ? this.regions[nearest.index]! : 0;
    this.#bestLinks = [];
  }

  selectLink(tag: number, candidates: EndpointMask): Link | undefined {
    const best = this.#listBest(candidates);
    return best.length > 0 ? best[(this.#firstTurn + Math.floor(tag / TURN_LENGTH)) % best.length] : undefined;
  }

  /**
   * The best executors know the quorum that is fastest for this client. One that resumes after a pause responds before
   * it has caught up, so the pin trails the newest that any executor reports by one at most.
   */
  updatePin(): void {
    const best = this.#listBest(this.getEndpoints(Health.Stopped));
    const findNewest = (links: Link[]) => Math.max(...links.map((link) => link.pinSlot));
    if (best.length > 0) this.pinSlot = Math.max(findNewest(best), findNewest(this.listReady()) - 1, this.#landingSlot);
    // Recovering executors follow the ledger too, and a quorum can be ready before this client hears of it.
    else this.pinSlot = Math.max(this.pinSlot, findNewest(this.links));
  }

  /** Keeps the default pin from preceding a landing on Solana. Elsewhere an answer precedes its slot's end. */
  recordLanding(slot: number): void {
    this.#landingSlot = Math.max(this.#landingSlot, slot);
    this.pinSlot = Math.max(this.pinSlot, slot);
  }

  hasTriedAllEndpoints(): boolean {
    return this.links.length + this.connectionErrors.size === this.regions.length;
  }

  /** Whether waiting for an executor is useless, as after the token's revocation. */
  hasPermanentError(): boolean {
    return this.getEndpoints(Health.Stopped) === 0 && this.#isRejectedByMajority();
  }

  /** Returns why no endpoint takes calls. A permanent error comes first if a majority gives one, and else last. */
  explainUnavailability(onlyIndex?: number): RejectedError {
    const explainLink = ({ isReady }: Link) =>
      isReady
        ? createUnreachableError("no responsive executor has a quorum")
        : new RejectedError(503, "recovering", "the executors are recovering");
    const errors = [...this.connectionErrors, ...this.links.map((link) => [link.index, link] as const)];
    const permanentRank = this.#isRejectedByMajority() ? 0 : 3;
    const rankCause = (cause: RejectedError | Link) => {
      if (!(cause instanceof RejectedError)) return 1 + Number(cause.isReady);
      return cause.isTransient ? 1 + Number(cause.code === "unreachable") : permanentRank;
    };
    const causes = errors.filter(([index]) => index === (onlyIndex ?? index)).map(([, cause]) => cause);
    const [cause] = causes.sort((left, right) => rankCause(left) - rankCause(right));
    if (cause === undefined) return createUnreachableError("no executor has answered");
    return cause instanceof RejectedError ? cause : explainLink(cause);
  }

  /** A minority may merely lack the newest tokens. */
  #isRejectedByMajority(): boolean {
    return 2 * [...this.connectionErrors.values()].filter((error) => !error.isTransient).length > this.regions.length;
  }

  /** Returns the nearest of the healthiest `candidates` that are ready, in the order of their endpoints. */
  #listBest(candidates: EndpointMask): Link[] {
    const cached = this.#bestLinks[candidates];
    if (cached) return cached;
    const ready = this.listReady().filter((link) => link.mask & candidates);
    const isEqual = (link: Link) =>
      link.health === ready[0]!.health && this.#compareDistances(link, ready[0]!) < DISTANCE_TOLERANCE_MS;
    return (this.#bestLinks[candidates] = ready.filter(isEqual).sort((left, right) => left.index - right.index));
  }

  #compareDistances(left: Link, right: Link): number {
    const getDistanceMs = (link: Link) => link.roundTripMs + (link.mask & this.#homeRegion ? 0 : REMOTE_BIAS_MS);
    return getDistanceMs(left) - getDistanceMs(right);
  }
}
