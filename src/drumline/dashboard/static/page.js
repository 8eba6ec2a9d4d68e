import { nodeMap, plot, rankTimes, timeline } from "./charts.js";
import { bytes, clock, count, html, table } from "./elements.js";

const REFRESH_MS = 1000;
const MAX_ROWS = 50;
const MAX_PLOTS = 24;
const LEAST_PLOT_WIDTH = 380;
const PLOT_GAP = 24;
const byId = (id) => document.getElementById(id);
const show = (id, ...children) => byId(id).replaceChildren(...children.flat());
const state = (name) => html("span", { class: `state ${name}` }, name);
const clipped = (text) => html("span", { class: "clipped", title: text }, text);
const choice = (data, isChosen, text) => html("button", { ...data, "aria-pressed": isChosen, title: text }, text);
const meter = (value, max, text) => [html("progress", { value, max: max || 1 }), text];
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
const isOver = (item) => ["finished", "failed", "cancelled"].includes(item.state);
const activeFirst = (items) => [...items.filter((item) => !isOver(item)), ...items.filter(isOver).reverse()];

let chosen = {}; // The run or job that was last clicked.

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
    [jobs.filter((job) => !isOver(job)).length, "jobs running"],
    [gangs.filter((gang) => gang.state === "queued").length, "gangs queued"],
    [controllers.find((controller) => controller.leader)?.id, "leading controller"],
  ].map(([figure, label]) => html("span", {}, html("b", {}, figure), label)));
}

function showGangs(gangs, shown) {
  const rows = gangs.slice(0, MAX_ROWS).map((gang) => [
    choice({ "data-run": gang.run }, gang === shown, gang.name ?? gang.run),
    gang.job, state(gang.state), `${gang.slots_held} of ${gang.slots_needed}`, gang.generation,
    count(gang.step), count(gang.saved_step),
  ]);
  const headings = ["Run", "Job", "State", "Slots", "Generation", "Step", "Saved step"];
  show("gangs", table(headings, rows, "No gang has asked for slots yet."));
}

function showJobs(jobs, shown) {
  const rows = jobs.slice(0, MAX_ROWS).map((job) => [
    choice({ "data-job": job.id }, job === shown, `${job.id} ${job.name}`), state(job.state),
    clipped(job.waiting_for ? `waits for ${job.waiting_for}` : job.error ?? ""),
  ]);
  show("jobs", table(["Job", "State", ""], rows, "No job has run yet."));
}

function showRun(gang, events, metrics) {
  byId("run").hidden = !gang;
  if (!gang) return;
  const holders = gang.saved_on.join(", ") || "no live node";
  const saved = gang.saved_step === null ? "nothing saved yet" : `step ${count(gang.saved_step)} saved on ${holders}`;
  show("run-title", `Run ${gang.name ?? gang.run}`, html("span", { class: "faint" }, `epoch ${gang.epoch}, ${saved}`));
  const room = byId("timeline").clientWidth;
  show("timeline", timeline(events.filter((event) => event.subject === gang.run), isOver(gang), room));

  const charts = Object.entries(metrics).slice(0, MAX_PLOTS).map(([name, points]) => (width) => plot(name, points, width));
  if (gang.members.length) charts.push((width) => rankTimes(gang.members, width));
  const across = Math.max(1, Math.min(charts.length, Math.floor(room / LEAST_PLOT_WIDTH)));
  show("plots", charts.map((draw) => draw(Math.floor((room - PLOT_GAP * (across - 1)) / across))));
}

function showStages(job) {
  const rows = (job?.stages ?? []).map((stage) => [
    clipped(stage.name), meter(stage.done, stage.tasks, `${count(stage.done)} of ${count(stage.tasks)}`),
    count(stage.rows), count(stage.redone_tasks),
  ]);
  show("stages-title", job ? `Stages of ${job.id} ${job.name}` : "Stages");
  show("stages", table(["Stage", "Tasks", "Rows", "Redone"], rows, "No dataset is being computed."));
}

function showNodes(nodes) {
  nodes.sort((a, b) => a.id.length - b.id.length || (a.id < b.id ? -1 : 1)); // So that n2 comes before n10.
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
    .map((event) => [clock(event.time), event.kind, event.subject, clipped(event.text)]);
  show("events", table(["Time", "Event", "Of", ""], rows, "Nothing has happened yet."));
}

async function refresh() {
  try {
    const [status, events] = await Promise.all([get("status"), get("events")]);
    const [gangs, jobs] = [activeFirst(status.gangs), activeFirst(status.jobs)];
    const clickedJob = jobs.find(({ id }) => id === chosen.job);
    const gang = clickedJob
      ? gangs.find(({ job }) => job === clickedJob.id)
      : gangs.find(({ run }) => run === chosen.run) ?? gangs[0];
    // Until something is clicked, running work comes before an old gang's job.
    const followsGang = gang && (chosen.run || !isOver(gang));
    const job = clickedJob ?? (followsGang ? jobs.find(({ id }) => id === gang.job) : jobs[0]);
    const metrics = gang ? await get(`runs/${encodeURIComponent(gang.run)}/metrics`) : {};
    showSummary(status);
    showGangs(gangs, gang);
    showRun(gang, events, metrics);
    showJobs(jobs, job);
    showStages(job);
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
// A refresh between press and release would swallow the click, which is still needed for the keyboard.
for (const kind of ["pointerdown", "click"]) {
  document.addEventListener(kind, ({ target }) => {
    if (!target.dataset.run && !target.dataset.job) return;
    chosen = { ...target.dataset };
    refresh();
  });
}
for (;;) {
  await refresh();
  await new Promise((resume) => setTimeout(resume, REFRESH_MS));
}
