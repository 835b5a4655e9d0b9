// Shows an overview and the history on the page.

import { Chart } from "./chart.js";
import { absent, createElement, formatBytes, formatCount, formatDuration, formatShare } from "./format.js";
import { History } from "./history.js";
import { HostMap } from "./hostmap.js";

export const findElement = (id) => document.getElementById(id);

const samples = new History();
const hostMap = new HostMap(findElement("host-map"), findElement("host-legend"));

const rateOf = (counter) => (interval) => interval[counter] / interval.seconds;
const latencyAt = (quantile) => (interval) => samples.estimateLatency(interval, quantile);
const countArrivals = (interval) => interval.accepted + interval.refused + interval.unconfirmed;

const charts = [
  new Chart(findElement("arrivals-chart"), formatCount, [
    { label: "Accepted", color: "green", getValue: rateOf("accepted") },
    { label: "Refused", color: "amber", getValue: rateOf("refused") },
    { label: "Unconfirmed", color: "red", getValue: rateOf("unconfirmed") },
  ]),
  new Chart(findElement("latency-chart"), formatDuration, [
    { label: "p50", color: "green", getValue: latencyAt(0.5) },
    { label: "p90", color: "blue", getValue: latencyAt(0.9) },
    { label: "p99", color: "violet", getValue: latencyAt(0.99) },
  ]),
  new Chart(findElement("bytes-chart"), formatBytes, [
    { label: "From peers", color: "blue", getValue: rateOf("peer_bytes") },
    { label: "From the origin", color: "amber", getValue: rateOf("origin_bytes") },
  ]),
];

export function showOverview(overview, now) {
  samples.add(overview, now);
  showFigures(overview);
  charts.forEach((chart) => chart.draw(samples.intervals, now));
  hostMap.draw(overview.hosts, now);
  showVersion(overview.version);
  showFunctions(overview.busiest_functions);
}

function showFigure(id, value, note) {
  findElement(id).textContent = value;
  findElement(`${id}-note`).textContent = note;
}

function showFigures({ hosts, unfinished_count: unfinishedCount, oldest_unfinished_ms: oldestMs }) {
  const [last, minute] = [samples.intervals.at(-1), samples.sumWindow()];
  const sumHosts = (field) => hosts.reduce((sum, host) => sum + host[field], 0);
  showFigure(
    "arrivals",
    last ? `${formatCount(countArrivals(last) / last.seconds)}/s` : absent,
    countArrivals(minute) ? `${formatShare(minute.accepted, countArrivals(minute))} accepted in the last minute` : "None in the last minute",
  );
  showFigure(
    "latency",
    formatDuration(samples.estimateLatency(minute, 0.99)),
    `${formatCount(minute.start_counts.at(-1) ?? 0)} starts in the last minute`,
  );
  showFigure("busy", formatCount(sumHosts("busy_count")), `of ${formatCount(sumHosts("slots"))} slots on ${formatCount(hosts.length)} hosts`);
  showFigure("backlog", formatCount(unfinishedCount), `Oldest ${formatDuration(oldestMs)}, ${formatCount(minute.reruns)} recent reruns`);
  showFigure(
    "peer-share",
    formatShare(minute.peer_bytes, minute.peer_bytes + minute.origin_bytes),
    `Peers ${formatBytes(minute.peer_bytes)}, origin ${formatBytes(minute.origin_bytes)}`,
  );
}

function showVersion(version) {
  const rows = version
    ? {
        Function: version.function,
        Version: version.version.slice(0, 12),
        Snapshot: formatBytes(version.snapshot_bytes),
        "Working set": formatBytes(version.working_set_bytes),
        "Origin reads": "origin_read_bytes" in version ? `${(version.origin_read_bytes / version.stored_bytes).toFixed(2)}× its stored size` : absent,
      }
    : { Function: "Not deployed" };
  findElement("version").replaceChildren(...Object.entries(rows).flatMap(([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
}

// showFunctions reuses the buttons, so that a redraw takes neither the focus nor a click.
function showFunctions(loads) {
  const list = findElement("functions");
  if (list.childElementCount !== loads.length || loads.length === 0) {
    list.replaceChildren(...(loads.length ? loads.map(() => createElement("button", "")) : ["Nothing is running."]));
  }
  loads.forEach((load, index) => {
    const button = list.children[index];
    button.value = load.function;
    button.replaceChildren(createElement("span", "", load.function), formatCount(load.unfinished_count));
    button.style.setProperty("--load", `${(100 * load.unfinished_count) / loads[0].unfinished_count}%`);
  });
}
