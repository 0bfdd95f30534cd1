// Renders what this executor knows of one intent.

import { createElement, createTable, formatMilliseconds, formatTime } from "./dom.js";

/**
 * @param {Explanation} explanation
 * @returns {[className: string, text: string]}
 */
function describeStatus({ outcome, timeline }) {
  if (!outcome) return ["muted", timeline.length > 0 ? "no outcome yet" : "this executor has no record of it"];
  if (outcome.has_failed) return ["error", "landed and failed"];
  return [outcome.status === "submitted" ? "ok" : "warning", outcome.status];
}

/** @param {Explanation} explanation */
function createSummary(explanation) {
  const { intent_id, outcome } = explanation;
  const status = createElement("strong", ...describeStatus(explanation));
  const refreshNote = outcome ? "" : createElement("span", "muted", " (checked every second)");
  const hasOuterSpace = intent_id !== intent_id.trim();
  const id = createElement("code", "", hasOuterSpace ? JSON.stringify(intent_id) : intent_id);
  const hint = ` Spaces before and after an id are part of it; did you mean ${JSON.stringify(intent_id.trim())}?`;
  return createElement("p", "", id, ": ", status, refreshNote, hasOuterSpace && !outcome ? hint : "");
}

/** @param {Explanation} explanation */
function createOutcomeTable({ outcome, mismatches, reason_description, timeline }) {
  const fields = [
    ["Reason", outcome?.reason && `${outcome.reason}: ${reason_description}`],
    ["Execution error", outcome?.execution_error],
    ["First seen", formatTime(timeline.length > 0 ? timeline[0].time_us / 1000 : undefined)],
    ["Decided", formatTime(outcome?.time_ms)],
    ["Signature", outcome?.signature],
    ["Pinned slot", outcome?.pinned_slot],
    ["Landing slot", outcome?.slot],
    ["Solana slot", outcome?.solana_slot],
    ["Voters", outcome?.voters.join(", ")],
    ...mismatches.map(({ executor, field }) => ["Mismatch", `${executor} differs in ${field}`]),
  ];
  const rows = fields.filter(([, value]) => value != null && value !== "").map((row) => row.map(String));
  return createTable(["Field", "Value"], rows);
}

/** @param {Explanation} explanation */
function createTimelineTable({ timeline, requests }) {
  const deadlines = requests.map(({ deadline_ms }) => ({ time_us: deadline_ms * 1000, event: "deadline", detail: "" }));
  const rows = [...timeline, ...deadlines]
    .sort((left, right) => left.time_us - right.time_us)
    .map(({ time_us, event, detail }) => [formatMilliseconds((time_us - timeline[0].time_us) / 1000), event, detail]);
  return createTable(["Time", "Event", "Detail"], rows);
}

/** @param {Explanation} explanation */
export function createExplanationNodes(explanation) {
  const voteRows = explanation.votes.map(({ voter, round, digest, excluded }) => [
    voter,
    String(round),
    createElement("code", "", digest),
    excluded.join(", "),
  ]);
  const voteTable = createTable(["Voter", "Round", "Digest", "Excludes"], voteRows);
  const details = createElement("div", "", createOutcomeTable(explanation), voteTable);
  return [createSummary(explanation), createElement("div", "columns", details, createTimelineTable(explanation))];
}
