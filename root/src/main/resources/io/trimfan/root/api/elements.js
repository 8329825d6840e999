// Builds elements and formats numbers. Every string from the server becomes a text node, never markup.

const NO_VALUE = "–";

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

// Keeps unchanged nodes, so that a refresh does not close a tooltip or clear a selection.
export function renderChildren(id, children, emptyText = "") {
  const current = document.getElementById(id);
  const next = current.cloneNode(false);
  next.append(...(children.length > 0 ? children : [createElement("span", "muted", emptyText)]));
  if (!next.isEqualNode(current)) current.replaceChildren(...next.childNodes);
}

export function formatNumber(value, suffix = "") {
  if (!Number.isFinite(value)) return NO_VALUE;
  const options = Math.abs(value) >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 };
  return value.toLocaleString("en-US", options) + suffix;
}

// Rounds down, so that 100% means all.
export function formatPercent(fraction) {
  return Number.isFinite(fraction) ? `${Math.floor(fraction * 10000 + 1e-9) / 100}%` : NO_VALUE;
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, Math.abs(byteCount))) / 3));
  return formatNumber(byteCount / 1000 ** exponent, ` ${units[exponent]}`);
}

// Rounds up, so that 0% means none.
export function formatLossPercent(fraction) {
  return Number.isFinite(fraction) ? `${Math.max(0, Math.ceil(fraction * 10000 - 1e-9)) / 100}%` : NO_VALUE;
}

export function formatVersion(version) {
  return /^\d/.test(version) ? `v${version}` : version;
}

export function createChip(state, text) {
  return createElement("span", `chip ${state}`, text);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}
