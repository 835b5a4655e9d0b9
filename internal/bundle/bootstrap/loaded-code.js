// Answers questions about the code that initialization has loaded.
"use strict";

const { readFileSync } = require("node:fs");

/** Reports whether a loaded copy of the package name has a major version outside majorVersions. A bundle keeps no versions. */
function hasUnknownVersion(name, majorVersions) {
  const suffix = `/node_modules/${name}/`;
  const directories = new Set(Object.keys(require.cache).flatMap((path) => (path.includes(suffix) ? path.slice(0, path.lastIndexOf(suffix)) + suffix : [])));
  return [...directories].some((directory) => {
    try {
      return !majorVersions.includes(parseInt(JSON.parse(readFileSync(`${directory}package.json`, "utf8")).version));
    } catch {
      return true;
    }
  });
}

/** Reports whether isMatch accepts the source and the URL of a file of the function. Only the debugger lists ES modules, so without it the result is true. */
function mayHaveSource(isMatch) {
  if (!process.features.inspector) {
    return true;
  }
  const session = new (require("node:inspector").Session)();
  const scripts = [];
  session.connect();
  session.on("Debugger.scriptParsed", ({ params: { scriptId, url } }) => /^(file:|\/)/.test(url) && !url.includes(`${__dirname}/`) && scripts.push({ scriptId, url }));
  session.post("Debugger.enable");
  let hasMatch = false;
  for (const { scriptId, url } of scripts) {
    session.post("Debugger.getScriptSource", { scriptId }, (_error, result) => (hasMatch ||= isMatch(result?.scriptSource ?? "", url)));
  }
  session.disconnect();
  return hasMatch;
}

module.exports = { hasUnknownVersion, mayHaveSource };
