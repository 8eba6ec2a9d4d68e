// Everything reaches the page through these, as text nodes, so users' text is never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().map((child) => child ?? "–"));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export function table(headings, rows, whenEmpty) {
  if (!rows.length) return html("p", { class: "faint" }, whenEmpty);
  const row = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  return html("table", {}, row("th", headings), rows.map((cells) => row("td", cells)));
}

export const count = (number) => number?.toLocaleString("en-US");
export const short = (number) => String(Number(number.toPrecision(3)));
export const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(number, 1)) / 10));
  return `${short(number / 1024 ** power)} ${["B", "KB", "MB", "GB", "TB", "PB"][power]}`;
}
