// Turns the totals of successive overviews into intervals.

export const windowSeconds = 60;
// Samples further apart than this are not compared, because the time of what happened between them is unknown.
const maxIntervalSeconds = 5;

const counterNames = ["accepted", "refused", "unconfirmed", "reruns", "dequeued", "origin_bytes", "peer_bytes"];

// listExpectedNodes includes the nodes that left without a drain, since one that is cut off still gets requests.
export const listExpectedNodes = (status) => [...status.nodes, ...(status.absent_nodes ?? []).filter((node) => !node.draining)];

function createInterval() {
  return { start_counts: [], ...Object.fromEntries(counterNames.map((name) => [name, 0])) };
}

// addDifference ignores a counter that has fallen, because its process has restarted.
function addDifference(sum, current, previous = createInterval()) {
  for (const name of counterNames) {
    sum[name] += Math.max(0, (current[name] ?? 0) - (previous[name] ?? 0));
  }
  const differences = current.start_counts?.map((count, index) => count - (previous.start_counts[index] ?? 0)) ?? [];
  if (differences.every((difference) => difference >= 0)) {
    differences.forEach((difference, index) => {
      sum.start_counts[index] = (sum.start_counts[index] ?? 0) + difference;
    });
  }
}

export class History {
  // Each interval has the counters' increases, its end as time and its length as seconds. A gap has no seconds.
  // Its roles are those of the nodes that were compared, and its partialRoles those of the nodes that were not.
  intervals = [];
  #previous = null;
  #latencyBounds = [];

  // add counts only nodes that are in both this overview and the one before. The overview was requested at time, and
  // may be as new as receivedAt, which is much later if the browser suspended the page.
  add(overview, time, receivedAt) {
    const sources = new Map([...Object.entries(overview.totals), ...Object.entries(overview.hosts).map(([name, host]) => [`host ${name}`, host])]);
    if (this.#previous) {
      const interval = { ...createInterval(), time, seconds: 0, roles: new Set(), partialRoles: new Set() };
      if (time > this.#previous.time && receivedAt - this.#previous.time <= maxIntervalSeconds) {
        interval.seconds = time - this.#previous.time;
        sources.forEach((totals, name) => addDifference(interval, totals, this.#previous.sources.get(name) ?? totals));
        for (const { name, roles } of listExpectedNodes(overview.status)) {
          const isCompared = (key) => sources.has(key) && this.#previous.sources.has(key);
          roles.forEach((role) => (isCompared(role === "host" ? `host ${name}` : name) ? interval.roles : interval.partialRoles).add(role));
        }
      }
      this.intervals = [...this.intervals, interval].filter((kept) => kept.time - kept.seconds >= time - windowSeconds);
    }
    this.#previous = { time, sources };
    this.#latencyBounds = overview.start_latency_bounds_ms ?? this.#latencyBounds;
  }

  // sumWindow sums the intervals since the last gap.
  sumWindow() {
    const sum = { ...createInterval(), seconds: 0, partialRoles: new Set() };
    for (const interval of this.intervals.slice(this.intervals.findLastIndex(({ seconds }) => seconds === 0) + 1)) {
      addDifference(sum, interval);
      sum.seconds += interval.seconds;
      interval.partialRoles.forEach((role) => sum.partialRoles.add(role));
    }
    return sum;
  }

  // estimateLatency interpolates within a bucket. It returns null for an interval without starts.
  estimateLatency({ start_counts: counts }, quantile) {
    if (!counts.at(-1)) {
      return null;
    }
    const rank = quantile * counts.at(-1);
    const index = counts.findIndex((count) => count >= rank);
    const [lowerBound, lowerCount] = [this.#latencyBounds[index - 1] ?? 0, counts[index - 1] ?? 0];
    const upperBound = this.#latencyBounds[index] ?? lowerBound;
    return lowerBound + ((upperBound - lowerBound) * (rank - lowerCount)) / (counts[index] - lowerCount);
  }
}
