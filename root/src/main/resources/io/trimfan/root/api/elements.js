// Builds elements and formats numbers. Every string from the server becomes a text node, never markup.

export const NO_VALUE = "–";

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

// Changes only what differs, so that a refresh does not close a tooltip or a section, or clear a selection.
function updateChildren(parent, nextChildren) {
  const children = [...parent.childNodes];
  children.slice(nextChildren.length).forEach((child) => child.remove());
  nextChildren.forEach((next, index) => {
    const child = children[index];
    if (!child) {
      parent.append(next);
    } else if (!isSameElement(child, next)) {
      if (!child.isEqualNode(next)) child.replaceWith(next);
    } else {
      child.getAttributeNames().filter((name) => name !== "open" && !next.hasAttribute(name)).forEach((name) => child.removeAttribute(name));
      next.getAttributeNames().filter((name) => name !== "open").forEach((name) => copyAttribute(next, child, name));
      updateChildren(child, [...next.childNodes]);
    }
  });
}

function isSameElement(left, right) {
  return left instanceof Element && left.nodeName === right.nodeName && left.dataset.key === right.dataset.key;
}

// The content security policy forbids setting "style" as an attribute.
function copyAttribute(source, target, name) {
  if (source.getAttribute(name) === target.getAttribute(name)) return;
  if (name === "style") target.style.cssText = source.style.cssText;
  else target.setAttribute(name, source.getAttribute(name));
}

export function renderChildren(id, children, emptyText = "") {
  const next = createElement("div", "", ...(children.length > 0 ? children : [createElement("span", "muted", emptyText)]));
  updateChildren(document.getElementById(id), [...next.childNodes]);
}

export function formatNumber(value, suffix = "") {
  if (!Number.isFinite(value)) return NO_VALUE;
  const options = Math.abs(value) >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 };
  return value.toLocaleString("en-US", options) + suffix;
}

export function formatMs(value) {
  return formatNumber(Number.isFinite(value) ? Math.round(value * 100) / 100 : value, " ms");
}

export function formatShare(fraction) {
  return `${Math.round(fraction * 100)}%`;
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

export function createMeter({ utilization, saturated }) {
  if (saturated) return createElement("span", "utilization saturated", createChip("slow", "saturated"));
  const meter = Object.assign(createElement("meter", ""), { value: utilization, high: 0.8, optimum: 0 });
  return createElement("span", "utilization", meter, formatShare(utilization));
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}
