// Signs in and polls the gateway.

import { findElement, showOverview } from "./view.js";

const pollIntervalMs = 1000;
const requestTimeoutMs = 5000;
const tokenKey = "burst-token";

class TokenError extends Error {}

// The map shows followedFunction unless the user has named another.
let followedFunction = "";

async function fetchDocument(path) {
  const response = await fetch(`../v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` },
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (response.status === 401 || response.status === 403) {
    throw new TokenError("That is not an administrator's token of this cluster.");
  }
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.detail);
  }
  return body;
}

function showConnection(color, text) {
  Object.assign(findElement("connection"), { className: color, textContent: text });
}

function showSignIn(message) {
  sessionStorage.removeItem(tokenKey);
  document.querySelector("main").hidden = true;
  findElement("sign-in").hidden = false;
  findElement("sign-in-message").textContent = message;
  findElement("token").focus();
  showConnection("", "");
}

// loadFunctions fills the suggestions, and follows the newest deploy until something runs.
async function loadFunctions() {
  const versions = await fetchDocument("functions");
  findElement("function-names").replaceChildren(...versions.map((version) => new Option(version.function)));
  followedFunction ||= versions.sort((a, b) => Date.parse(b.created_at) - Date.parse(a.created_at))[0]?.function ?? "";
}

// followBusiest changes function only for a clear lead, so that the map does not alternate.
function followBusiest(loads) {
  const followedCount = loads.find((load) => load.function === followedFunction)?.unfinished_count ?? 0;
  if (loads[0]?.unfinished_count > 2 * followedCount) {
    followedFunction = loads[0].function;
  }
}

async function refresh() {
  const query = new URLSearchParams({ function: findElement("function").value.trim() || followedFunction });
  const requestedAt = performance.now() / 1000;
  const overview = await fetchDocument(`overview?${query}`);
  document.querySelector("main").hidden = false;
  showOverview(overview, requestedAt);
  followBusiest(overview.busiest_functions);
  if (overview.problems.length > 0) {
    showConnection("amber", `Incomplete: no answer from ${overview.problems.join(", ")}`);
  } else {
    showConnection("green", "Live");
  }
}

async function poll() {
  findElement("sign-in").hidden = true;
  loadFunctions().catch(console.warn); // the page works without suggestions
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
    try {
      await refresh();
    } catch (error) {
      if (error instanceof TokenError) {
        showSignIn(error.message);
        return;
      }
      showConnection("red", `Not live: ${error.message}`);
    }
    await interval;
  }
}

findElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(tokenKey, findElement("token").value.trim());
  event.target.reset();
  poll();
});
findElement("functions").addEventListener("click", (event) => {
  findElement("function").value = event.target.closest("button")?.value ?? findElement("function").value;
});

// A link may carry the token in its fragment, which the browser sends to no server.
if (location.hash.startsWith("#token=")) {
  sessionStorage.setItem(tokenKey, decodeURIComponent(location.hash.slice("#token=".length)));
  history.replaceState(null, "", location.pathname);
}
if (sessionStorage.getItem(tokenKey)) {
  poll();
} else {
  showSignIn("");
}
