// Where a job's time went: a bar for each line of its program, and for each fault.
import { byId, date, duration, html, prose, show, svg, table } from "./elements.js";

const COLOURS = { queue: "amber", code: "run5", query: "run4", calls: "purple", "set-up": "grey", steps: "blue", checkpoints: "green", fault: "red" };
const LEAST_SHARE = 0.005; // Of the job, as on the command line.
const PARTS_SHOWN = 3;
const TRACK_WIDTH = 300;
const time = (seconds) => (seconds < 60 ? `${seconds.toFixed(1)} s` : duration(seconds));
const change = ({ seconds, against_s: other }) => `${seconds < other ? "−" : "+"}${time(Math.abs(seconds - other))}`;

export function showReport(report, jobs) {
  byId("report").hidden = !report;
  if (!report) return;
  const { against, seconds: wall } = report;
  const counts = (each) => Math.max(each.seconds, each.against_s) >= LEAST_SHARE * Math.max(wall, report.against_s);
  const figure = (each) => (against ? change(each) : time(each.seconds));
  const x = (seconds) => (TRACK_WIDTH * seconds) / (wall || 1);
  const track = ({ kind, stretches }) => svg("svg", { class: "track", width: TRACK_WIDTH, height: 14 }, stretches.map(([began, ended]) =>
    svg("rect", { class: COLOURS[kind], x: x(began), width: Math.max(x(ended - began), 1), height: 14 },
      svg("title", {}, `${date(report.started_at + began)} to ${date(report.started_at + ended)}`))));
  const accounted = Math.round(100 * Math.min(report.accounted_s / (wall || 1), 1));
  show("report-title", `Where the ${time(wall)} of ${report.job} went`, against ? `: ${change(report)} against ${against}` : "");
  show("against", html("option", { value: "" }, "Compare with…"),
    jobs.filter(({ id }) => id !== report.job).map(({ id, key, name }) => html("option", { value: id, "data-key": id }, `${id} ${key ?? name}`)));
  byId("against").value = against ?? "";
  show("report-kinds", report.kinds.map((kind) => html("span", { class: `legend ${COLOURS[kind.name]}` }, `■ ${kind.name} ${figure(kind)} `)),
    html("span", { class: "legend faint" }, `${accounted}% is accounted for`));
  show("report-rows", table(["Kind", "Where", "When", ...(against ? ["Change", report.job, against] : ["Time"]), "Most of it"],
    report.rows.filter(counts).map((row) => [
      `${row.kind} ${row.where} ${row.what}`, row.kind, prose([row.where, row.what].filter(Boolean).join(": ")), track(row),
      figure(row), ...(against ? [time(row.seconds), time(row.against_s)] : []),
      prose(row.parts.filter((part) => part.name && counts(part)).slice(0, PARTS_SHOWN)
        .map((part) => `${part.name} ${figure(part)}`).join("; ")),
    ]), "Nothing has been measured."));
}
