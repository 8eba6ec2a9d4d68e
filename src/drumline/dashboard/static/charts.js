import { bytes, count, date, html, short, svg } from "./elements.js";

const scale = (low, high, from, to) => (value) => from + ((value - low) / (high - low || 1)) * (to - from);
const axisText = (value) => (short(value).length > 7 ? value.toExponential(1) : short(value));
const hint = (text) => svg("title", {}, text);
const canvas = (width, height, ...children) =>
  svg("svg", { width, height, viewBox: `0 0 ${width} ${height}` }, ...children);
// The whole text, or else its first two words, or nothing.
const fitted = (text, width) => [text, text.split(" ", 2).join(" ")].find((each) => each.length * 6.5 + 12 < width) ?? "";
const legend = (entries) => entries.map(([colour, name]) => html("span", { class: `legend ${colour}` }, ` ■ ${name.replace("_", "-")}`));

export const runLegend = (titles) => titles.map((title, index) => html("span", { class: `legend prose run${index}` }, `■ ${title} `));

// A value that is not finite comes as text, such as "nan".
const isFinite = ([, value]) => typeof value === "number";
const valueText = ([, value]) => (typeof value === "number" ? short(value, 4) : value.replace("nan", "NaN"));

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
  const grid = (values.length ? [low, isLog ? Math.sqrt(low * high) : (low + high) / 2, high] : []).map((value) => [
    svg("line", { class: "grid", x1: 60, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { x: 54, y: y(value) + 4, "text-anchor": "end" }, axisText(value)),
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

export function rankTimes({ members, slowest_rank }, width) {
  const phases = [["amber", "rows"], ["blue", "work"], ["grey", "exchange"]];
  const pitch = width / members.length;
  const slowest = members.find(({ rank }) => rank === slowest_rank);
  const columns = members.flatMap((member, index) => {
    const total = phases.reduce((sum, [, phase]) => sum + (member.recent?.[`${phase}_s`] ?? 0), 0) || 1;
    let top = 138;
    return phases.map(([colour, phase]) => {
      const height = ((member.recent?.[`${phase}_s`] ?? 0) / total) * 128;
      top -= height;
      return svg("rect", { class: colour, x: index * pitch, y: top, width: pitch > 6 ? pitch * 0.85 : pitch, height },
        hint(`rank ${member.rank} on ${member.node}: ${short(member.recent?.[`${phase}_s`] ?? 0)} s in ${phase}`));
    });
  });
  return html("div", { class: "plot" }, html("h3", {}, "Time of each rank", legend(phases)), canvas(width, 158,
    columns,
    svg("text", { x: 0, y: 154 }, "rank 0"),
    svg("text", { x: width / 2, y: 154, "text-anchor": "middle" }, slowest ? `slowest: rank ${slowest.rank} on ${slowest.node}` : ""),
    svg("text", { x: width, y: 154, "text-anchor": "end" }, members.length - 1),
  ));
}

export function timeline(events, isOver, width) {
  if (!events.length) return html("p", { class: "faint" }, "No events for this run.");
  const start = events[0].time;
  const end = Math.max(events.at(-1).time, isOver ? start : Date.now() / 1000);
  const x = scale(start, end, 90, width - 8);
  const turns = events.filter((event) => !event.kind.startsWith("checkpoint"));
  const cancelling = turns.at(-1)?.kind === "run cancelled" && turns.at(-2); // Its members were ended for that.
  const marks = events.flatMap((event) => {
    const [left, about] = [x(event.time), hint(`${date(event.time)} ${event.kind}: ${event.text}`)];
    if (event.kind === "checkpoint saved") return svg("circle", { class: "green", cx: left, cy: 38, r: 3 }, about);
    if (/aborted|failed/.test(event.kind) && event !== cancelling) return svg("rect", { class: "red", x: left - 3, y: 0, width: 3, height: 28 }, about);
    if (event.kind !== "generation started") return [];
    const length = Math.max(1, x(turns[turns.indexOf(event) + 1]?.time ?? end) - left);
    return [
      svg("rect", { class: "bar", x: left, y: 4, width: length, height: 20, rx: 3 }, about),
      svg("text", { class: "on-bar", x: left + 6, y: 18 }, fitted(event.text, length)),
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
    class: node.state === "dead" ? "red" : node.spilled_bytes ? "amber" : "blue",
    opacity: node.state === "dead" ? 1 : 0.2 + (0.8 * node.store_bytes) / node.store_capacity,
    x: (index % across) * side, y: Math.floor(index / across) * side, width: side - 2, height: side - 2, rx: 2,
  }, hint(`${node.id}: ${bytes(node.store_bytes)} in memory, ${bytes(node.spilled_bytes)} spilled`)));
  return html("div", {}, canvas(width, Math.ceil(nodes.length / across) * side, squares),
    legend([["blue", "store use"], ["amber", "spilling"], ["red", "dead"]]));
}
