// Shows an overview's figures and the history.

import { Chart } from "./chart.js";
import { absent, createTerms, findElement, formatBytes, formatCount, formatDuration, formatEstimate, formatQuantity, formatShare, replaceChanged, setText, unknown } from "./format.js";
import { History, listExpectedNodes } from "./history.js";

// The limits of the promises and alerts, beyond which a figure is colored.
const minAcceptedShare = 0.99;
const maxStartLatencyMs = 300;

const samples = new History();

const rateOf = (role, counter) => (interval) => (interval.roles.has(role) ? interval[counter] / interval.seconds : null);
const latencyAt = (quantile) => (interval) => samples.estimateLatency(interval, quantile);
const countArrivals = (interval) => interval.accepted + interval.refused + interval.unconfirmed;
const describeWindow = ({ seconds }) => `in the last ${Math.max(1, Math.round(seconds))} s`;

const charts = [
  new Chart(findElement("arrivals-chart"), formatCount, [
    { label: "Accepted", color: "green", getValue: rateOf("gateway", "accepted") },
    { label: "Refused", color: "amber", getValue: rateOf("gateway", "refused") },
    { label: "Unconfirmed", color: "red", getValue: rateOf("gateway", "unconfirmed") },
  ]),
  new Chart(findElement("latency-chart"), formatEstimate, [
    { label: "p50", color: "green", getValue: latencyAt(0.5) },
    { label: "p90", color: "blue", getValue: latencyAt(0.9) },
    { label: "p99", color: "violet", getValue: latencyAt(0.99) },
  ]),
  new Chart(findElement("bytes-chart"), formatBytes, [
    { label: "From peers", color: "blue", getValue: rateOf("host", "peer_bytes") },
    { label: "From the origin", color: "amber", getValue: rateOf("store", "origin_bytes") },
  ]),
];

export function showActivity(overview, now) {
  samples.add(overview, now, Date.now() / 1000);
  const recent = samples.sumWindow();
  const figures = { arrivals: describeArrivals, latency: describeLatency, busy: describeBusy, backlog: describeBacklog, "peer-share": describePeerShare };
  for (const [id, describe] of Object.entries(figures)) {
    const { value = unknown, note, color = "" } = describe(overview, recent);
    findElement(id).className = value === unknown ? "unknown" : color;
    setText(findElement(id), value);
    setText(findElement(`${id}-note`), note);
  }
  charts.forEach((chart) => chart.draw(samples.intervals, now));
}

// Each describe function returns a figure, which has no value if that is unknown.

const unmeasured = { note: "Waiting for the next sample" };

// describeCoverage returns the nodes of a role, those that isReported accepts, and the prefix of their sum.
function describeCoverage(status, role, isReported) {
  const nodes = listExpectedNodes(status).filter((node) => node.roles.includes(role));
  const reported = nodes.filter(isReported);
  return { nodes, reported, prefix: reported.length < nodes.length ? "≥ " : "" };
}

function describeArrivals({ status, totals }, recent) {
  const { reported } = describeCoverage(status, "gateway", (node) => Object.hasOwn(totals, node.name));
  if (reported.length === 0 || !recent.seconds) {
    return reported.length ? unmeasured : { note: "No gateway reports" };
  }
  const [last, arrivalCount] = [samples.intervals.at(-1), countArrivals(recent)];
  const coverage = recent.partialRoles.has("gateway") ? "; not every gateway reported" : "";
  return {
    value: `${last.partialRoles.has("gateway") ? "≥ " : ""}${formatCount(countArrivals(last) / last.seconds)}/s`,
    note: `${arrivalCount ? `${formatShare(recent.accepted, arrivalCount)} accepted` : "None"} ${describeWindow(recent)}${coverage}`,
    color: recent.accepted < minAcceptedShare * arrivalCount && last.refused + last.unconfirmed > 0 ? "amber" : "",
  };
}

function describeLatency({ status, totals }, recent) {
  const { reported } = describeCoverage(status, "store", (node) => Object.hasOwn(totals, node.name));
  if (reported.length === 0 || !recent.seconds) {
    return reported.length ? unmeasured : { note: "No store reports" };
  }
  const latencyMs = samples.estimateLatency(recent, 0.99);
  const startCount = (recent.start_counts.at(-1) ?? 0) + recent.dequeued;
  const queued = recent.dequeued ? `; the p99 omits the ${formatCount(recent.dequeued)} from queues` : "";
  return {
    value: formatEstimate(latencyMs),
    note: `${recent.partialRoles.has("store") ? "≥ " : ""}${formatQuantity(startCount, "start")} ${describeWindow(recent)}${queued}`,
    color: latencyMs > maxStartLatencyMs ? "amber" : "",
  };
}

function describeBusy({ status }) {
  const { nodes, reported, prefix } = describeCoverage(status, "host", (node) => node.has_session);
  if (reported.length === 0 && (status.membership_unknown || status.nodes.some((node) => nodes.includes(node)))) {
    return { note: "No scheduler reports a host" };
  }
  const sumField = (field) => reported.reduce((sum, host) => sum + (host[field] ?? 0), 0);
  return {
    value: prefix + formatCount(sumField("busy_count")),
    note: `of ${formatQuantity(sumField("slots"), "slot")} on ${formatQuantity(reported.length, "host")}`,
    color: nodes.length === 0 ? "red" : "",
  };
}

function describeBacklog({ status }, recent) {
  const { unfinished_count: count, unavailable_shard_count: unavailableCount } = status;
  if (unavailableCount > 0) {
    return { value: count ? `≥ ${formatCount(count)}` : unknown, note: `No answer from ${unavailableCount} of ${status.shard_count} shards`, color: "red" };
  }
  const notes = [
    count && `Oldest ${formatDuration(status.oldest_unfinished_ms)}`,
    status.queued_count && `${formatCount(status.queued_count)} more queued`,
    recent.reruns && `${formatQuantity(recent.reruns, "rerun")} ${describeWindow(recent)}`,
  ];
  return { value: formatCount(count), note: notes.filter(Boolean).join(", ") };
}

function describePeerShare({ hosts }, recent) {
  if (Object.keys(hosts).length === 0 || !recent.seconds) {
    return recent.seconds ? { note: "No scheduler reports a host" } : unmeasured;
  }
  return {
    value: formatShare(recent.peer_bytes, recent.peer_bytes + recent.origin_bytes),
    note: `Peers ${formatBytes(recent.peer_bytes)}, origin ${formatBytes(recent.origin_bytes)}`,
  };
}

// showVersion describes the snapshot of the function that the request named.
export function showVersion({ version, is_version_unknown: isUnknown }, name) {
  const rows = { Function: name || absent };
  if (version) {
    rows.Version = version.version.slice(0, 12);
    rows.Snapshot = formatBytes(version.snapshot_bytes);
    rows["Working set"] = formatBytes(version.working_set_bytes);
    rows["Origin reads"] = "origin_read_bytes" in version ? `${(version.origin_read_bytes / version.stored_bytes).toFixed(2)}× its stored size` : unknown;
  } else if (name) {
    rows.Version = isUnknown ? unknown : "Not deployed";
  }
  replaceChanged(findElement("version"), createTerms(rows));
}
