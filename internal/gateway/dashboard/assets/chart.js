// A line chart of the history's window.

import { absent, createElement, createLegendItem } from "./format.js";
import { windowSeconds } from "./history.js";

const margin = { left: 54, right: 4, top: 8, bottom: 20 };
const gridStepCount = 4;

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

// roundUpStep returns the first of 1, 2, 2.5, 5, 10, 20, ... that is at least step.
function roundUpStep(step) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(1, step)));
  return magnitude * [1, 2, 2.5, 5, 10].find((factor) => factor * magnitude >= step);
}

// splitAtGaps returns the runs of points that have a value.
function splitAtGaps(points) {
  const runs = [[]];
  points.forEach((point) => (point.value === null ? runs.push([]) : runs.at(-1).push(point)));
  return runs.filter((run) => run.length > 0);
}

export class Chart {
  #legend = createElement("ul", "legend");
  #svg = createShape("svg", { role: "img" });
  #format;
  #series;

  // Each series has a label, a color class, and getValue(interval), which returns null for a gap.
  constructor(panel, format, series) {
    this.#format = format;
    this.#series = series;
    this.#svg.ariaLabel = `${panel.textContent}, last ${windowSeconds} seconds`;
    panel.append(this.#legend, this.#svg);
  }

  draw(intervals, now) {
    const lines = this.#series.map(({ getValue }) => intervals.map((interval) => ({ time: interval.time, value: getValue(interval) })));
    const step = roundUpStep(Math.max(0, ...lines.flat().map((point) => point.value)) / gridStepCount);
    const { width, height } = this.#svg.getBoundingClientRect();
    this.#svg.setAttribute("viewBox", `0 0 ${width} ${height}`); // scales a stale chart to a new width
    const scale = {
      getX: (time) => width - margin.right - ((now - time) / windowSeconds) * (width - margin.left - margin.right),
      getY: (value) => height - margin.bottom - (value / (step * gridStepCount)) * (height - margin.top - margin.bottom),
    };
    const paths = lines.map((points, index) => splitAtGaps(points).flatMap((run) => createPaths(run, this.#series[index].color, scale)));
    this.#svg.replaceChildren(...this.#createAxes(scale, step, now), ...paths.reverse().flat());
    this.#legend.replaceChildren(
      ...this.#series.map(({ color, label }, index) => {
        const latest = lines[index].at(-1)?.value ?? null;
        return createLegendItem(color, label, latest === null ? absent : this.#format(latest));
      }),
    );
  }

  #createAxes({ getX, getY }, step, now) {
    const shapes = [];
    for (let index = 0; index <= gridStepCount; index++) {
      const y = getY(index * step);
      shapes.push(
        createShape("line", { x1: margin.left, x2: getX(now), y1: y, y2: y }),
        createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, this.#format(index * step)),
      );
    }
    for (const [age, anchor] of [[windowSeconds, "start"], [windowSeconds / 2, "middle"], [0, "end"]]) {
      shapes.push(createShape("text", { x: getX(now - age), y: getY(0) + 16, "text-anchor": anchor }, age ? `−${age} s` : "now"));
    }
    return shapes;
  }
}

function createPaths(run, color, { getX, getY }) {
  // The closing segment of no length makes a single point visible.
  const line = `M${run.map((point) => `${getX(point.time)},${getY(point.value)}`).join("L")}h0`;
  return [
    createShape("path", { class: `area ${color}`, d: `${line}V${getY(0)}H${getX(run[0].time)}Z` }),
    createShape("path", { class: `line ${color}`, d: line }),
  ];
}
