// An event's counts, drawn as one bar, since they say nothing about the positions of the seats.

import { formatCount, formatPercent, getThemeColor, prepareCanvas } from "./format.js";

const COLORS_BY_STATE = { sold: "sold", held: "held", blocked: "muted", free: "free" };
const BAR_HEIGHT = 56;

export function summarizeSections(sections) {
  const summary = { seatCount: 0 };
  for (const state of Object.keys(COLORS_BY_STATE)) {
    summary[`${state}Count`] = sections.reduce((sum, section) => sum + section[state], 0);
    summary.seatCount += summary[`${state}Count`];
  }
  return summary;
}

export function drawShares(canvas, summary) {
  const { context, width, height } = prepareCanvas(canvas);
  let left = 0;
  for (const [state, color] of Object.entries(COLORS_BY_STATE)) {
    const partWidth = (width * summary[`${state}Count`]) / summary.seatCount;
    context.fillStyle = getThemeColor(color);
    context.fillRect(left, height / 2, partWidth, BAR_HEIGHT);
    left += partWidth;
  }
  context.textAlign = "center";
  context.fillStyle = getThemeColor("text");
  context.font = "600 20px system-ui, sans-serif";
  const soldShare = formatPercent(summary.soldCount / summary.seatCount);
  context.fillText(`${soldShare} of ${formatCount(summary.seatCount)} sold`, width / 2, height / 2 - 24);
}
