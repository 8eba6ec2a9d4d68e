import { bytes, count, date, html, ms, short, svg } from "./elements.js";

// In halves, since the whole span of two finite numbers may not be finite.
const scale = (low, high, from, to) => (value) => from + ((value / 2 - low / 2) / (high / 2 - low / 2 || 1)) * (to - from);
const axisText = (value) => (short(value).length > 7 ? value.toExponential(1) : short(value));
// With more digits, where the values would otherwise look equal.
function axisTexts(values) {
  const candidates = [values.map(axisText), ...[4, 5, 6, 7].map((digits) => values.map((value) => short(value, digits)))];
  return candidates.find((texts) => new Set(texts).size === new Set(values).size) ?? candidates.at(-1);
}
const hint = (text) => svg("title", {}, text);
const canvas = (width, height, ...children) =>
  svg("svg", { width, height, viewBox: `0 0 ${width} ${height}` }, ...children);
// The whole text, or else its first two words, or nothing.
const fitted = (text, width) => [text, text.split(" ", 2).join(" ")].find((each) => each.length * 6.5 + 12 < width) ?? "";
const legend = (entries) => entries.map(([colour, name]) => html("span", { class: `legend ${colour}` }, ` ■ ${name}`));

export const runLegend = (titles) => titles.map((title, index) => html("span", { class: `legend prose run${index}` }, `■ ${title} `));

// A value that is not finite comes as text, such as "nan".
const isFinite = ([, value]) => typeof value === "number";
export const reported = (value) =>
  (Number.isSafeInteger(value) ? count(value) : `${Number(short(value, 4)) === value ? "" : "≈"}${short(value, 4)}`);
const valueText = ([, value]) => (typeof value === "number" ? reported(value) : value.replace("nan", "NaN"));

// One curve for each run. A value that is not finite breaks the curve, and gets a red mark above it.
export function plot(name, curves, width) {
  const points = curves.flat();
  const values = points.filter(isFinite).map(([, value]) => value);
  const [low, high] = values.length ? [Math.min(...values), Math.max(...values)] : [0, 0];
  const steps = points.map(([step]) => step);
  const [first, last] = [Math.min(...steps), Math.max(...steps)];
  const right = width - 6;
  // Or a loss's first fall would flatten all the rest.
  const isLog = low > 0 && high > 5 * low;
  const warp = isLog ? Math.log : Number;
  const [x, height] = [scale(first, last, 60, right), scale(warp(low), warp(high), 138, 14)];
  const y = (value) => height(warp(value));
  const levels = values.length ? [low, isLog ? Math.sqrt(low) * Math.sqrt(high) : low / 2 + high / 2, high] : [];
  const grid = levels.map((value, at) => [
    svg("line", { class: "grid", x1: 60, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { x: 54, y: y(value) + 4, "text-anchor": "end" }, axisTexts(levels)[at]),
  ]);
  const drawn = curves.map((curve, index) => {
    const moves = curve.map((point, at) =>
      (isFinite(point) ? `${at && isFinite(curve[at - 1]) ? "L" : "M"}${x(point[0])},${y(point[1])}h0` : ""));
    const marks = curve.filter((point) => !isFinite(point)).map(([step]) => `M${x(step)},2v5`);
    const end = curve.at(-1);
    return [
      svg("path", { class: `curve run${index}`, d: moves.join("") }),
      marks.length ? svg("path", { class: "curve red not-finite", d: marks.join("") }) : [],
      end && isFinite(end) ? svg("circle", { class: `run${index}`, cx: x(end[0]), cy: y(end[1]), r: 3 }) : [],
    ];
  });
  const latest = curves.map((curve, index) => (curve.length
    ? [" ", html("span", { class: isFinite(curve.at(-1)) ? `run${index}` : "red" }, valueText(curve.at(-1)))] : []));
  const heading = html("h3", {}, `${name}:`, latest, html("span", { class: "legend faint" }, isLog ? " (log scale)" : ""));
  return html("div", { class: "plot" }, heading, canvas(width, 158, grid, drawn.reverse(),
    svg("text", { x: 60, y: 154 }, `step ${count(first)}`),
    svg("text", { x: right, y: 154, "text-anchor": "end" }, count(last)),
  ));
}

const MAX_RANK_COLUMNS = 128;
const PHASES = [["amber", "rows", "rows_s"], ["blue", "own work", "work_s"], ["grey", "exchange", "exchange_s"]];
export const phasesOf = (times) => PHASES.map(([, , field]) => times?.[field] ?? 0);
export const ownOf = (times) => (times ? times.rows_s + times.work_s : 0);
export const stepOf = (times) => phasesOf(times).reduce((total, each) => total + each);

// Columns of a step's phases, each from `left` to `right` in shares of the width. Above `top` they are cut off.
function stacked(heading, columns, top, labels, width, line) {
  const [x, y] = [scale(0, 1, 60, width - 6), (seconds) => scale(0, top, 138, 14)(Math.min(seconds, top * 1.08))];
  const grid = [0, top / 2, top].map((seconds) => [
    svg("line", { class: "grid", x1: x(0), x2: x(1), y1: y(seconds), y2: y(seconds) }),
    svg("text", { x: 54, y: y(seconds) + 4, "text-anchor": "end" }, `${axisText(1000 * seconds)} ms`),
  ]);
  const bars = PHASES.map(([colour], phase) => columns.map(({ times, left, right, about }) => {
    const parts = phasesOf(times);
    const below = parts.slice(0, phase).reduce((total, each) => total + each, 0);
    const upper = y(below + parts[phase]);
    return svg("rect", { class: `phase ${colour}`, x: x(left), y: upper, width: x(right) - x(left), height: y(below) - upper },
      hint(`${about}: ${PHASES.map(([, name], at) => `${name} ${ms(parts[at])} ms`).join(", ")}`));
  }));
  const steps = line ? columns.map(({ times, left, right }) => `${x(left)},${y(times[line.field])}H${x(right)}`) : [];
  const key = [legend(PHASES), line ? html("span", { class: "legend run5" }, ` ― ${line.name}`) : []];
  return html("div", { class: "plot" }, html("h3", {}, heading, key), canvas(width, 158, grid, bars,
    steps.length ? svg("path", { class: "curve run5", d: `M${steps.join("L")}` }) : [],
    svg("text", { x: x(0), y: 154 }, labels[0]),
    svg("text", { x: x(1), y: 154, "text-anchor": "end" }, labels[1]),
  ));
}

// In a large gang a column is the slowest of several ranks, since one alone would be too thin to see.
export function rankTimes({ members }, when, width) {
  const group = Math.ceil(members.length / MAX_RANK_COLUMNS);
  const shown = Array.from({ length: Math.ceil(members.length / group) }, (_, at) =>
    members.slice(at * group, (at + 1) * group).reduce((a, b) => (ownOf(b.recent) > ownOf(a.recent) ? b : a)));
  const filled = width / shown.length > 8 ? 0.85 : 1;
  const columns = shown.map(({ rank, node, recent }, at) => (
    { times: recent, left: at / shown.length, right: (at + filled) / shown.length, about: `rank ${rank} on ${node}` }));
  const top = Math.max(...shown.map(({ recent }) => stepOf(recent)));
  const heading = group > 1 ? `The slowest of every ${group} ranks` : "Each rank";
  return stacked(`${heading} ${when}`, columns, top, ["rank 0", members.length - 1], width);
}

export function stepsOverRun(spans, width) {
  const last = spans.at(-1).step;
  const columns = spans.map((span, at) => (
    { times: span, left: (spans[at - 1]?.step ?? 0) / last, right: span.step / last, about: `up to step ${count(span.step)}` }));
  // One long wait would flatten all the rest.
  const sorted = spans.map(stepOf).sort((a, b) => a - b);
  const top = Math.min(sorted.at(-1), 2 * sorted[Math.floor(0.9 * (sorted.length - 1))]);
  return stacked("The mean rank over the run", columns, top, ["step 0", count(last)], width, { field: "slowest_s", name: "slowest rank" });
}

// `now` is null for a run that is over.
export function timeline(events, now, width, elections) {
  if (!events.length) return html("p", { class: "faint" }, "No events for this run.");
  const start = events[0].time;
  const end = Math.max(events.at(-1).time, now ?? start);
  const x = scale(start, end, 90, width - 8);
  const turns = events.filter((event) => /^generation |^run (finished|failed|cancelled)/.test(event.kind)); // A move ends no bar.
  const cancelling = turns.at(-1)?.kind === "run cancelled" && turns.at(-2); // Its members were ended for that.
  const marks = events.flatMap((event) => {
    const [left, about] = [x(event.time), hint(`${date(event.time)} ${event.kind}: ${event.text}`)];
    if (event.kind === "checkpoint saved") return svg("circle", { class: "green", cx: left, cy: 38, r: 3 }, about);
    if (/aborted|failed/.test(event.kind) && event !== cancelling) return svg("rect", { class: "red", x: left - 3, y: 0, width: 3, height: 28 }, about);
    if (/^(run|checkpoint) |aborted/.test(event.kind)) return [];
    if (event.kind !== "generation started") return svg("path", { class: "amber move", d: `M${left},24l5,8h-10z` }, about);
    const length = Math.max(1, x(turns[turns.indexOf(event) + 1]?.time ?? end) - left);
    const outages = elections.map(({ silent_since: from, time }) => (
      { from: Math.max(left, x(from)), to: Math.min(left + length, x(time)), text: `Outage: no controller recorded anything from ${date(from)} to ${date(time)}` }
    )).filter(({ from, to }) => from < to);
    return [
      svg("rect", { class: "bar", x: left, y: 4, width: length, height: 20, rx: 3 }, about),
      svg("text", { class: "on-bar", x: left + 6, y: 18 }, fitted(event.text, outages.length ? outages[0].from - left : length)),
      outages.map(({ from, to, text }) => [
        svg("rect", { class: "grey outage", x: from, y: 4, width: to - from, height: 20 }, hint(text)),
        svg("text", { class: "on-outage", x: from + 6, y: 18 }, fitted("outage", to - from)),
      ]),
    ];
  });
  return canvas(width, 66, marks,
    svg("text", { x: 0, y: 18 }, "Generations"),
    svg("text", { x: 0, y: 42 }, "Checkpoints"),
    svg("text", { x: 90, y: 58 }, date(start)),
    svg("text", { x: width - 8, y: 58, "text-anchor": "end" }, date(end)),
  );
}

// One square for each node, so that a thousand can be taken in at a glance.
export function nodeMap(nodes, width) {
  const side = nodes.length > 100 ? 10 : 20;
  const across = Math.max(1, Math.floor(width / side));
  const squares = nodes.map((node, index) => svg("rect", {
    class: node.state === "dead" ? "red" : node.draining ? "purple" : node.trouble || node.spilled_bytes ? "amber" : "blue",
    opacity: node.state === "dead" || node.draining || node.trouble ? 1 : 0.2 + (0.8 * node.store_bytes) / node.store_capacity,
    x: (index % across) * side, y: Math.floor(index / across) * side, width: side - 2, height: side - 2, rx: 2,
  }, hint(`${node.id}: ${bytes(node.store_bytes)} in memory, ${bytes(node.spilled_bytes)} spilled`)));
  return html("div", {}, canvas(width, Math.ceil(nodes.length / across) * side, squares),
    legend([["blue", "store use"], ["amber", "spilling or passed over"], ["purple", "draining"], ["red", "dead"]]));
}
