// One tile for each host, grouped by cell. Tiles are arranged again only when the set of hosts changes.

import { compareNames, createElement, createLegendItem, findElement, formatCount, formatShare, replaceChanged, setText, unknown } from "./format.js";
import { describeNodeState, getNodeState, listNodes } from "./health.js";

// The first layout whose hostCount covers the fleet is used. Small tiles have no label.
const layouts = [
  { hostCount: 32, tile: 68, gap: 6, columns: 16, label: 12 },
  { hostCount: 128, tile: 27, gap: 4, columns: 16, label: 0 },
  { hostCount: 600, tile: 19, gap: 3, columns: 8, label: 0 },
  { hostCount: Infinity, tile: 11, gap: 2, columns: 8, label: 0 },
];

// listHosts gives a host its share only if both the version and the host's report are known.
function listHosts(overview) {
  return listNodes(overview.status)
    .filter((node) => node.roles.includes("host"))
    .map((node) => ({ cell: "", slots: 0, busy_count: 0, ...node, share: overview.version && node.has_session ? overview.hosts[node.name] : null }));
}

// A host measures only the versions that it has opened since its start, and may hold chunks of any other.
const isUnopened = (share) => share && !share.is_unmeasured && !share.stored_permille;

function describeHost(host) {
  const parts = [`${host.name} in ${host.cell}: ${describeNodeState(host)}`];
  if (host.has_session) {
    parts.push(`${host.busy_count} of ${host.slots} slots busy`);
  }
  if (host.share?.is_unmeasured) {
    parts.push("has opened the snapshot, share not measured");
  } else if (isUnopened(host.share)) {
    parts.push("reports nothing of the snapshot, share not measured");
  } else if (host.share) {
    parts.push(`${formatShare(host.share.stored_permille, 1000)} of the snapshot on disk, ${formatShare(host.share.installed_permille, 1000)} in memory`);
  }
  return parts.join("; ");
}

function formatLabel(host) {
  const state = getNodeState(host);
  const measuredShare = host.share && (isUnopened(host.share) ? "?" : formatShare(host.share.stored_permille, 1000));
  const share = host.share?.is_unmeasured ? "some" : measuredShare;
  return [host.name, state === "up" ? share : state, host.has_session && `${host.busy_count}/${host.slots}`].filter(Boolean).join("\n");
}

export class HostMap {
  #map = findElement("host-map");
  // Entries by host name, in the order shown: { host, tile }.
  #entries = new Map();
  #selectedName = null;

  constructor() {
    for (const type of ["click", "focusin"]) {
      this.#map.addEventListener(type, (event) => {
        this.#selectedName = event.target.closest(".tile")?.value ?? this.#selectedName;
        this.#showSelection();
      });
    }
    this.#map.addEventListener("keydown", (event) => this.#moveFocus(event));
  }

  draw(overview) {
    const hosts = listHosts(overview);
    if (hosts.length !== this.#entries.size || hosts.some((host) => this.#entries.get(host.name)?.host.cell !== host.cell)) {
      this.#arrangeTiles(hosts);
    }
    for (const host of hosts) {
      const { tile } = Object.assign(this.#entries.get(host.name), { host });
      tile.className = `tile ${getNodeState(host)}${host.share?.is_unmeasured ? " unmeasured" : ""}`;
      tile.title = tile.ariaLabel = describeHost(host);
      setText(tile, formatLabel(host));
      tile.style.setProperty("--share", `${(host.share?.stored_permille ?? 0) / 10}%`);
      tile.style.setProperty("--load", `${(100 * host.busy_count) / Math.max(1, host.slots)}%`);
    }
    const shares = hosts.filter((host) => host.share && !host.share.is_unmeasured).map((host) => host.share.stored_permille);
    const meanShare = (shares.includes(0) ? "≥ " : "") + formatShare(shares.reduce((sum, share) => sum + share, 0), 1000 * shares.length);
    const countState = (state) => formatCount(hosts.filter((host) => getNodeState(host) === state).length);
    replaceChanged(findElement("host-legend"), [
      createLegendItem("green", "Fill: snapshot on disk, mean", overview.is_version_unknown ? unknown : meanShare),
      createLegendItem("blue", "Bar: busy slots", ""),
      ...Object.entries({ draining: "Draining", down: "Down", unknown }).map(([state, label]) => createLegendItem(state, label, countState(state))),
    ]);
    this.#showSelection();
  }

  // showSelection leaves one tile in the tab order, so that the Tab key passes the map in one step.
  #showSelection() {
    const selected = this.#entries.get(this.#selectedName);
    const focusable = selected ?? this.#entries.values().next().value;
    for (const entry of this.#entries.values()) {
      Object.assign(entry.tile, { tabIndex: entry === focusable ? 0 : -1, ariaPressed: entry === selected });
    }
    findElement("host-details").classList.toggle("pinned", Boolean(selected));
    setText(findElement("host-details"), selected ? describeHost(selected.host) : "Select a host for its details.");
  }

  #moveFocus(event) {
    const tiles = [...this.#entries.values()].map((entry) => entry.tile);
    const index = tiles.indexOf(event.target);
    const nextIndex = { ArrowLeft: index - 1, ArrowUp: index - 1, ArrowRight: index + 1, ArrowDown: index + 1, Home: 0, End: tiles.length - 1 }[event.key];
    if (nextIndex !== undefined) {
      event.preventDefault();
      tiles[nextIndex]?.focus();
    }
  }

  #arrangeTiles(hosts) {
    const { tile, gap, columns, label } = layouts.find((layout) => layout.hostCount >= hosts.length);
    Object.entries({ tile: `${tile}px`, gap: `${gap}px`, label: `${label}px`, columns }).forEach(([name, value]) => this.#map.style.setProperty(`--${name}`, value));
    const focused = this.#map.querySelector(":focus");
    const entries = hosts
      .toSorted((a, b) => compareNames(a.cell, b.cell) || compareNames(a.name, b.name))
      .map((host) => ({ host, tile: this.#entries.get(host.name)?.tile ?? Object.assign(createElement("button", ""), { value: host.name }) }));
    this.#entries = new Map(entries.map((entry) => [entry.host.name, entry]));
    this.#map.replaceChildren(
      ...[...Map.groupBy(entries, (entry) => entry.host.cell)].map(([cell, members]) =>
        createElement("div", "", createElement("h3", "", cell), createElement("div", "tiles", ...members.map((entry) => entry.tile))),
      ),
    );
    focused?.focus({ preventScroll: true });
  }
}
