// Reads the call stack, and the source around its frames.
"use strict";

const { readFileSync } = require("node:fs");
const { fileURLToPath } = require("node:url");

const MAX_FRAME_COUNT = 200;
const SOURCE_WINDOW_LENGTH = 1500;
// esbuild and Rolldown put such a line before each file of a bundle that is not minified.
const BUNDLED_FILE_COMMENT = /^\/\/(?:#region)? (\S+\.[cm]?[jt]sx?)$/;

const sources = new Map();
const descriptions = new Map();

const isOwnFrame = ({ file }) => file.startsWith(`${__dirname}/`);
// Next.js wraps the functions that draw, and only forwards their results.
const isFunctionFrame = (frame) => frame.file.startsWith("/") && !isOwnFrame(frame) && !frame.file.includes("/next/dist/server/node-environment-extensions/");

/** Returns the frames of the function and of Node.js, innermost first. */
function captureFrames() {
  const { prepareStackTrace, stackTraceLimit } = Error;
  // Reflect.set does not throw if the function has frozen Error.
  if (!Reflect.set(Error, "prepareStackTrace", (_error, frames) => frames)) {
    return [];
  }
  Reflect.set(Error, "stackTraceLimit", MAX_FRAME_COUNT);
  const { stack } = new Error();
  Reflect.set(Error, "prepareStackTrace", prepareStackTrace);
  Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
  return (Array.isArray(stack) ? stack : [])
    .map((frame) => ({ file: frame.getFileName() ?? "", line: frame.getLineNumber(), column: frame.getColumnNumber() }))
    .map((frame) => (frame.file.startsWith("file:///") ? { ...frame, file: fileURLToPath(frame.file) } : frame))
    .filter((frame) => !isOwnFrame(frame));
}

const TASK_PREFIX = `${process.env.LAMBDA_TASK_ROOT}/`;
const formatFrame = ({ file, line, column }) => `${file.replace(TASK_PREFIX, "")}:${line}:${column}`;

/** Names the innermost and the outermost frame of the function. */
function describeCallSite(frames = captureFrames()) {
  const own = frames.filter(isFunctionFrame);
  return own.length === 0 ? "a callback" : [...new Set([own[0], own.at(-1)].map(formatFrame))].join(" from ");
}

function getCached(cache, key, compute) {
  return cache.get(key) ?? cache.set(key, compute()).get(key);
}

function readLines(file) {
  try {
    return readFileSync(file, "utf8").split(/\r\n|[\r\n\u2028\u2029]/);
  } catch {
    return []; // a script may have any name
  }
}

/** Adds the source before and after the call, and the path that its file had before bundling. Equal frames give one object. */
function addSource(frame) {
  return getCached(descriptions, formatFrame(frame), () => {
    const lines = getCached(sources, frame.file, () => readLines(frame.file));
    const [index, text] = [frame.line - 1, lines[frame.line - 1] ?? ""];
    const lineCount = SOURCE_WINDOW_LENGTH / 10;
    const before = [...lines.slice(Math.max(index - lineCount, 0), index), text.slice(0, frame.column - 1)].join("\n");
    const after = [text.slice(frame.column - 1), ...lines.slice(index + 1, index + lineCount)].join("\n");
    const comment = !frame.file.includes("/node_modules/") && lines.slice(0, index).findLast((line) => BUNDLED_FILE_COMMENT.test(line));
    const path = comment ? `/${BUNDLED_FILE_COMMENT.exec(comment)[1]}` : frame.file;
    return { ...frame, path, before: before.slice(-SOURCE_WINDOW_LENGTH), after: after.slice(0, SOURCE_WINDOW_LENGTH) };
  });
}

/** Reports whether frame is one of sites, in the format of sites.js. */
function matchesSite(frame, sites) {
  const { path, before, after } = addSource(frame);
  const packagePath = path.split("/node_modules/").slice(1).at(-1) ?? "";
  return sites.some((site) => (typeof site === "string" ? packagePath.startsWith(site) : site.test(`${before.slice(-200)}@@${after.slice(0, 200)}`)));
}

/** Returns the name by which frame calls a function, as in `crypto.randomUUID()` or `(0, uid_1.uid)(21)`, or "". */
function getCalleeName(frame) {
  const { before, after } = addSource(frame);
  return /^([\w$]+)(?:\?\.)?\(/.exec(after)?.[1] ?? (after.startsWith("(") ? /([\w$]+)(?:["']\])?\)?(?:\?\.)?$/.exec(before.slice(-100))?.[1] : undefined) ?? "";
}

function releaseSources() {
  sources.clear();
  descriptions.clear();
}

module.exports = { addSource, captureFrames, describeCallSite, getCalleeName, isFunctionFrame, matchesSite, releaseSources };
