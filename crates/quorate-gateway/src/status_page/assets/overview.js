// Renders the live part of the page: verdict, problems, figures, regions, charts, refusals, divergence and configuration.

import { createChart } from "./chart.js";
import { createElement, createTable, formatCount, formatMilliseconds, getElement, renderChildren } from "./dom.js";
import { HISTORY_MS, measureIntervals } from "./samples.js";

/** @import { Interval } from "./samples.js" */

/** How long the problems `divergent` and `builds_differ` outlast a differing vote. */
const MISMATCH_HOLD_S = 15;

/** @type {Record<string, string>} */
const HEALTH_CLASSES = { active: "ok", slow: "warning", recovering: "warning", unknown: "muted" };

/** @type {Record<string, [text: string, className: string]>} */
const VERDICTS = {
  serving: ["Serving", "ok"],
  degraded: ["Serving, degraded", "warning"],
  not_serving: ["Not serving", "error"],
};

/**
 * @param {string} text
 * @param {string} className
 */
export function renderVerdict(text, className) {
  renderChildren("verdict", text);
  getElement("verdict").className = className;
  document.title = [text, getElement("identity").dataset.name, "quorate"].filter(Boolean).join(" · ");
}

/**
 * @param {ExecutorStatus} status
 * @returns {[text: string, className: string]}
 */
function describeVerdict({ verdict, problems }) {
  const [text, className] = VERDICTS[verdict];
  return problems.some(({ code }) => code === "alarm") ? [`${text}, with an alarm`, "error"] : [text, className];
}

/**
 * The verdict is about the cluster as this executor reaches it. Executors that it does not reach may serve by themselves.
 * @param {ExecutorStatus} status
 * @param {boolean} isStale
 */
function describeProspect({ verdict, problems, peers, quorum_size, quorum_margin }, isStale) {
  if (isStale) return "may get no answer; check another executor.";
  if (verdict !== "not_serving") return "would land.";
  const countExecutors = (/** @type {string} */ code) => problems.find((each) => each.code === code)?.executors.length ?? 0;
  if (countExecutors("stopped") >= quorum_size) return "would not land. Nothing can land, because a majority is stopped.";
  const unreachableCount = countExecutors("unreachable");
  if (unreachableCount >= quorum_size) {
    const share = `${unreachableCount} of the ${peers.length + 1} executors`;
    return `would not land. It does not reach ${share}. Nothing can land if those are down.`;
  }
  return quorum_margin >= 0 ? "would not land. The other executors have a quorum without it." : "would not land.";
}

/**
 * @param {ExecutorStatus} ownStatus
 * @param {Map<string, ExecutorStatus | string>} otherStatuses by group: a status, or why there is none
 */
export function renderGroups(ownStatus, otherStatuses) {
  const rows = listGroups(ownStatus).map((group) => {
    const status = group === ownStatus.group ? ownStatus : otherStatuses.get(group);
    if (status === undefined) return [group, "…", "–", "–", ""];
    if (typeof status === "string") return [group, createElement("span", "error", "No answer"), "–", "–", status];
    const [text, className] = describeVerdict(status);
    const codes = status.problems.map(({ code }) => code).join(", ");
    return [group, createElement("span", className, text), status.name, String(status.quorum_margin), codes];
  });
  getElement("groups").hidden = rows.length <= 1;
  renderChildren("groups", createTable(["Group", "Verdict", "As seen by", "Margin", "Problems"], rows));
}

/** @param {ExecutorStatus} status */
export function listGroups({ group_count }) {
  return Array.from({ length: group_count }, (_, number) => `g${number}`);
}

/** @param {ExecutorStatus} status */
function renderProblems({ verdict, problems, last_alarm, recovery_wait, configuration }) {
  const items = problems.map(({ code, description, executors }) => {
    const className = verdict === "not_serving" || code === "alarm" ? "error" : "warning";
    return [createElement("strong", className, code), ` on ${executors.join(", ")}. ${description}`];
  });
  const notes = [last_alarm, recovery_wait, configuration.reload_error].flatMap((text) => (text ? [[text]] : []));
  renderChildren("problems", ...[...items, ...notes].map((children) => createElement("li", "", ...children)));
}

/**
 * @param {ExecutorStatus} status
 * @param {Interval | undefined} interval the newest
 * @param {number} windowMs
 */
function renderFigures(status, interval, windowMs) {
  const p99Ms = interval?.p99Ms;
  const largestBoundMs = status.answer_latency.at(-2)?.upper_bound_ms;
  const p99Text = p99Ms === Infinity ? `> ${formatCount(largestBoundMs)} ms` : `≤ ${formatCount(p99Ms)} ms`;
  const unit = status.group_count > 1 ? status.group : "Cluster";
  const figures = [
    [`${unit}: submitted/s`, formatCount(interval?.submittedPerS), ""],
    [`${unit}: failed on the ledger/s`, formatCount(interval?.failedPerS), interval?.failedPerS ? "error" : ""],
    [`${unit}: refused/s`, formatCount(interval?.refusedPerS), interval?.refusedPerS ? "warning" : ""],
    ["Answer p99 here", p99Ms === undefined ? "–" : p99Text, (p99Ms ?? 0) > windowMs ? "warning" : ""],
    ["Quorum margin", String(status.quorum_margin), status.quorum_margin > 0 ? "" : "error"],
    [`Members in epoch ${formatCount(status.epoch)}`, `${status.members.length} of ${status.peers.length + 1}`, ""],
    ["Open intents here", formatCount(status.open_intent_count), ""],
    ["Ledger slot", formatCount(status.newest_slot), ""],
    ["Ledger round trip", formatMilliseconds(status.ledger_round_trip_ms), ""],
  ];
  const panels = figures.map(([label, text, className]) =>
    createElement("div", "panel", createElement("dt", "", label), createElement("dd", className, text)),
  );
  renderChildren("figures", ...panels);
}

/**
 * @param {ExecutorStatus} status
 * @param {string} name
 */
function describeMembership({ members, synced_members }, name) {
  if (synced_members.includes(name)) return "yes";
  return createElement("span", "warning", members.includes(name) ? "joining" : "no");
}

/**
 * @param {ExecutorStatus} status
 * @param {number} [staleAgeMs]
 */
function renderRegions(status, staleAgeMs) {
  const { name, region, clock_offset_ms, ledger } = status;
  const health = staleAgeMs === undefined ? status.state : `no answer for ${Math.floor(staleAgeMs / 1000)} s`;
  /** @type {PeerStatus} */
  const ownStatus = { name, region, clock_offset_ms, health, slot_lag: ledger.feed_lag_slots, mismatch_count: 0 };
  const peers = status.peers.map((peer) => (staleAgeMs === undefined ? peer : { ...peer, health: "unknown" }));
  const executors = [ownStatus, ...peers];
  const panels = [...new Set(executors.map((executor) => executor.region))].map((regionName) => {
    const members = executors.filter((executor) => executor.region === regionName);
    const rows = members.map((executor) => [
      executor.name,
      createElement("span", HEALTH_CLASSES[executor.health] ?? "error", executor.health),
      describeMembership(status, executor.name),
      executor === ownStatus ? "this one" : formatMilliseconds(executor.round_trip_ms),
      formatMilliseconds(executor.clock_offset_ms),
      formatCount(executor.slot_lag),
    ]);
    const errors = members
      .filter((executor) => executor.handshake_error)
      .map((executor) => createElement("p", "error", `${executor.name}: ${executor.handshake_error}`));
    const table = createTable(["Executor", "Health", "Member", "Round trip", "Clock", "Lag"], rows);
    return createElement("div", "panel", createElement("h2", "", regionName), table, ...errors);
  });
  renderChildren("regions", ...panels);
}

/**
 * @param {Interval[]} intervals
 * @param {number} windowMs
 */
function renderCharts(intervals, windowMs) {
  const width = getElement("latency-chart").clientWidth;
  const timesMs = intervals.map((interval) => interval.timeMs);
  const latencies = [
    { label: "p50", className: "primary", values: intervals.map((interval) => interval.p50Ms) },
    { label: "p99", className: "secondary", values: intervals.map((interval) => interval.p99Ms) },
  ];
  const limit = { label: `window ${formatCount(windowMs)} ms`, value: windowMs };
  renderChildren("latency-chart", createChart("Latency in the last minute", width, timesMs, latencies, limit));
  const rates = [
    { label: "submitted", className: "primary", values: intervals.map((interval) => interval.submittedPerS) },
    { label: "failed", className: "error", values: intervals.map((interval) => interval.failedPerS) },
    { label: "refused", className: "warning", values: intervals.map((interval) => interval.refusedPerS) },
  ];
  renderChildren("rate-chart", createChart("Intents per second in the last minute", width, timesMs, rates));
}

/**
 * @param {"refusal_counts" | "error_counts"} key
 * @param {string} heading
 * @param {HistorySample | undefined} oldest
 * @param {ExecutorStatus} status
 */
function createCountTable(key, heading, oldest, status) {
  const rows = Object.entries(status[key])
    .filter(([, count]) => count > 0)
    .sort(([, left], [, right]) => right - left)
    .map(([code, count]) => [code, formatCount(count - (oldest?.[key][code] ?? 0)), formatCount(count)]);
  return createTable([heading, "Last minute", "Since this executor started"], rows, "This executor has counted none since it started.");
}

/** @param {ExecutorStatus} status */
function renderDivergence(status) {
  const executors = [{ ...status, mismatch_count: status.outvoted_count }, ...status.peers];
  const problems = status.problems.filter(({ code }) => code === "divergent" || code === "builds_differ");
  const reportedNames = problems.flatMap((problem) => problem.executors);
  const rows = executors
    .filter((executor) => executor.last_mismatch_time_ms || reportedNames.includes(executor.name))
    .map(({ name, mismatch_count, last_mismatch_field, last_mismatch_time_ms }) => {
      const ageS = Math.max(0, status.time_ms - Number(last_mismatch_time_ms)) / 1000;
      const isOwnObservation = last_mismatch_time_ms && (ageS <= MISMATCH_HOLD_S || !reportedNames.includes(name));
      const time = isOwnObservation ? `${formatCount(ageS)} s ago` : `in the last ${MISMATCH_HOLD_S} s, as peers report`;
      return [name, formatCount(mismatch_count), last_mismatch_field ?? "–", time];
    });
  const alarmText = `Landed transactions that no quorum produced: ${formatCount(status.alarm_count)}`;
  renderChildren(
    "divergence",
    status.alarm_count > 0 ? createElement("p", "error", alarmText) : "",
    createTable(["Executor", "Differing votes seen here", "Last differing field", "When"], rows, "This executor knows of no differing vote."),
  );
}

/** @param {ExecutorStatus} status */
function renderLedger({ ledger, ledger_send_count, failed_count }) {
  /** @type {(label: string, counts: Record<string, number>) => string[][]} */
  const listCounts = (label, counts) =>
    Object.entries(counts).flatMap(([cause, count]) => (count > 0 ? [[`${label}: ${cause}`, formatCount(count)]] : []));
  const rows = [
    ["Sent by this executor", formatCount(ledger_send_count)],
    ["Landed and failed, whoever sent them", formatCount(failed_count)],
    ...listCounts("Sent by this executor and rejected", ledger.rejection_counts),
    ...listCounts("Not sent by this executor", ledger.send_failure_counts),
  ];
  const balanceRows = Object.entries(ledger.fee_payer_balances).map(([address, lamports]) => [address, formatCount(lamports)]);
  if (typeof ledger.record_payer_balance === "number") balanceRows.push(["Record payer", formatCount(ledger.record_payer_balance)]);
  renderChildren(
    "ledger",
    createTable(["Transactions", "Since this executor started"], rows),
    createTable(["Fee payer", "Lamports"], balanceRows),
    ...ledger.errors.map((error) => createElement("p", "warning", error)),
  );
}

/** @param {ExecutorStatus} status */
function renderLimits({ caps, configuration, group_count }) {
  const capRows = caps.map(({ name, maximum, spent, reserved }) => [
    name,
    createElement("span", spent + reserved >= 0.9 * maximum ? "warning" : "", formatCount(spent)),
    formatCount(reserved),
    formatCount(maximum),
  ]);
  const periodEnds = caps.slice(0, 1).map(({ period_end_s }) => new Date(period_end_s * 1000).toLocaleString());
  const limitRows = Object.entries(configuration.transaction_limits).map(([name, maximum]) => [name, formatCount(maximum)]);
  renderChildren(
    "limits",
    createTable(["Cap", "Spent", "Reserved", group_count > 1 ? "This group's share" : "Maximum"], capRows, "No cap per period is configured."),
    ...periodEnds.map((text) => createElement("p", "muted", `The period ends at ${text}.`)),
    createTable(["Limit per transaction", "Maximum"], limitRows),
  );
}

/** @param {ExecutorStatus} status */
function renderConfiguration({ configuration: { hash, limits_hash, document, cluster_version, keys, strategies }, peers }) {
  const differing = peers.filter((peer) => peer.configuration_hash && peer.configuration_hash !== hash);
  const rows = [
    ["Hash", [hash, ...differing.map((peer) => `${peer.name} has ${peer.configuration_hash}`)].join("; ")],
    ["Cluster document", `${document}, with cluster_version ${cluster_version}`],
    ["Limits", limits_hash],
    ...keys.map((key) => ["Key", key]),
    ["Strategies", strategies.join(", ")],
  ];
  renderChildren("configuration", createTable(["Field", "Value"], rows));
}

/**
 * @param {ExecutorStatus} status
 * @param {HistorySample[]} history
 * @param {number} windowMs
 * @param {number} [staleAgeMs] the age of `status`, if the executor has stopped answering
 */
export function renderOverview(status, history, windowMs, staleAgeMs) {
  const samples = history.filter(({ time_ms }) => status.time_ms - time_ms <= HISTORY_MS + 1000);
  const intervals = measureIntervals(samples, status.answer_latency);
  const isStale = staleAgeMs !== undefined;
  getElement("identity").dataset.name = status.name;
  getElement("live").classList.toggle("stale", isStale);
  renderChildren("identity", `${status.name} · version ${status.version}`);
  const subject = status.group_count > 1 ? `A new intent of group ${status.group}` : "A new intent";
  for (const element of document.querySelectorAll(".unit")) element.textContent = status.group_count > 1 ? "group" : "cluster";
  renderChildren("scope", `${subject} that is sent to ${status.name} ${describeProspect(status, isStale)}`);
  if (isStale) renderVerdict("No answer", "error");
  else renderVerdict(...describeVerdict(status));
  renderProblems(status);
  renderFigures(status, intervals.at(-1), windowMs);
  renderRegions(status, staleAgeMs);
  renderCharts(intervals, windowMs);
  renderChildren("refusals", createCountTable("refusal_counts", "Reason", samples.at(0), status));
  renderChildren("rejections", createCountTable("error_counts", "Error", samples.at(0), status));
  renderDivergence(status);
  renderLedger(status);
  renderLimits(status);
  renderConfiguration(status);
}
