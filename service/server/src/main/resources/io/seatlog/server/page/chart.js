// A time series chart.

import { getThemeColor, prepareCanvas } from "./format.js";

const MARGIN = { left: 48, right: 4, top: 8, bottom: 20 };
const MAX_GRID_INTERVALS = 4;

/** Returns the smallest round step with which the grid reaches maxValue. */
function chooseGridStep(maxValue) {
  const minStep = Math.max(1, maxValue / MAX_GRID_INTERVALS);
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minStep);
}

/** Splits the points at null values, which have no line. */
function listSegments(points) {
  const segments = [[]];
  for (const point of points) {
    if (point === null) {
      segments.push([]);
    } else {
      segments.at(-1).push(point);
    }
  }
  return segments.filter((segment) => segment.length > 0);
}

/**
 * Draws each series, {color, values}, over timesMs. With isStacked, the values are cumulative and each series is
 * filled down to the previous one.
 */
export function drawChart(canvas, { timesMs, series, formatValue, isStacked = false }) {
  const { context, width, height } = prepareCanvas(canvas);
  const endMs = timesMs.at(-1) ?? 0;
  const windowSeconds = [30, 60].find((seconds) => timesMs.length <= seconds + 1) ?? 120;
  const maxValue = Math.max(1, ...series.flatMap(({ values }) => values));
  const gridStep = chooseGridStep(maxValue);
  const topValue = gridStep * Math.ceil(maxValue / gridStep);
  const plotWidth = width - MARGIN.left - MARGIN.right;
  const getX = (timeMs) => MARGIN.left + plotWidth * Math.max(0, 1 - (endMs - timeMs) / 1000 / windowSeconds);
  const getY = (value) => MARGIN.top + (height - MARGIN.top - MARGIN.bottom) * (1 - value / topValue);

  context.textAlign = "right";
  for (let value = 0; value <= topValue; value += gridStep) {
    context.fillStyle = getThemeColor("border");
    context.fillRect(MARGIN.left, Math.round(getY(value)), plotWidth, 1);
    context.fillStyle = getThemeColor("muted");
    context.fillText(formatValue(value), MARGIN.left - 6, getY(value));
  }
  for (const [seconds, alignment] of [[windowSeconds, "left"], [windowSeconds / 2, "center"], [0, "right"]]) {
    context.textAlign = alignment;
    context.fillText(seconds === 0 ? "now" : `${seconds} s ago`, getX(endMs - 1000 * seconds), height - 7);
  }

  context.lineWidth = isStacked ? 1.25 : 2;
  context.lineJoin = context.lineCap = "round";
  let lowerPoints = timesMs.map((timeMs) => [getX(timeMs), getY(0)]);
  for (const { color, values } of series) {
    const points = values.map((value, index) => (value === null ? null : [getX(timesMs[index]), getY(value)]));
    context.strokeStyle = color;
    for (const segment of listSegments(points)) {
      context.beginPath();
      // The offset gives a single sample a length, so that it shows as a dot.
      context.moveTo(segment[0][0] - 0.1, segment[0][1]);
      segment.forEach((point) => context.lineTo(...point));
      context.stroke();
      if (isStacked) {
        const firstIndex = points.indexOf(segment[0]);
        const lowerSegment = lowerPoints.slice(firstIndex, firstIndex + segment.length);
        lowerSegment.toReversed().forEach((point) => context.lineTo(...point));
        context.fillStyle = `${color}66`;
        context.fill();
      }
    }
    lowerPoints = points;
  }
}
