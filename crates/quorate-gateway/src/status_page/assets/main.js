// Signs in, polls the status and handles look-ups.

import { createElement, getElement, getInput, parseJson, renderChildren } from "./dom.js";
import { createExplanationNodes } from "./explanation.js";
import { listGroups, renderGroups, renderOverview, renderVerdict } from "./overview.js";

const POLL_INTERVAL_MS = 500;
/** Each rejection for the token's rate doubles the interval, up to this. */
const MAX_POLL_INTERVAL_MS = 8000;
/** Lets a token of one request per second read both the status and the history. */
const RATE_LIMITED_DELAY_MS = 1100;
const RENDER_INTERVAL_MS = 250;
const REQUEST_TIMEOUT_MS = 5000;
/** A status that is overdue by more is not shown as current. A paused executor fails no request before its timeout. */
const MAX_STATUS_DELAY_MS = 1000;
/** A look-up is repeated at this interval while its intent has no outcome. */
const LOOK_UP_INTERVAL_MS = 1000;
/** The status of each other group is read at this interval. */
const GROUP_INTERVAL_MS = 3000;

/**
 * @typedef {{ status: ExecutorStatus, history: HistorySample[], receivedMs: number }} Snapshot
 * @typedef {{ token: string, snapshot?: Snapshot, hasFailed: boolean, isRateLimited?: boolean, intervalMs: number, lookUpCount: number,
 *   groupStatuses: Map<string, ExecutorStatus | string> }} Session
 */

/**
 * A response for any other session is stale and is dropped.
 * @type {Session | undefined}
 */
let currentSession;

/** Repeating the request gives the same error. */
class PermanentError extends Error {}
class AuthorizationError extends PermanentError {}
class RateError extends Error {}

/**
 * @param {Session} session
 * @param {string} path
 */
async function fetchJson({ token }, path) {
  const headers = { Authorization: `Bearer ${token}` };
  const options = { headers, cache: /** @type {const} */ ("no-store"), signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  let response, body;
  try {
    response = await fetch(path, options);
    body = parseJson(await response.text());
  } catch (cause) {
    const timeoutText = `The executor has not answered within ${REQUEST_TIMEOUT_MS / 1000} s. It may be paused or overloaded.`;
    const connectionText = "The browser cannot connect to the executor. It may be down, or the network may be cut.";
    const failureText = response ? `The answer has the HTTP status ${response.status}, and is incomplete or not JSON.` : connectionText;
    throw new Error(options.signal.aborted ? timeoutText : failureText, { cause });
  }
  if (response.ok) return body;
  const message = `${body.error.code}: ${body.error.message}`;
  if ([401, 403].includes(response.status)) throw new AuthorizationError(message);
  if (response.status === 429) throw new RateError(`The token has used up its rate at this executor (${message}).`);
  throw response.status === 400 ? new PermanentError(message) : new Error(message);
}

/** @param {unknown} error */
function describeError(error) {
  return /** @type {Error} */ (error).message;
}

/** @param {boolean} isSignedIn */
function showView(isSignedIn) {
  getElement("sign-in").hidden = isSignedIn;
  getElement("dashboard").hidden = getElement("sign-out").hidden = !isSignedIn;
}

/** @param {string} errorText */
function endSession(errorText) {
  currentSession = undefined;
  showView(false);
  document.title = "quorate";
  delete getElement("identity").dataset.name;
  for (const id of ["identity", "verdict", "scope", "explanation"]) renderChildren(id);
  renderChildren("error", errorText);
}

function renderSession() {
  if (!currentSession?.snapshot) return;
  const { status, history, receivedMs } = currentSession.snapshot;
  const ageMs = performance.now() - receivedMs;
  const isStale = currentSession.hasFailed || ageMs > currentSession.intervalMs + MAX_STATUS_DELAY_MS;
  const windowInput = getInput("window");
  const windowMs = windowInput.valueAsNumber > 0 ? windowInput.valueAsNumber : +windowInput.defaultValue;
  showView(true);
  renderOverview(status, history, windowMs, isStale ? ageMs : undefined);
  renderGroups(status, currentSession.groupStatuses);
  if (isStale && currentSession.isRateLimited) {
    renderVerdict("Rate limited", "warning");
    renderChildren("scope", `The status of ${status.name} is out of date, because the token's rate is used up.`);
  }
}

/** @param {Session} session */
async function pollStatus(session) {
  if (session !== currentSession) return;
  try {
    const history = await fetchJson(session, "v1/history");
    if (session.intervalMs > 2 * RATE_LIMITED_DELAY_MS) await new Promise((resolve) => setTimeout(resolve, RATE_LIMITED_DELAY_MS));
    const status = await fetchJson(session, "v1/status");
    if (session !== currentSession) return;
    if (!session.snapshot) for (const group of listGroups(status)) if (group !== status.group) pollGroup(session, group);
    Object.assign(session, { snapshot: { status, history, receivedMs: performance.now() }, hasFailed: false });
    session.isRateLimited = false;
    renderChildren("error");
  } catch (error) {
    if (session !== currentSession) return;
    if (error instanceof AuthorizationError) return endSession(error.message);
    session.hasFailed = !(error instanceof RateError);
    if (session.hasFailed) renderVerdict("No answer", "error");
    else session.intervalMs = Math.min(2 * session.intervalMs, MAX_POLL_INTERVAL_MS);
    renderChildren("error", `Cannot read the status; retrying. ${describeError(error)}`);
    session.isRateLimited = !session.hasFailed;
  }
  renderSession();
  const hasWaited = session.intervalMs > 2 * RATE_LIMITED_DELAY_MS;
  setTimeout(pollStatus, session.intervalMs - (hasWaited ? RATE_LIMITED_DELAY_MS : 0), session);
}

/**
 * @param {Session} session
 * @param {string} group
 */
async function pollGroup(session, group) {
  if (session !== currentSession) return;
  session.groupStatuses.set(group, await fetchJson(session, `v1/status?group=${group}`).catch(describeError));
  setTimeout(pollGroup, GROUP_INTERVAL_MS, session, group);
}

/**
 * @param {Session} session
 * @param {string} intentId
 * @returns {Promise<Explanation>}
 */
async function fetchExplanation(session, intentId) {
  if (intentId === "." || intentId === "..") {
    throw new PermanentError(`A browser removes the path segment "${intentId}" from a URL. Use quorate explain for this id.`);
  }
  return fetchJson(session, `v1/explanations/${encodeURIComponent(intentId)}`);
}

/**
 * Shows the intent, and repeats until it has an outcome or another look-up has begun.
 * @param {Session} session
 * @param {string} intentId
 * @param {number} lookUpNumber
 */
async function lookUpIntent(session, intentId, lookUpNumber) {
  const isCurrent = () => session === currentSession && lookUpNumber === session.lookUpCount;
  if (!isCurrent()) return;
  try {
    const explanation = await fetchExplanation(session, intentId);
    if (isCurrent()) renderChildren("explanation", ...createExplanationNodes(explanation));
    if (explanation.outcome) return;
  } catch (error) {
    if (isCurrent()) renderChildren("explanation", createElement("p", "error", describeError(error)));
    if (error instanceof PermanentError) return;
  }
  setTimeout(lookUpIntent, LOOK_UP_INTERVAL_MS, session, intentId, lookUpNumber);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getInput("token").value.trim();
  getInput("token").value = "";
  if (!/^[!-~]+$/.test(token)) return endSession("A token consists of printable ASCII characters without spaces.");
  currentSession = { token, hasFailed: false, intervalMs: POLL_INTERVAL_MS, lookUpCount: 0, groupStatuses: new Map() };
  renderChildren("error");
  renderVerdict("Signing in…", "muted");
  pollStatus(currentSession);
});

getElement("sign-out").addEventListener("click", () => endSession(""));

getElement("look-up").addEventListener("submit", (event) => {
  event.preventDefault();
  if (!currentSession) return;
  renderChildren("explanation", createElement("p", "muted", "Looking up…"));
  lookUpIntent(currentSession, getInput("intent-id").value, ++currentSession.lookUpCount);
});

setInterval(renderSession, RENDER_INTERVAL_MS);
