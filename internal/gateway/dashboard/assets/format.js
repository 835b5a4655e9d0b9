// Text and elements. Names from the cluster reach the page only as text nodes.

const wholeNumber = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const byteUnits = ["B", "kB", "MB", "GB", "TB", "PB"];

export const absent = "–";

export function formatCount(count) {
  return (count < 10 ? threeDigits : wholeNumber).format(Math.round(count * 10) / 10);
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

// formatShare rounds down, so that 100% means all.
export function formatShare(part, total) {
  return total > 0 ? `${Math.floor((1000 * part) / total) / 10}%` : absent;
}

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

export function createLegendItem(className, label, value) {
  return createElement("li", className, label, createElement("b", "", value));
}
