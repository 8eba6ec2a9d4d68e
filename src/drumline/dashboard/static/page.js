import { nodeMap, plot, rankTimes, timeline } from "./charts.js";
import { bytes, clock, count, html, table } from "./elements.js";

const REFRESH_MS = 1000;
const MAX_ROWS = 50;
const MAX_PLOTS = 24;
const byId = (id) => document.getElementById(id);
const show = (id, ...children) => byId(id).replaceChildren(...children.flat());
const state = (name) => html("span", { class: name }, name);
const meter = (value, max, text) => [html("progress", { value, max: max || 1 }), text];
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
const isOver = (item) => ["finished", "failed", "cancelled"].includes(item.state);
const activeFirst = (items) => [...items.filter((item) => !isOver(item)), ...items.filter(isOver).reverse()];

let chosenRun = null;

async function get(path) {
  const response = await fetch(`/api/${path}`);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showSummary({ nodes, jobs, gangs, controllers }) {
  const alive = nodes.filter((node) => node.state === "alive");
  show("summary", [
    [`${count(alive.length)} of ${count(nodes.length)}`, "nodes alive"],
    [`${count(sum(alive, "slots_used"))} of ${count(sum(alive, "slots"))}`, "slots used"],
    [bytes(sum(alive, "store_bytes")), "in memory"],
    [bytes(sum(alive, "spilled_bytes")), "spilled"],
    [jobs.filter((job) => !isOver(job)).length, "running"],
    [gangs.filter((gang) => gang.state === "queued").length, "queued"],
    [controllers.find((controller) => controller.leader)?.id, "leads"],
  ].map(([figure, label]) => html("span", {}, html("b", {}, figure), ` ${label}`)));
}

function showGangs(gangs, shown) {
  const rows = gangs.slice(0, MAX_ROWS).map((gang) => [
    html("button", { "data-run": gang.run, "aria-pressed": gang === shown }, gang.name ?? gang.run),
    gang.job, state(gang.state), `${gang.slots_held} of ${gang.slots_needed}`, gang.generation, gang.epoch,
    count(gang.step), count(gang.saved_step), gang.saved_on.join(", "),
  ]);
  const headings = ["Run", "Job", "State", "Slots", "Generation", "Epoch", "Step", "Saved step", "Saved on"];
  show("gangs", table(headings, rows, "No gang has asked for slots yet."));
}

function showRun(gang, events, metrics) {
  byId("run").hidden = !gang;
  if (!gang) return;
  show("run-title", `Run ${gang.name ?? gang.run}`);
  const own = events.filter((event) => event.subject === gang.run);
  show("timeline", timeline(own, isOver(gang), byId("timeline").clientWidth));
  show("plots", Object.entries(metrics).slice(0, MAX_PLOTS).map(([name, history]) => plot(name, history)));
  show("ranks", gang.members.length ? rankTimes(gang.members) : []);
}

function showJobs(jobs) {
  const rows = jobs.slice(0, MAX_ROWS).flatMap((job, index) => [
    [html("b", {}, `${job.id} ${job.name}`), state(job.state), job.waiting_for ? `waits for ${job.waiting_for}` : ""],
    ...(isOver(job) && index ? [] : job.stages).map((stage) => [
      html("span", { class: "faint", title: stage.name }, `↳ ${stage.name.slice(0, 40)}`),
      meter(stage.done, stage.tasks, `${count(stage.done)} of ${count(stage.tasks)}`),
      `${count(stage.rows)} rows${stage.redone_tasks ? `, ${count(stage.redone_tasks)} redone` : ""}`,
    ]),
  ]);
  show("jobs", table(["Job and stages", "Progress", ""], rows, "No job has run yet."));
}

function showNodes(nodes) {
  const trouble = (node) => (node.state === "dead" ? 2 : node.spilled_bytes ? 1 : 0);
  const matching = nodes.filter((node) => node.id.includes(byId("node-filter").value.trim()));
  const rows = matching.sort((a, b) => trouble(b) - trouble(a)).slice(0, MAX_ROWS).map((node) => [
    node.id, state(node.state), `${node.slots_used} of ${node.slots}`,
    meter(node.store_bytes, node.store_capacity, `${bytes(node.store_bytes)} of ${bytes(node.store_capacity)}`),
    bytes(node.spilled_bytes),
  ]);
  const more = matching.length > MAX_ROWS ? `${count(matching.length - MAX_ROWS)} more: filter to find one.` : "";
  show("node-map", nodeMap(nodes, byId("node-map").clientWidth));
  show("nodes", table(["Node", "State", "Slots", "Store", "Spilled"], rows, "No node matches."),
    html("span", { class: "faint" }, more));
}

function showEvents(events) {
  const rows = events.filter((event) => event.kind !== "checkpoint saved").slice(-MAX_ROWS).reverse()
    .map((event) => [clock(event.time), event.kind, event.subject, event.text]);
  show("events", table(["Time", "Event", "Of", ""], rows, "Nothing has happened yet."));
}

async function refresh() {
  try {
    const [status, events] = await Promise.all([get("status"), get("events")]);
    const gangs = activeFirst(status.gangs);
    const gang = gangs.find(({ run }) => run === chosenRun) ?? gangs[0];
    const metrics = gang ? await get(`runs/${encodeURIComponent(gang.run)}/metrics`) : {};
    showSummary(status);
    showGangs(gangs, gang);
    showRun(gang, events, metrics);
    showJobs(activeFirst(status.jobs));
    showNodes(status.nodes);
    showEvents(events);
    byId("problem").hidden = true;
  } catch (error) {
    show("problem", `This page is out of date: ${error.message}`);
    byId("problem").hidden = false;
  }
}

history.replaceState(null, "", "/"); // The cookie has taken over from the token in the link.
byId("node-filter").addEventListener("input", refresh);
byId("gangs").addEventListener("click", ({ target }) => {
  chosenRun = target.dataset.run ?? chosenRun;
  refresh();
});
for (;;) {
  await refresh();
  await new Promise((resume) => setTimeout(resume, REFRESH_MS));
}
