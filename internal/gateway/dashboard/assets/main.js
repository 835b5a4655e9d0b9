// Signs in and polls the gateway.

import { FunctionDetail } from "./detail.js";
import { findElement } from "./format.js";
import { FunctionTable } from "./functiontable.js";
import { showHealth, showOutage } from "./health.js";
import { HostMap } from "./hostmap.js";
import { fetchOverview, GatewayError, hasToken, hasTokenLink, removeToken, saveLinkToken, saveToken, TokenError } from "./session.js";
import { showActivity, showVersion } from "./view.js";

const pollIntervalMs = 1000;

// The map shows the function that the user chose, or else followedFunction.
let chosenFunction = "";
let followedFunction = "";

const hostMap = new HostMap();
const functionDetail = new FunctionDetail((name) => chooseFunction(name, true));
const functionTable = new FunctionTable(chooseFunction);

function chooseFunction(name, listsFailures) {
  chosenFunction = name;
  functionTable.markSelected(name);
  findElement("detail").scrollIntoView({ block: "nearest" });
  if (listsFailures) {
    functionDetail.listFailures(name);
  }
}

// followBusiest changes function only for a clear lead, so that the map does not alternate.
function followBusiest(loads) {
  const measure = (load) => load.unfinished_count + load.results_per_second;
  const [busiest] = loads.toSorted((a, b) => measure(b) - measure(a));
  const followed = loads.find((load) => load.function === followedFunction);
  if (busiest && (!followed || measure(busiest) > 2 * measure(followed))) {
    followedFunction = busiest.function;
  }
}

async function refreshPage() {
  const [name, search] = [chosenFunction || followedFunction, findElement("function").value.trim()];
  const requestedAt = Date.now() / 1000;
  const overview = await fetchOverview({ function: name, search });
  document.querySelector("main").hidden = false;
  showHealth(overview.status);
  showActivity(overview, requestedAt);
  showVersion(overview, name);
  functionDetail.draw(overview, chosenFunction || name);
  hostMap.draw(overview);
  functionTable.draw(overview, search);

  followBusiest(overview.functions);
  functionTable.markSelected(chosenFunction || name);
}

// pollGateway ends only with a TokenError.
async function pollGateway() {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
    try {
      await refreshPage();
    } catch (error) {
      if (error instanceof TokenError) {
        throw error;
      }
      if (error instanceof GatewayError) {
        showOutage(error.message);
      } else {
        showOutage("The page could not show the gateway's answer. Reload it.");
        reportError(error);
      }
    }
    await interval;
  }
}

function showSignIn(message) {
  removeToken();
  document.querySelectorAll("main, #outage, #sign-out").forEach((element) => (element.hidden = true));
  document.querySelectorAll("#state, #updated").forEach((element) => element.replaceChildren());
  document.title = "burst";
  findElement("sign-in").hidden = false;
  findElement("sign-in-message").textContent = message;
  findElement("token").focus();
}

// signOut reloads the page, which also discards the cluster's data.
function signOut() {
  removeToken();
  location.reload();
}

async function runSession(obtainToken) {
  try {
    obtainToken();
    findElement("sign-in").hidden = true;
    findElement("sign-out").hidden = false;
    await pollGateway();
  } catch (error) {
    showSignIn(error.message);
  }
}

findElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  runSession(() => saveToken(findElement("token").value));
  event.target.reset();
});
findElement("sign-out").addEventListener("click", signOut);
addEventListener("hashchange", () => hasTokenLink() && location.reload());
// Each gateway's origin has its own storage, which a sign-out on another gateway cannot clear. So a token
// outlasts a reload, but not a visit to another page.
addEventListener("pageshow", (event) => event.persisted && signOut());
if (performance.getEntriesByType("navigation")[0]?.type !== "reload") {
  removeToken();
}

if (hasTokenLink()) {
  runSession(saveLinkToken);
} else if (hasToken()) {
  runSession(() => {});
} else {
  showSignIn("");
}
