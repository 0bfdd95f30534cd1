/**
 * Which executors get a copy of a call. One gets the *call*, and replies to it. Others get a *backup* of an intent: such
 * an executor holds it briefly, and drops it without a reply if a peer has forwarded the intent by then.
 */

import { RetryBudget } from "./budget.js";
import type { Call } from "./call.js";
import { Health, type Link } from "./link.js";
import type { LinkTable } from "./link-table.js";

/** How many healthy executors have a copy of each live intent. */
const COPY_COUNT = 2;
/** The same if the first call counts as no copy. Two datagrams are both lost for one intent in a million at 0.1% loss. */
const DATAGRAM_COPY_COUNT = 3;
/**
 * The nearest region still gets a backup for this long after it has failed. A step of the delay silences its peers for a
 * while, and it may then be the only ingress whose path fits the window.
 */
const FAILURE_GRACE_MS = 1_000;

/** Counts since the client connected. */
export interface Statistics {
  /** Calls that the application started. */
  callCount: number;
  /** Backups sent as datagrams. */
  datagramBackupCount: number;
  /** Backups sent on a stream, because datagrams are off or blocked, or the intent does not fit one. */
  streamBackupCount: number;
  /** Extra copies of calls that were overdue, or that every executor with a copy had rejected. */
  hedgeCount: number;
  /** Copies sent after a `pending`, or because an executor has failed, is recovering or is stopped. */
  resendCount: number;
  /** Streams that ended after they had opened. */
  disconnectCount: number;
}

/** Each method gets an executor for which `Link.takeBatch` or `DatagramPath.takeDatagram` has news. */
export interface OutputListener {
  onBatch(link: Link): void;
  onDatagram(link: Link): void;
}

function countBits(mask: number): number {
  return mask === 0 ? 0 : 1 + countBits(mask & (mask - 1));
}

export class Dispatcher {
  readonly budget = new RetryBudget();
  readonly statistics: Statistics = {
    callCount: 0,
    datagramBackupCount: 0,
    streamBackupCount: 0,
    hedgeCount: 0,
    resendCount: 0,
    disconnectCount: 0,
  };

  constructor(
    private readonly table: LinkTable,
    private readonly listener: OutputListener,
  ) {}

  /**
   * Sends the call to the best executor that does not have it. That takes the retry budget while another owes a reply, or
   * if the best has failed: calls would pile up there, and be ahead of the new ones after the outage. A retry takes none,
   * because the executor keeps nothing of a call that it rejects.
   */
  trySendCall(call: Call, now: number): boolean {
    const candidates = this.table.getEndpoints(Health.Stopped) & ~call.waiting;
    const link = this.table.selectLink(call.tag, candidates & call.unconfirmedBackups || candidates);
    const isFailed = !link || link.health === Health.Failed;
    call.hasMetOutage ||= isFailed;
    const needsBudget = (isFailed || call.waiting !== 0) && !call.isRetrying;
    if (!link || (needsBudget && !this.#tryChargeCopy(call, link, now))) return false;
    this.statistics.resendCount += Number(call.tried !== 0 || call.backoffCount > 0 || call.isRetrying);
    call.renewDefaultPin(this.table.pinSlot);
    this.queueCall(call, link, now);
    return true;
  }

  /** Adds backups of a live intent until `COPY_COUNT` healthy executors and the nearest region have a copy. */
  sendBackups(call: Call, now: number): void {
    if (!call.isLive || call.kind !== "submit" || !call.allowsBackups || call.tried === 0) return;
    const { table } = this;
    this.#addBackups(call, Health.Healthy, this.#chooseCopyCount(call));
    // Slow executors take the copies for which healthy ones are lacking.
    this.#addBackups(call, Health.Slow, COPY_COUNT);
    if (call.tried & table.nearestRegion) return;
    const link = table.selectLink(call.tag, table.getEndpoints(Health.Failed) & table.nearestRegion);
    if (link && (link.health < Health.Failed || now < link.changedAt + FAILURE_GRACE_MS)) this.#queueBackup(call, link);
  }

  /**
   * An intent that was resent after a stall goes to every executor. The stall has used its slack, and the backup's
   * executor, which owes no reply, may have stalled too.
   */
  #chooseCopyCount(call: Call): number {
    const { links } = this.table;
    const isResent = countBits(call.waiting) > 1;
    if (isResent && links.some((link) => link.isStalled && (link.mask & call.waiting) !== 0)) return links.length;
    return call.reliesOnDatagrams ? DATAGRAM_COPY_COUNT : COPY_COUNT;
  }

  /** Sends one more copy of a live call, to another region if there is one. It serves faults of two executors. */
  trySendExtraCopy(call: Call, now: number): boolean {
    const { table } = this;
    const untried = table.getEndpoints(Health.Healthy) & ~call.tried;
    const triedRegions = table.regions.reduce((mask, region) => (region & call.tried ? mask | region : mask), 0);
    const link = table.selectLink(call.tag, untried & ~triedRegions) ?? table.selectLink(call.tag, untried);
    if (!link || !call.isLive || call.charged !== 0) return false;
    const isIntent = call.kind === "submit";
    const isBackup = isIntent && call.allowsBackups && call.waiting !== 0;
    // The votes for an earlier copy may already wait there, so a backup needs only one way.
    const requiredMs = link.roundTripMs / (isBackup ? 2 : 1);
    if ((isIntent && now + requiredMs >= call.deadline) || !this.#tryChargeCopy(call, link, now)) return false;
    if (isBackup) this.#queueBackup(call, link);
    else this.queueCall(call, link, now);
    this.statistics.hedgeCount += 1;
    return true;
  }

  queueCall(call: Call, link: Link, now: number): void {
    call.waiting |= link.mask;
    call.tried |= link.mask;
    call.resendAt = undefined;
    call.isRetrying = false;
    if (now >= call.deadline) call.lateCalls |= link.mask;
    const isAlone = this.table.regions.includes(link.mask);
    if (!link.prefersDatagram(call, isAlone, now)) call.counted |= link.mask;
    call.reliesOnDatagrams ||= call.counted === 0;
    if (call.kind === "submit") link.expectAcknowledgement(now);
    link.outbox.pushCall(call);
    this.listener.onBatch(link);
  }

  /** Adds backups until `copyCount` executors of `worstHealth` or better have a copy. */
  #addBackups(call: Call, worstHealth: Health, copyCount: number): void {
    const endpoints = this.table.getEndpoints(worstHealth);
    for (let count = countBits(call.counted & endpoints); count < copyCount; count++) {
      const link = this.table.selectLink(call.tag, endpoints & ~call.counted);
      if (link) this.#queueBackup(call, link);
    }
  }

  #queueBackup(call: Call, link: Link): void {
    call.backups |= link.mask;
    call.tried |= link.mask;
    call.counted |= link.mask;
    if (link.datagrams?.canCarry(call)) {
      link.datagrams.outbox.pushCall(call);
      this.listener.onDatagram(link);
      this.statistics.datagramBackupCount += 1;
    } else {
      link.backupOutbox.pushCall(call);
      this.listener.onBatch(link);
      this.statistics.streamBackupCount += 1;
    }
  }

  #tryChargeCopy(call: Call, link: Link, now: number): boolean {
    const isAllowed = this.budget.trySpend(now);
    if (isAllowed) call.charged |= link.mask;
    return isAllowed;
  }
}
