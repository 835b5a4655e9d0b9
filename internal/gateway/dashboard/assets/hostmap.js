// One tile for each host, grouped by cell. Tiles are rebuilt only when the set of hosts changes.

import { createElement, createLegendItem, formatCount } from "./format.js";

const stateLabels = { cached: "Has the snapshot", arriving: "Receiving it", cold: "Without it", unreachable: "Unreachable or gone" };

// A host that has left the cluster stays on the map for this long.
const departedSeconds = 60;

// The first layout whose hostCount covers the fleet is used.
const layouts = [
  { hostCount: 32, tile: 72, gap: 8, columns: 10 },
  { hostCount: 128, tile: 27, gap: 4, columns: 16 },
  { hostCount: 600, tile: 19, gap: 3, columns: 8 },
  { hostCount: Infinity, tile: 11, gap: 2, columns: 8 },
];

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export class HostMap {
  #map;
  #legend;
  // Entries by host name: { host, seenAt, tile }.
  #entries = new Map();

  constructor(map, legend) {
    this.#map = map;
    this.#legend = legend;
  }

  draw(hosts, now) {
    if (this.#mergeHosts(hosts, now)) {
      this.#arrangeTiles();
    }
    const counts = {};
    for (const { host, tile } of this.#entries.values()) {
      counts[host.state] = (counts[host.state] ?? 0) + 1;
      tile.className = `tile ${host.state}`;
      tile.title = `${host.name}\n${stateLabels[host.state]}\n${host.busy_count} of ${host.slots} slots busy`;
      tile.style.setProperty("--load", `${(100 * host.busy_count) / Math.max(1, host.slots)}%`);
    }
    this.#legend.replaceChildren(
      ...Object.entries(stateLabels).map(([state, label]) => createLegendItem(state, label, formatCount(counts[state] ?? 0))),
      createElement("li", "", "A tile fills as its slots do."),
    );
  }

  // mergeHosts reports whether a host has been added, removed or moved to another cell.
  #mergeHosts(hosts, now) {
    let isChanged = false;
    for (const host of hosts) {
      const known = this.#entries.get(host.name);
      isChanged ||= known?.host.cell !== host.cell;
      this.#entries.set(host.name, { host, seenAt: now, tile: known?.tile ?? createElement("div", "") });
    }
    for (const [name, entry] of this.#entries) {
      if (entry.seenAt < now - departedSeconds) {
        isChanged = this.#entries.delete(name);
      } else if (entry.seenAt < now) {
        entry.host = { ...entry.host, state: "unreachable", busy_count: 0 };
      }
    }
    return isChanged;
  }

  #arrangeTiles() {
    const { tile, gap, columns } = layouts.find((layout) => layout.hostCount >= this.#entries.size);
    this.#map.style.setProperty("--tile", `${tile}px`);
    this.#map.style.setProperty("--gap", `${gap}px`);
    this.#map.style.setProperty("--columns", columns);
    const entries = [...this.#entries.values()].sort((a, b) => compareNames(a.host.cell, b.host.cell) || compareNames(a.host.name, b.host.name));
    this.#map.replaceChildren(
      ...[...Map.groupBy(entries, (entry) => entry.host.cell)].map(([cell, members]) =>
        createElement("div", "", createElement("h3", "", cell), createElement("div", "tiles", ...members.map((entry) => entry.tile))),
      ),
    );
  }
}
