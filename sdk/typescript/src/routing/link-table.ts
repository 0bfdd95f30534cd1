/** The streams to all executors, and the choice of an executor and of the default pin. */

import { createUnreachableError, RejectedError } from "../errors.js";
import type { Link } from "./link.js";

/** Scores that differ by less than this are equal. An executor outside the bot's region must be better by as much. */
export const SCORE_TOLERANCE_MS = 10;
/** Executors whose round trips differ by less than this are equally near. */
const ROUND_TRIP_TOLERANCE_MS = 1;
/** A burst of calls is spread in runs of this length. */
const MAX_TURN_LENGTH = 32;

/** `excluded` is a bit mask of endpoint indexes. */
export class LinkTable {
  /** The open streams, in the order of their endpoints. */
  links: Link[] = [];
  /** By endpoint index: why the last stream ended or did not open. */
  readonly connectionErrors = new Map<number, RejectedError>();
  pinSlot = 0;
  readonly #regions: readonly string[];
  readonly #homeRegion: string | undefined;
  #previousIndex: number;

  constructor(regions: readonly string[], homeRegion: string | undefined, seed: number) {
    this.#regions = regions;
    this.#homeRegion = homeRegion;
    this.#previousIndex = seed % regions.length;
  }

  findLink(index: number): Link | undefined {
    return this.links.find((link) => link.index === index);
  }

  listReady(excluded = 0): Link[] {
    return this.links.filter((link) => link.isReady && !((excluded >> link.index) & 1));
  }

  /** Returns the executors that may get a hedge or a retry. */
  listAlternatives(excluded: number): Link[] {
    return this.links.filter((link) => link.isResponsive() && !((excluded >> link.index) & 1));
  }

  hasTriedAllEndpoints(): boolean {
    return this.links.length + this.connectionErrors.size === this.#regions.length;
  }

  /** Whether waiting for an executor is useless, as after the token's revocation. */
  hasPermanentError(): boolean {
    if (this.links.some((link) => link.isReady)) return false;
    return [...this.connectionErrors.values()].some((error) => !error.isTransient);
  }

  /** Returns why no endpoint takes calls. An error that will not pass by itself comes first. */
  explainUnavailability(onlyIndex?: number): RejectedError {
    const explainLink = ({ isReady }: Link) =>
      isReady
        ? createUnreachableError("no responsive executor has a quorum")
        : new RejectedError(503, "recovering", "the executors are recovering");
    const errors = [...this.connectionErrors, ...this.links.map((link) => [link.index, link] as const)];
    const rankCause = (cause: RejectedError | Link) =>
      cause instanceof RejectedError
        ? Number(cause.isTransient) + Number(cause.code === "unreachable")
        : 1 + Number(cause.isReady);
    const causes = errors.filter(([index]) => index === (onlyIndex ?? index)).map(([, cause]) => cause);
    const [cause] = causes.sort((left, right) => rankCause(left) - rankCause(right));
    if (cause === undefined) return createUnreachableError("no executor has answered");
    return cause instanceof RejectedError ? cause : explainLink(cause);
  }

  /** The best executors take turns. A turn lasts until its batch is sent, so spreading does not shrink batches. */
  selectLink(candidates: readonly Link[], now: number): Link {
    const best = this.#listBest(candidates, now);
    const previous = best.find((link) => link.index === this.#previousIndex);
    if (previous && previous.outbox.length % MAX_TURN_LENGTH !== 0) return previous;
    const next = best.find((link) => link.index > this.#previousIndex) ?? best[0]!;
    this.#previousIndex = next.index;
    return next;
  }

  /**
   * The best executors know the quorum that is fastest for this client. One that resumes after a pause responds before
   * it has caught up, so the pin trails the newest that any executor reports by one at most.
   */
  updatePin(now: number): void {
    const ready = this.listReady();
    const findNewest = (links: Link[]) => Math.max(...links.map((link) => link.pinSlot));
    if (ready.length > 0) this.pinSlot = Math.max(findNewest(this.#listBest(ready, now)), findNewest(ready) - 1);
  }

  /** Returns the best of the ready `candidates`, with those that are as near and as good. */
  #listBest(candidates: readonly Link[], now: number): Link[] {
    const getRankMs = (link: Link) =>
      link.getScoreMs(now) + (this.#regions[link.index] === this.#homeRegion ? 0 : SCORE_TOLERANCE_MS);
    const best = candidates.reduce((left, right) =>
      (left.getHealth(now) - right.getHealth(now) || getRankMs(left) - getRankMs(right)) <= 0 ? left : right,
    );
    const region = this.#regions[best.index];
    const maxScoreMs = best.getScoreMs(now) + SCORE_TOLERANCE_MS;
    const equals = candidates.filter(
      (link) =>
        (this.#regions[link.index] === region ||
          (region !== this.#homeRegion && Math.abs(link.roundTripMs - best.roundTripMs) < ROUND_TRIP_TOLERANCE_MS)) &&
        link.getHealth(now) === best.getHealth(now) &&
        link.stalledSince === undefined &&
        link.getScoreMs(now) < maxScoreMs,
    );
    return equals.length > 0 ? equals : [best];
  }
}
