// A line chart of the last minute, as SVG.

import { formatCount } from "./dom.js";
import { HISTORY_MS } from "./samples.js";

const HEIGHT = 165;
const [LEFT, RIGHT_MARGIN, TOP, BOTTOM] = [52, 6, 24, 145];
const GRID_STEP_COUNT = 4;
const LEGEND_SPACING = 100;

/** @typedef {{ label: string, className: string, values: (number | undefined)[] }} Series */

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * Returns the smallest round step with which the grid covers `maximum`.
 * @param {number} maximum
 */
function findGridStep(maximum) {
  const minimumStep = Math.max(1, maximum / GRID_STEP_COUNT);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  return magnitude * ([1, 2, 3, 5].find((factor) => factor * magnitude >= minimumStep) ?? 10);
}

/**
 * @param {string} title
 * @param {number} width in CSS pixels, so that labels have one size on every screen
 * @param {number[]} timesMs ascending, one for each value of a series
 * @param {Series[]} seriesList an undefined value leaves a gap, and an infinite one is drawn at the top
 * @param {{ label: string, value: number }} [limit]
 */
export function createChart(title, width, timesMs, seriesList, limit) {
  const right = width - RIGHT_MARGIN;
  const finiteValues = seriesList.flatMap(({ values }) => values).map(Number).filter(Number.isFinite);
  const step = findGridStep(1.05 * Math.max(limit?.value ?? 0, ...finiteValues));
  const toX = (/** @type {number} */ ageMs) => right - (ageMs / HISTORY_MS) * (right - LEFT);
  const toY = (/** @type {number} */ value) => BOTTOM - Math.min(1, value / step / GRID_STEP_COUNT) * (BOTTOM - TOP);
  const chart = createSvgElement("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": title });
  /** @type {(x: number, y: number, anchor: string, className: string, text: string) => void} */
  const addLabel = (x, y, anchor, className, text) =>
    chart.append(createSvgElement("text", { x, y, "text-anchor": anchor, class: className }, text));
  /** @type {(className: string, commands: string) => void} */
  const addPath = (className, commands) => chart.append(createSvgElement("path", { class: className, d: commands }));

  for (let index = 0; index <= GRID_STEP_COUNT; index++) {
    addPath("grid", `M${LEFT} ${toY(index * step)}H${right}`);
    addLabel(LEFT - 6, toY(index * step) + 4, "end", "muted", formatCount(index * step));
  }
  addLabel(LEFT, HEIGHT - 4, "start", "muted", `${HISTORY_MS / 1000} s ago`);
  addLabel(right, HEIGHT - 4, "end", "muted", "now");
  if (limit) {
    addPath("limit error", `M${LEFT} ${toY(limit.value)}H${right}`);
    addLabel(right, toY(limit.value) - 5, "end", "error", limit.label);
  }
  seriesList.forEach(({ label, className, values }, seriesIndex) => {
    const commands = values.map((value, index) => {
      if (value === undefined) return "";
      const point = `${toX(timesMs[timesMs.length - 1] - timesMs[index])} ${toY(value)}`;
      // "h0" makes an isolated point visible.
      return values[index - 1] === undefined ? `M${point}h0` : `L${point}`;
    });
    addPath(className, commands.join(""));
    addLabel(LEFT + seriesIndex * LEGEND_SPACING, 12, "start", className, `● ${label}`);
  });
  return chart;
}
