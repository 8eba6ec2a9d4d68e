import { bytes, clock, count, html, short, svg } from "./elements.js";

const scale = (low, high, from, to) => (value) => from + ((value - low) / (high - low || 1)) * (to - from);
const hint = (text) => svg("title", {}, text);
const canvas = (width, height, ...children) =>
  svg("svg", { width, height, viewBox: `0 0 ${width} ${height}` }, ...children);
// The whole text, or else its first two words, or nothing.
const fitted = (text, width) => [text, text.split(" ", 2).join(" ")].find((each) => each.length * 6.5 + 12 < width) ?? "";
const legend = (entries) => entries.map(([colour, name]) => html("span", { class: `legend ${colour}` }, ` ■ ${name.replace("_", "-")}`));

export function plot(name, history, width) {
  const points = history.filter(([, value]) => value !== null); // JSON has no NaN or infinity.
  if (!points.length) return html("h3", {}, `${name}: no finite value`);
  const values = points.map(([, value]) => value);
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const [first, last] = [points[0][0], points.at(-1)[0]];
  const right = width - 6;
  // Or a loss's first fall would flatten all the rest.
  const isLog = low > 0 && high > 5 * low;
  const warp = isLog ? Math.log : Number;
  const [x, height] = [scale(first, last, 56, right), scale(warp(low), warp(high), 138, 10)];
  const y = (value) => height(warp(value));
  const grid = [low, isLog ? Math.sqrt(low * high) : (low + high) / 2, high].flatMap((value) => [
    svg("line", { class: "grid", x1: 56, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { x: 50, y: y(value) + 4, "text-anchor": "end" }, short(value)),
  ]);
  const curve = points.map(([step, value]) => `${x(step)},${y(value)}`).join(" ");
  return html("div", {}, html("h3", {}, `${name}: ${short(values.at(-1))}`,
    html("span", { class: "legend faint" }, isLog ? " (log scale)" : "")), canvas(width, 158,
    grid,
    svg("polyline", { class: "curve", points: curve }),
    svg("circle", { class: "blue", cx: x(last), cy: y(values.at(-1)), r: 3 }),
    svg("text", { x: 56, y: 154 }, `step ${count(first)}`),
    svg("text", { x: right, y: 154, "text-anchor": "end" }, count(last)),
  ));
}

export function rankTimes(members, width) {
  const phases = [["amber", "data"], ["blue", "compute"], ["grey", "all_reduce"]];
  const pitch = width / members.length;
  const work = (member) => member.data_s + member.compute_s;
  const slowest = members.reduce((worst, member) => (work(member) > work(worst) ? member : worst));
  const columns = members.flatMap((member, index) => {
    const total = phases.reduce((sum, [, phase]) => sum + member[`${phase}_s`], 0) || 1;
    let top = 138;
    return phases.map(([colour, phase]) => {
      const height = (member[`${phase}_s`] / total) * 128;
      top -= height;
      return svg("rect", { class: colour, x: index * pitch, y: top, width: pitch > 6 ? pitch * 0.85 : pitch, height },
        hint(`rank ${member.rank} on ${member.node}: ${short(member[`${phase}_s`])} s in ${phase}`));
    });
  });
  return html("div", {}, html("h3", {}, "Time of each rank", legend(phases)), canvas(width, 158,
    columns,
    svg("text", { x: 0, y: 154 }, "rank 0"),
    svg("text", { x: width / 2, y: 154, "text-anchor": "middle" }, `slowest: rank ${slowest.rank} on ${slowest.node}`),
    svg("text", { x: width, y: 154, "text-anchor": "end" }, members.length - 1),
  ));
}

export function timeline(events, isOver, width) {
  if (!events.length) return html("p", { class: "faint" }, "No events for this run.");
  const start = events[0].time;
  const end = Math.max(events.at(-1).time, isOver ? start : Date.now() / 1000);
  const x = scale(start, end, 90, width - 8);
  const turns = events.filter((event) => !event.kind.startsWith("checkpoint"));
  const marks = events.flatMap((event) => {
    const [left, about] = [x(event.time), hint(`${clock(event.time)} ${event.kind}: ${event.text}`)];
    if (event.kind === "checkpoint saved") return svg("circle", { class: "green", cx: left, cy: 38, r: 3 }, about);
    if (/aborted|failed/.test(event.kind)) return svg("rect", { class: "red", x: left - 3, y: 0, width: 3, height: 28 }, about);
    if (event.kind !== "generation started") return [];
    const length = Math.max(1, x(turns[turns.indexOf(event) + 1]?.time ?? end) - left);
    return [
      svg("rect", { class: "blue", x: left, y: 4, width: length, height: 20, rx: 3 }, about),
      svg("text", { class: "on-bar", x: left + 6, y: 18 }, fitted(event.text, length)),
    ];
  });
  return canvas(width, 66, marks,
    svg("text", { x: 0, y: 18 }, "Generations"),
    svg("text", { x: 0, y: 42 }, "Checkpoints"),
    svg("text", { x: 90, y: 58 }, clock(start)),
    svg("text", { x: width - 8, y: 58, "text-anchor": "end" }, clock(end)),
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
