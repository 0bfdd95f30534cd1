/** The links to all executors, and the choice of one for a call and of the default pin. */

import { createUnreachableError, RejectedError } from "../errors.js";
import { Health, type Link } from "./link.js";

/** Executors whose round trips differ by less than this are equally near. */
const ROUND_TRIP_TOLERANCE_MS = 1;
/** A burst of calls is spread in runs of this length. */
const MAX_TURN_LENGTH = 32;

export class LinkTable {
  /** The connected endpoints, by index. */
  readonly links = new Map<number, Link>();
  /** By endpoint index: why the last stream ended or did not open. */
  readonly errors = new Map<number, RejectedError>();
  pinSlot = 0;

  constructor(
    private readonly regions: readonly string[],
    private readonly homeRegion: string | undefined,
    private previousIndex: number,
  ) {}

  listLinks(worstHealth: Health, now: number, excludedIndexes: readonly number[] = []): Link[] {
    const links = [...this.links.values()];
    return links.filter((link) => link.getHealth(now) <= worstHealth && !excludedIndexes.includes(link.index));
  }

  listReady(now: number): Link[] {
    return this.listLinks(Health.Stopped, now);
  }

  hasTriedAllEndpoints(): boolean {
    return this.links.size + this.errors.size === this.regions.length;
  }

  /** The nearest executors take turns. A turn lasts until its batch is sent, which keeps batches large. */
  selectLink(candidates: readonly Link[], now: number): Link | undefined {
    const nearest = this.listNearest(candidates, now).sort((left, right) => left.index - right.index);
    const previous = nearest.find((link) => link.index === this.previousIndex);
    if (previous && previous.outbox.size > 0 && previous.outbox.size < MAX_TURN_LENGTH) return previous;
    const selected = nearest.find((link) => link.index > this.previousIndex) ?? nearest[0];
    this.previousIndex = selected?.index ?? this.previousIndex;
    return selected;
  }

  /**
   * The nearest executors know the quorum that is fastest for this client. One that resumes after a pause acknowledges
   * before it has caught up, so the pin trails the newest that any executor reports by one at most.
   */
  updatePin(now: number): void {
    const ready = this.listReady(now);
    const findNewest = (links: Link[]) => Math.max(...links.map((link) => link.pinSlot));
    if (ready.length > 0) this.pinSlot = Math.max(findNewest(this.listNearest(ready, now)), findNewest(ready) - 1);
  }

  /** Returns why no endpoint takes calls. An error that will not pass by itself comes first. */
  explainUnavailability(onlyIndex?: number): RejectedError {
    const indexes = onlyIndex === undefined ? [...this.regions.keys()] : [onlyIndex];
    const errors = indexes.flatMap((index) => this.errors.get(index) ?? []);
    const permanentError = errors.find((error) => !error.isTransient);
    if (permanentError) return permanentError;
    if (indexes.some((index) => this.links.get(index)?.reportedHealth === Health.Recovering)) {
      return new RejectedError(503, "recovering", "the executors are recovering");
    }
    const error = errors.find(({ code }) => code !== "unreachable");
    if (error) return error;
    if (indexes.some((index) => this.links.has(index))) {
      return createUnreachableError("no responsive executor has a quorum");
    }
    return errors[0] ?? createUnreachableError("no executor has answered");
  }

  /** Returns the nearest of the healthiest `candidates`. */
  private listNearest(candidates: readonly Link[], now: number): Link[] {
    const isRemote = (link: Link) => Number(this.regions[link.index] !== this.homeRegion);
    const [best] = candidates.toSorted(
      (left, right) =>
        left.getHealth(now) - right.getHealth(now) ||
        isRemote(left) - isRemote(right) ||
        left.roundTripMs - right.roundTripMs,
    );
    if (!best) return [];
    const nearest = candidates.filter(
      (link) =>
        link.getHealth(now) === best.getHealth(now) &&
        (this.regions[link.index] === this.regions[best.index] ||
          Math.abs(link.roundTripMs - best.roundTripMs) < ROUND_TRIP_TOLERANCE_MS),
    );
    const responsive = nearest.filter((link) => !link.isLagging(now));
    return responsive.length > 0 ? responsive : nearest;
  }
}
