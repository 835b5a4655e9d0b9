// Text and elements. Names from the cluster reach the page only as text nodes.

const wholeNumber = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const byteUnits = ["B", "kB", "MB", "GB", "TB", "PB"];

// absent stands for a value that does not exist, and unknown for one that could not be read.
export const absent = "–";
export const unknown = "Unknown";

export const findElement = (id) => document.getElementById(id);

// setText leaves an unchanged element alone, which keeps a selection and does not repeat an announcement.
export function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

// replaceChanged is setText for elements.
export function replaceChanged(parent, children) {
  if (children.length !== parent.children.length || children.some((child, index) => !child.isEqualNode(parent.children[index]))) {
    parent.replaceChildren(...children);
  }
}

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export const capitalize = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

// formatTime adds the date to a time before today.
export function formatTime(date) {
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString("en", { dateStyle: isToday ? undefined : "medium", timeStyle: "medium", hourCycle: "h23" });
}

export function formatCount(count) {
  const scale = count < 0.1 ? 100 : 10;
  return (count < 10 ? threeDigits : wholeNumber).format(Math.round(count * scale) / scale);
}

export function formatBytes(byteCount) {
  const rounded = Number(byteCount.toPrecision(3));
  const exponent = Math.floor(Math.log10(Math.max(1, rounded)) / 3);
  return `${threeDigits.format(rounded / 1000 ** exponent)} ${byteUnits[exponent]}`;
}

export function formatDuration(milliseconds) {
  if (milliseconds === null) {
    return absent;
  }
  return milliseconds < 1000 ? `${formatCount(milliseconds)} ms` : `${threeDigits.format(milliseconds / 1000)} s`;
}

// formatEstimate is for a quantile that was interpolated within a histogram's bucket.
export const formatEstimate = (milliseconds) => formatDuration(milliseconds && Number(milliseconds.toPrecision(2)));

// formatShare rounds so that 100% means all and 0% means none.
export function formatShare(part, total) {
  const permille = Math.floor((1000 * part) / total);
  if (part > 0 && permille === 0) {
    return "<0.1%";
  }
  return total > 0 ? `${permille / 10}%` : absent;
}

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

// createTerms returns the children of a description list.
export function createTerms(valuesByTerm) {
  return Object.entries(valuesByTerm).map(([term, value]) => createElement("div", "", createElement("dt", "", term), createElement("dd", "", value)));
}

export function createLegendItem(className, label, value) {
  return createElement("li", className, label, createElement("b", "", value));
}
