import { nodeMap, ownOf, phasesOf, plot, rankTimes, reported, runLegend, stepOf, stepsOverRun, timeline } from "./charts.js";
import { byId, bytes, count, date, duration, html, ms, prose, show, table } from "./elements.js";
import { showReport } from "./report.js";

const REFRESH_MS = 1000;
const ANSWER_WAIT_MS = 2000;
const LOG_WAIT_MS = 15000;
const LOG_PAUSE_FACTOR = 10; // A running job's log is read for at most a tenth of the time.
const PAGE_ROWS = 50;
const MAX_COMPARED = 5;
const LEAST_PLOT_WIDTH = 380;
const PLOT_GAP = 24;
const SLOWEST_NODES = 4;
const state = (name) => html("span", { class: `state ${name}` }, name);
const meter = (value, max, text) => [html("progress", { value, max: max || 1 }), text];
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
const isOver = (item) => ["finished", "failed", "cancelled", "ended"].includes(item.state);
const activeFirst = (items) => [...items.filter((item) => !isOver(item)), ...items.filter(isOver).reverse()];
const since = (time, item) => duration((item.ended_at ?? serverTime) - time);
const took = (item) => isOver(item) && !item.ended_at ? null : item.started_at && since(item.started_at, item) + (item.retried_at ? ` (last try ${since(item.retried_at, item)})` : "");
// The lowest comes first.
const NODE_ORDERS = {
  trouble: (node) => (node.state === "dead" ? 0 : node.trouble ? 1 : node.draining ? 2 : node.spilled_bytes ? 3 : 4),
  store: (node) => -(node.store_bytes + node.spilled_bytes) / node.store_capacity,
  disk: (node) => node.free_disk_bytes ?? Number.MAX_VALUE,
  workers: (node) => -(node.worker_memory_bytes ?? -1),
  memory: (node) => node.spare_memory_bytes ?? Number.MAX_VALUE,
};
const epochOf = (gang) => (gang.epochs ? `${count(Math.min(gang.epoch + 1, gang.epochs))} of ${count(gang.epochs)}` : null);
const dueOf = (job) => (job.due_at ? html("span", { class: `prose ${job.is_late ? "red" : ""}` }, job.is_late ? "Late: " : "",
  date(job.due_at), job.projected_at ? `, should end at ${date(job.projected_at)}` : "") : "");
const nodeState = (node) => (node.state === "alive" && node.trouble
  ? [html("span", { class: "state amber" }, "passed over"), html("div", { class: "prose" }, node.trouble)]
  : state(node.draining ? "draining" : node.state));
const isStopped = (job) => job.state === "finished" && job.exit_code;
const awaitsMachine = (job) => job.waiting_for && job.is_submitted && !job.node;
const jobState = (job) => (job.silent_s ? "silent" : isStopped(job) ? "stopped" : awaitsMachine(job) ? "waiting" : job.state);
const withoutColours = (text) => text.replace(/\x1b\[[0-?]*[ -/]*[@-~]/g, "");
const titleOf = (gang) => `${gang.run} ${gang.name ?? ""}`.trim();

const pages = {}; // The page that each table shows, from 0.
let failure = {}; // The job or failed run that is shown, with its traceback and log once they have come.
let newestRefresh = 0;
let updatedAt = null;
let serverTime = Date.now() / 1000; // As of the last status. The browser's clock may be wrong.

// What is chosen is in the address, such as #run=r2&compare=r1, so that every view has a link.
const chosen = () => new URLSearchParams(location.hash.slice(1));
const compared = () => chosen().getAll("compare").slice(0, MAX_COMPARED);

function link(kind, id, isShown, text) {
  const address = new URLSearchParams([[kind, id], ...compared().map((run) => ["compare", run])]);
  return html("a", { class: "prose", href: `#${address}`, "aria-current": isShown }, text);
}

async function get(path, waitMs = ANSWER_WAIT_MS) {
  const response = await fetch(`/api/${path}`, { signal: AbortSignal.timeout(waitMs) });
  if (!response.ok) throw new Error(await response.text());
  if (path === "status") serverTime = Date.parse(response.headers.get("Date")) / 1000 + 0.5 || Date.now() / 1000;
  return response.json();
}

function showTable(id, headings, items, toRow, whenEmpty) {
  const last = Math.max(0, Math.ceil(items.length / PAGE_ROWS) - 1);
  const page = Math.min(pages[id] ?? 0, last);
  const shown = items.slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS);
  const turn = (text, to) => html("button", { "data-table": id, "data-page": to, "aria-disabled": to === page }, text);
  const range = ` ${count(page * PAGE_ROWS + 1)}–${count(page * PAGE_ROWS + shown.length)} of ${count(items.length)} `;
  show(`${id}-pages`, last ? [turn("Previous", Math.max(page - 1, 0)), range, turn("Next", Math.min(page + 1, last))] : []);
  show(id, table(headings, shown.map(toRow), whenEmpty));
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
  const lastValues = (gang) => Object.entries(gang.metrics)
    .map(([name, value]) => `${name}\u00a0${value === null ? "not finite" : reported(value)}`).join(", ");
  const headings = ["Run", "State", "Started", "Took", "Epoch", "Step", "ms/step", "Rows/s", "Left", "Last reported", ""];
  showTable("gangs", headings, gangs, (gang) => [
    gang.run, link("run", gang.run, gang === shown, titleOf(gang)), state(gang.silent_s ? "silent" : gang.stall ? "stalled" : gang.idle_s ? "waiting" : gang.state),
    date(gang.started_at), took(gang), epochOf(gang), count(gang.step),
    gang.recent && !gang.idle_s ? ms(stepOf(gang.recent)) : "", count(gang.rows_per_s) ?? "",
    gang.left_s === null ? "" : duration(gang.left_s), prose(lastValues(gang)),
    html("button", { "data-compare": gang.run, "aria-pressed": String(compared().includes(gang.run)) }, "Compare"),
  ], "No run has begun yet.");
}

function showJobs(jobs, shown) {
  showTable("jobs", ["Job", "State", "Started", "Took", "Due", "Why"], jobs, (job) => [
    job.id, link("job", job.id, job === shown, `${job.id} ${job.name}${job.key ? ` (${job.key})` : ""}`),
    state(jobState(job)), date(job.started_at), took(job), dueOf(job),
    prose(job.waiting_for ? `waits for ${job.waiting_for}` : isStopped(job) ? `a step stopped it with exit code ${job.exit_code}` : job.error),
  ], "No job has run yet.");
}

// The first of `runs` is the chosen one, and the rest are compared with it.
function showRun(runs, job, events) {
  byId("run").hidden = !runs.length;
  if (!runs.length) return;
  const [{ gang }] = runs;
  const holders = gang.saved_on.join(", ") || (gang.is_from_backup ? "the backup" : "no live node");
  const facts = [
    `job ${gang.job}`, epochOf(gang) && `epoch ${epochOf(gang)}`, `generation ${gang.generation}`,
    !isOver(gang) && `${gang.slots_held} of ${gang.slots_needed} slots`,
    gang.is_deleted ? "checkpoint deleted" : gang.saved_step === null ? "nothing saved" : `step ${count(gang.saved_step)} saved on ${holders}`,
  ];
  show("run-title", `Run ${gang.name ?? gang.run}`, html("span", { class: "faint" }, facts.filter(Boolean).join(", ")));
  const trouble = gang.stall ? `Stalled: it waits for ${gang.stall}` : gang.state === "failed" && gang.error;
  show("run-trouble", trouble ? html("p", { class: "trouble prose" }, trouble) : [],
    gang.idle_s ? html("p", { class: "notice prose" }, `No step has ended for ${duration(gang.idle_s)}.`,
      job?.waiting_for ? ` Its job waits for ${job.waiting_for}.` : "") : [],
    gang.move ? html("p", { class: "faint" }, `It ${gang.move}.`) : []);
  const room = byId("timeline").clientWidth;
  show("timeline", timeline(events.filter((event) => event.subject === gang.run), isOver(gang) ? null : serverTime, room,
    events.filter((event) => event.silent_since)));
  show("compared", runs.length > 1 ? runLegend(runs.map((run) => titleOf(run.gang))) : []);

  const names = [...new Set(runs.flatMap(({ metrics }) => [...metrics.keys()]))];
  showPlots("plots", names.map((name) => (width) => plot(name, runs.map(({ metrics }) => metrics.get(name) ?? []), width)));
}

function showPlots(id, charts) {
  const room = byId(id).clientWidth;
  const across = Math.max(1, Math.min(charts.length, Math.floor(room / LEAST_PLOT_WIDTH)));
  show(id, charts.map((draw) => draw(Math.floor((room - PLOT_GAP * (across - 1)) / across))));
}

function showSteps({ gang, spans } = {}) {
  byId("steps").hidden = !gang?.overall;
  if (!gang?.overall) return;
  const when = isOver(gang) ? "at the end" : gang.idle_s || gang.stall || gang.silent_s ? "before the wait" : "now";
  const slowest = gang.members.find(({ rank }) => rank === gang.slowest_rank);
  show("steps-title", "Where a step goes", slowest
    ? html("span", { class: "amber" }, `slowest ${when}: rank ${slowest.rank} on ${slowest.node}, with `,
      `${ms(ownOf(slowest.recent))} ms in rows and own work`) : []);
  showPlots("step-plots", [
    spans.length && ((width) => stepsOverRun(spans, width)),
    gang.members.some(({ recent }) => recent) && ((width) => rankTimes(gang, when, width)),
  ].filter(Boolean));
  show("step-times", stepTable(gang, "recent", when), stepTable(gang, "overall", "over the run"), slowSteps(gang));
}

function slowSteps({ slow_steps: causes }) {
  if (!causes.length) return [];
  const row = ({ cause, count: steps, lost_s: lost, longest: [worst] }) => [cause, cause, count(steps), lost.toFixed(2),
    html("div", { class: "prose" }, `${worst.seconds.toFixed(2)} s at step ${count(worst.step)}${worst.node ? `, on ${worst.node}` : ""}`)];
  return html("div", { "data-key": "slow" }, html("h3", {}, "Steps over three times the median"),
    table(["Cause", "Steps", "Lost, s", "Longest"], causes.map(row)));
}

// The mean rank of the gang, and of its slowest nodes.
function stepTable(gang, span, when) {
  if (!gang[span]) return [];
  const nodes = gang.nodes.filter((node) => node[span]).sort((a, b) => ownOf(b[span]) - ownOf(a[span]));
  const row = (name, times) => [name, name, ...phasesOf(times).map(ms), html("b", {}, ms(stepOf(times)))];
  const rows = [row("Mean rank", gang[span]), ...nodes.slice(0, SLOWEST_NODES).map((node) => row(`on ${node.node}`, node[span]))];
  const cut = nodes.length > SLOWEST_NODES ? ` (the slowest ${SLOWEST_NODES} of ${count(nodes.length)} nodes)` : "";
  return html("div", { "data-key": span }, html("h3", {}, `A step ${when}, in ms`, html("span", { class: "legend faint" }, cut)),
    table(["Where", "Rows", "Own work", "Exchange", "Step"], rows));
}

// They are fetched once for each attempt and state, and a running job's log again and again.
function showFailure(gang, job) {
  const isOfRun = gang?.state === "failed" && (chosen().has("run") || !job);
  const id = isOfRun ? gang.run : job?.id;
  const hasTraceback = isOfRun || ["failed", "cancelled"].includes(job?.state);
  const isCancelled = !isOfRun && job?.state === "cancelled";
  const hasLog = job?.attempt_nodes.length > 0;
  byId("failure").hidden = !id;
  if (!id) return;
  const key = [id, hasLog, job?.attempt, job?.state].join();
  if (failure.key !== key) {
    const details = (failure = { key, id, log: failure.id === id ? failure.log : undefined });
    const load = async (part, path, isGrowing) => {
      const began = performance.now();
      try {
        details[part] = await get(path, LOG_WAIT_MS);
        if (!isGrowing) return;
      } catch (error) {
        details[part] = `It could not be read yet: ${error.message}`;
      }
      setTimeout(() => failure === details && load(part, path, isGrowing),
        Math.min(Math.max(REFRESH_MS, LOG_PAUSE_FACTOR * (performance.now() - began)), 2 * LOG_WAIT_MS));
    };
    if (hasTraceback) load("traceback", `tracebacks/${id}`);
    if (hasLog) load("log", `jobs/${job.id}/log`, !isOver(job));
  }
  // The cause is at the end of both, so each follows its end unless the reader has scrolled away.
  const isAtEnd = (pre) => !pre || pre.scrollHeight - pre.clientHeight - pre.scrollTop < 2;
  const following = (isCancelled ? ["log"] : ["traceback", "log"]).filter((part) => isAtEnd(byId(part)));
  const block = (part, heading) => [html("h3", { "data-key": part }, heading),
    html("pre", { id: part, tabindex: 0, "data-key": `${part} ${id}` }, withoutColours(failure[part] ?? "Loading…"))];
  const title = isCancelled ? `Where ${id} stood ${job.timed_out ? "at its timeout" : "when it was cancelled"}` : `Why ${id} failed`;
  show("failure", html("h2", {}, hasTraceback ? title : `Output of ${id}`),
    !hasTraceback ? [] : failure.traceback === "" ? html("p", { class: "prose" }, job?.error)
      : block("traceback", isCancelled ? "What it was doing" : "Traceback"),
    hasLog ? block("log", `The end of ${job.id}'s log`) : html("p", { class: "faint" }, "Only a submitted job that has started has a log."));
  for (const pre of following.map(byId).filter(Boolean)) pre.scrollTop = pre.scrollHeight;
}

function showStages(job) {
  const rows = (job?.stages ?? []).map((stage, index) => [
    index, prose(stage.name), !stage.tasks ? "" : meter(stage.done, stage.tasks,
      `${stage.ended && stage.done < stage.tasks ? "ended after " : ""}${count(stage.done)} of ${count(stage.tasks)}`),
    count(stage.rows), count(stage.redone_tasks), isOver(job) ? "" : count(stage.running), duration(stage.seconds), prose(stage.line),
  ]);
  show("stages-title", job ? `Stages of ${job.id} ${job.name}` : "Stages");
  show("stages", table(["Stage", "Tasks", "Rows", "Redone", "Running", "Time", "Line"], rows, "No dataset is being computed."));
}

function showTasks(job) {
  const tasks = (job?.stages ?? []).flatMap((stage) => stage.oldest.map((task) => ({ ...task, stage: stage.name })));
  const rows = tasks.sort((a, b) => b.age_s - a.age_s).map(({ tasks: [first, ...more], ...task }) => [
    task.lease, prose(task.stage),
    [`${first}${more.length ? ` and ${more.length} more` : ""}`, prose(task.is_extra && " (an extra attempt, since an older one is slow)")],
    task.node, task.pid,
    duration(task.age_s), task.output && html("span", { class: "prose output" }, withoutColours(task.output)),
  ]);
  const when = job?.silent_s ? `were running when its program last reported, ${duration(job.silent_s)} ago` : "are running";
  show("tasks-title", rows.length ? `The oldest tasks that ${isOver(job) ? "were running at its end" : when}` : []);
  show("tasks", rows.length ? table(["Stage", "Task", "Node", "Pid", "Age", "Last output"], rows) : []);
}

function showNodes(nodes) {
  nodes.sort((a, b) => a.id.length - b.id.length || (a.id < b.id ? -1 : 1)); // So that n2 comes before n10.
  const place = NODE_ORDERS[byId("node-order").value];
  const measured = (number) => (number === null ? null : bytes(Math.max(number, 0)));
  const matching = nodes.filter((node) => node.id.includes(byId("node-filter").value.trim()));
  show("node-map", nodeMap(nodes, byId("node-map").clientWidth));
  const headings = ["Node", "State", "Slots", "Store", "Spilled", "Free disk", "Workers' memory", "Free memory"];
  showTable("nodes", headings, matching.sort((a, b) => place(a) - place(b)), (node) => [
    node.id, node.id, nodeState(node), `${node.slots_used} of ${node.slots}`,
    meter(node.store_bytes, node.store_capacity, `${bytes(node.store_bytes)} of ${bytes(node.store_capacity)}`),
    bytes(node.spilled_bytes), ...[node.free_disk_bytes, node.worker_memory_bytes, node.spare_memory_bytes].map(measured),
  ], "No node matches.");
}

function showEvents(events) {
  showTable("events", ["Time", "Event", "Of", "Detail"], events.filter((event) => event.kind !== "checkpoint saved").reverse(),
    (event) => [event.serial, date(event.time), event.kind, prose(event.subject), prose(event.text)], "Nothing has happened yet.");
}

// Until something is chosen, running work comes before an old run's job, and an old error is left out.
function choose(gangs, jobs) {
  const [run, id] = [chosen().get("run"), chosen().get("job")];
  const named = id && (jobs.find((job) => job.id === id) ?? jobs.find((job) => job.key === id));
  if (id) return [gangs.find((gang) => gang.job === (named?.id ?? id)), named];
  const gang = run ? gangs.find((each) => each.run === run) : gangs[0];
  if (run || (gang && !isOver(gang))) return [gang, jobs.find((job) => job.id === gang?.job)];
  return [gang?.state === "failed" && gang.job !== jobs[0]?.id ? undefined : gang, jobs[0]];
}

function showProblem(text, isStale) {
  show("problem", text);
  byId("problem").hidden = !text;
  document.body.classList.toggle("stale", isStale);
}

async function refresh() {
  const serial = ++newestRefresh;
  try {
    const [status, events] = await Promise.all([get("status"), get("events")]);
    const [gangs, jobs] = [activeFirst(status.gangs), activeFirst(status.jobs)];
    const [gang, job] = choose(gangs, jobs);
    const others = gang ? compared().map((run) => gangs.find((each) => each.run === run)) : [];
    const runs = await Promise.all([...new Set([gang, ...others])].filter(Boolean).map(async (each) => {
      const { reported, spans } = await get(`runs/${each.run}/metrics`);
      return { gang: each, metrics: new Map(reported), spans };
    }));
    const against = jobs.find(({ id }) => id === chosen().get("against"));
    const report = job && await get(`jobs/${job.id}/report?against=${against?.id ?? ""}`).catch(() => null); // It may just have been forgotten.
    if (serial !== newestRefresh) return;
    showSummary(status);
    showGangs(gangs, gang);
    showRun(runs, job, events);
    showSteps(runs[0]);
    showJobs(jobs, job);
    showFailure(gang, job);
    showReport(report, jobs);
    showStages(job);
    showTasks(job);
    showNodes(status.nodes);
    showEvents(events);
    updatedAt = serverTime;
    const wanted = chosen().get("job") ?? chosen().get("run");
    showProblem(wanted && !gang && !job ? `This cluster no longer has ${wanted}, or never had it.` : "", false);
  } catch (error) {
    const cause = error.name === "TimeoutError" ? "the controller does not answer" : error.message;
    showProblem(`This page is out of date${updatedAt ? ` since ${date(updatedAt)}` : ""}: ${cause}`, true);
  }
}

function toggleCompared(run) {
  const [address, before] = [chosen(), compared()];
  const after = before.includes(run) ? before.filter((each) => each !== run) : [...before, run];
  address.delete("compare");
  for (const each of after.slice(-MAX_COMPARED)) address.append("compare", each);
  location.hash = address;
}

history.replaceState(null, "", `/${location.hash}`); // The cookie has taken over from the token in the link.
for (const id of ["node-filter", "node-order"]) {
  byId(id).addEventListener("input", () => {
    pages.nodes = byId("nodes").scrollTop = 0;
    refresh();
  });
}
byId("against").addEventListener("input", ({ target }) => {
  const address = chosen();
  address.set("against", target.value);
  location.hash = address;
});
addEventListener("hashchange", refresh);
document.addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.compare) toggleCompared(dataset.compare);
  if (!dataset.table) return;
  pages[dataset.table] = Number(dataset.page);
  byId(dataset.table).scrollTop = 0;
  refresh();
});
for (;;) {
  await refresh();
  await new Promise((resume) => setTimeout(resume, REFRESH_MS));
}
