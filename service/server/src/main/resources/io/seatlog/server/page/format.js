// Formats, colors and templates that the parts of the page share.

const REGION_COLORS = ["#4cc9f0", "#5b8cff", "#b892ff", "#3ddc97", "#f4a261", "#e9d758", "#f28ab2", "#9ad1a5", "#c0c7dd"];

export const formatCount = new Intl.NumberFormat("en-US").format;
export const formatCompact = new Intl.NumberFormat("en-US", { notation: "compact", maximumFractionDigits: 1 }).format;
const PERCENT_FORMAT = new Intl.NumberFormat("en-US", { style: "percent", maximumFractionDigits: 1 });

/** Only none is 0%, and only all is 100%. */
export function formatPercent(share) {
  if (share > 0 && share < 0.001) return "<0.1%";
  return share > 0.999 && share < 1 ? ">99.9%" : PERCENT_FORMAT.format(share);
}

export function formatMillis(millis) {
  return millis < 1000 ? `${millis} ms` : `${formatCompact(millis / 1000)} s`;
}

export function formatState(state) {
  return state[0] + state.slice(1).toLowerCase().replace("_", " ");
}

export function cloneTemplate(id) {
  return document.getElementById(id).content.firstElementChild.cloneNode(true);
}

export function getRegionColor(index) {
  return REGION_COLORS[index % REGION_COLORS.length];
}

/** Returns the value of a custom property of style.css. */
export function getThemeColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

/** Clears the canvas and matches its resolution to its size. Coordinates are then CSS pixels. */
export function prepareCanvas(canvas) {
  const { width, height } = canvas.getBoundingClientRect();
  canvas.width = Math.round(width * devicePixelRatio);
  canvas.height = Math.round(height * devicePixelRatio);
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  context.textBaseline = "middle";
  return { context, width, height };
}
