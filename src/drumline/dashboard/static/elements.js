// Everything reaches the page through these, as text nodes, so users' text is never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).map((child) => child ?? "–"));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const prose = (text) => (text ? html("span", { class: "prose" }, text) : "");

export const byId = (id) => document.getElementById(id);

// Changes only what differs, so that a refresh keeps focus, selection and scrolling.
export const show = (id, ...children) => patchChildren(byId(id), html("div", {}, children));

const keyOf = (node) => node.dataset?.key;

function patchChildren(parent, model) {
  const wanted = [...model.childNodes];
  const unused = [...parent.childNodes];
  const matches = wanted.map((node) => {
    const index = unused.findIndex((old) => old.nodeName === node.nodeName && keyOf(old) === keyOf(node));
    return index < 0 ? node : patch(unused.splice(index, 1)[0], node);
  });
  for (const node of unused) node.remove();
  matches.forEach((node, index) => {
    // Moving an element drops its focus, so the others move around it.
    if (node.contains(document.activeElement)) {
      while (parent.childNodes[index] !== node) parent.childNodes[index].remove();
    } else if (parent.childNodes[index] !== node) {
      parent.insertBefore(node, parent.childNodes[index] ?? null);
    }
  });
}

function patch(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    const { isCollapsed, anchorNode, focusNode } = getSelection();
    const isSelected = !isCollapsed && (node === anchorNode || node === focusNode);
    if (node.data !== model.data && !isSelected) node.data = model.data;
  } else if (!node.isEqualNode(model)) {
    for (const name of node.getAttributeNames()) if (!model.hasAttribute(name)) node.removeAttribute(name);
    for (const { name, value } of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    patchChildren(node, model);
  }
  return node;
}

// Each row is its key and then its cells. On a narrow screen, every cell shows its own heading.
export function table(headings, rows, whenEmpty) {
  if (!rows.length) return html("p", { class: "faint" }, whenEmpty);
  const row = ([key, ...cells]) => html("tr", { "data-key": key },
    cells.map((cell, index) => html("td", { "data-heading": headings[index], class: cell === "" && "blank" }, cell)));
  return html("table", {},
    html("thead", {}, html("tr", {}, headings.map((heading) => html("th", {}, heading)))),
    html("tbody", {}, rows.map(row)));
}

export const count = (number) => number?.toLocaleString("en-US", { maximumFractionDigits: 0 });
export const short = (number, digits = 3) => String(Number(number.toPrecision(digits)));
export const ms = (seconds) => (1000 * seconds).toFixed(2);
// Swedish writes dates as ISO 8601 does.
export const date = (seconds) => (seconds ? new Date(seconds * 1000).toLocaleString("sv-SE") : null);

export function duration(exact) {
  const seconds = Math.max(0, Math.round(exact));
  const [hours, minutes] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60];
  return hours ? `${hours} h ${minutes} min` : minutes ? `${minutes} min ${seconds % 60} s` : `${seconds} s`;
}

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(number, 1)) / 10));
  return `${short(number / 1024 ** power)} ${["B", "KB", "MB", "GB", "TB", "PB"][power]}`;
}
