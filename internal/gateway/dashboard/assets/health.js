// Shows the state that the gateway computed, or that it is unknown.

import { capitalize, compareNames, createElement, createLegendItem, findElement, formatCount, formatTime, replaceChanged, setText, unknown } from "./format.js";

const roles = ["gateway", "scheduler", "store", "host"];

// The last answer, as { status, date }.
let latest = null;

export const listNodes = (status) => [...status.nodes, ...(status.absent_nodes ?? [])];

// getNodeState returns "down", "draining", "unknown" or "up".
export function getNodeState(node) {
  if (node.down || node.fault) {
    return "down";
  }
  if (node.draining) {
    return "draining";
  }
  return node.roles.includes("host") && !node.has_session ? "unknown" : "up";
}

export function describeNodeState(node) {
  if (node.fault) {
    return "cannot start sandboxes";
  }
  const down = node.down_since ? `down since ${formatTime(new Date(node.down_since))}` : "down";
  const descriptions = { down: node.draining ? `drained, ${down}` : down, draining: "draining", unknown: "not reported by a scheduler", up: "up" };
  return descriptions[getNodeState(node)];
}

function showState(state) {
  findElement("state").className = state;
  setText(findElement("state"), capitalize(state));
  document.title = `${capitalize(state)} · burst`;
}

function createRoleItem(role, nodes, isMembershipUnknown) {
  if (isMembershipUnknown && role !== "store") {
    return createLegendItem("unknown", `${capitalize(role)}s`, unknown);
  }
  const members = nodes.filter((node) => node.roles.includes(role));
  const upCount = members.filter((node) => getNodeState(node) === "up").length;
  const color = upCount === members.length ? "green" : "amber";
  return createLegendItem(upCount <= (role === "store" ? members.length / 2 : 0) ? "red" : color, `${capitalize(role)}s`, `${formatCount(upCount)} of ${formatCount(members.length)}`);
}

function createNodeItem(node) {
  const details = [...node.roles, describeNodeState(node)].join(", ");
  return createElement("li", getNodeState(node), `${node.name} `, createElement("span", "", details));
}

function summarizeStatus({ state, fully_replicated: isRedundant }) {
  const subject = { failing: "The cluster is failing, and", degraded: "The cluster needs attention, and" }[state] ?? "The cluster";
  if (state === "failing" && isRedundant) {
    return "Invocations are failing or being refused";
  }
  return `${subject} ${isRedundant ? "can survive the loss of a node" : "may not survive the loss of another node"}`;
}

export function showHealth(status) {
  latest = { status, date: new Date() };
  showState(status.state);
  setText(findElement("updated"), `Updated ${formatTime(latest.date)}`);
  findElement("outage").hidden = true;
  document.querySelector("main").classList.remove("stale");
  findElement("health").className = `panel ${status.state}`;
  setText(findElement("summary"), summarizeStatus(status));
  replaceChanged(findElement("findings"), (status.findings ?? []).map(({ severity, text }) => createElement("li", severity, text)));

  const nodes = listNodes(status);
  const troubled = nodes.filter((node) => getNodeState(node) !== "up");
  // There are few nodes other than hosts, so those come first.
  troubled.sort((a, b) => (a.roles.join() === "host") - (b.roles.join() === "host") || compareNames(a.name, b.name));
  replaceChanged(findElement("roles"), roles.map((role) => createRoleItem(role, nodes, status.membership_unknown)));
  replaceChanged(findElement("troubled-nodes"), troubled.map(createNodeItem));
  findElement("troubled").hidden = troubled.length === 0;
  findElement("forget-hint").hidden = !status.absent_nodes;
}

// showOutage marks everything on the page as stale.
export function showOutage(cause) {
  showState("unknown");
  findElement("outage").hidden = false;
  document.querySelector("main").classList.add("stale");
  setText(findElement("outage-cause"), cause);
  const age = latest ? `The values below are from ${formatTime(latest.date)}, ${formatCount(Math.round((Date.now() - latest.date) / 1000))} s ago. ` : "";
  setText(findElement("outage-note"), `${age}The page keeps trying.`);
  const others = (latest?.status.nodes ?? []).filter((node) => node.roles.includes("gateway") && !node.down && /^https?:\/\//.test(node.url) && node.url !== location.origin);
  replaceChanged(findElement("other-gateways"), others.map((node) => Object.assign(createElement("a", "", `Open ${node.name}`), { href: `${node.url}/dashboard/` })));
}
