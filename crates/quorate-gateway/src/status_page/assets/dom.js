// DOM construction. A string always becomes a text node, never markup.

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} tagName
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Makes the children of `parent` equal to `children`. It changes only the text and the attributes that differ, so the
 * selection and the scroll positions survive.
 * @param {Node} parent
 * @param {Node[]} children
 */
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes.item(index);
    if (!existing) {
      parent.appendChild(child);
    } else if (existing.nodeName !== child.nodeName) {
      parent.replaceChild(child, existing);
    } else if (existing instanceof Element && child instanceof Element) {
      for (const name of new Set([...existing.getAttributeNames(), ...child.getAttributeNames()])) {
        const value = child.getAttribute(name);
        if (value === null) existing.removeAttribute(name);
        else if (value !== existing.getAttribute(name)) existing.setAttribute(name, value);
      }
      patchChildren(existing, [...child.childNodes]);
    } else if (existing.nodeValue !== child.nodeValue) {
      existing.nodeValue = child.nodeValue;
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/**
 * @param {string} id
 * @param {...(Node | string)} children
 */
export function renderChildren(id, ...children) {
  patchChildren(getElement(id), [...createElement("div", "", ...children.filter(Boolean)).childNodes]);
}

/**
 * @param {string[]} headers
 * @param {(Node | string)[][]} rows
 * @param {string} [emptyText] replaces a table without rows
 */
export function createTable(headers, rows, emptyText = "") {
  if (rows.length === 0) return emptyText && createElement("p", "muted", emptyText);
  /** @type {(tagName: string, cells: (Node | string)[]) => HTMLElement} */
  const createRow = (tagName, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tagName, "", cell)));
  return createElement("table", "", createRow("th", headers), ...rows.map((cells) => createRow("td", cells)));
}

/** @param {number | null | undefined} count */
export function formatCount(count) {
  return count == null ? "–" : (exactIntegers.get(Object(count)) ?? Math.round(count)).toLocaleString("en-US");
}

/** @param {number | null | undefined} timeMs Unix time */
export function formatTime(timeMs) {
  return timeMs ? new Date(timeMs).toISOString().replace("T", " ").replace("Z", " UTC") : undefined;
}

/** @param {number | null | undefined} timeMs */
export function formatMilliseconds(timeMs) {
  const options = { minimumFractionDigits: 1, maximumFractionDigits: 1 };
  // Adding zero turns a negative zero into zero.
  return timeMs == null ? "–" : `${(Math.round(timeMs * 10) / 10 + 0).toLocaleString("en-US", options)} ms`;
}

/** @type {WeakMap<object, bigint>} */
const exactIntegers = new WeakMap();

/**
 * An integer above 2^53, such as a token's cap, becomes a Number object whose digits `formatCount` shows exactly.
 * @param {string} text
 */
export function parseJson(text) {
  /** @type {(key: string, value: unknown, context?: { source?: string }) => unknown} */
  const keepDigits = (_, value, { source = "" } = {}) => {
    if (Number.isSafeInteger(value) || !/^\d+$/.test(source)) return value;
    const number = Object(value);
    exactIntegers.set(number, BigInt(source));
    return number;
  };
  return JSON.parse(text, keepDigits);
}
