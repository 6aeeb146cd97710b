// The seat map, drawn as a stadium: each dot is one seat, and seat 0 is in the innermost row.

import { formatCount, formatPercent, getThemeColor, prepareCanvas } from "./format.js";

const MAX_DOT_COUNT = 5000;
const SECTORS_PER_STRAIGHT = 3;
const SECTORS_PER_CURVE = 5;
// Lengths are fractions of the stadium's half height. It is two half circles joined by straight sides.
const INNER_RADIUS = 0.3;
const HALF_STRAIGHT = 0.42;
const FREE = 0;
const HELD = 1;
const SOLD = 2;

/** Returns evenly spaced fractions of a side with this length, leaving an aisle between its sectors. */
function spreadDots(length, sectorCount, spacing) {
  const dotsPerSector = Math.max(1, Math.round(length / sectorCount / spacing) - 1);
  return Array.from({ length: sectorCount * dotsPerSector }, (_, index) => {
    const sector = Math.floor(index / dotsPerSector);
    return (sector + ((index % dotsPerSector) + 1) / (dotsPerSector + 1)) / sectorCount;
  });
}

/** Returns the positions of rowCount full rows, clockwise and from the inside out. */
function layOutRows(rowCount) {
  const spacing = (1 - INNER_RADIUS) / rowCount;
  const positions = [];
  for (let row = 0; row < rowCount; row++) {
    const radius = INNER_RADIUS + (row + 0.5) * spacing;
    const halfRow = [
      ...spreadDots(2 * HALF_STRAIGHT, SECTORS_PER_STRAIGHT, spacing).map((fraction) => [
        HALF_STRAIGHT * (2 * fraction - 1),
        -radius,
      ]),
      ...spreadDots(Math.PI * radius, SECTORS_PER_CURVE, spacing).map((fraction) => [
        HALF_STRAIGHT + radius * Math.sin(Math.PI * fraction),
        -radius * Math.cos(Math.PI * fraction),
      ]),
    ];
    positions.push(...halfRow, ...halfRow.map(([x, y]) => [-x, -y]));
  }
  return { spacing, positions };
}

/** Gives each seat a dot if that is possible, and otherwise fills whole rows. */
function layOutDots(seatCount) {
  for (let rowCount = 4; ; rowCount++) {
    const { spacing, positions } = layOutRows(rowCount);
    if (positions.length >= Math.min(seatCount, MAX_DOT_COUNT)) {
      return { spacing, positions: positions.slice(0, seatCount) };
    }
  }
}

/** Counts all seats of states, which has 2 bits per seat, and picks evenly spaced ones for the dots. */
export function summarizeSeats(states, seatCount) {
  const getState = (seat) => (states[seat >> 2] >> (2 * (seat & 3))) & 3;
  const counts = [0, 0, 0];
  for (let seat = 0; seat < seatCount; seat++) {
    counts[getState(seat)]++;
  }
  return createSummary(seatCount, counts, getState);
}

function createSummary(seatCount, counts, getState) {
  const { spacing, positions } = layOutDots(seatCount);
  const dots = positions.map((position, index) => ({
    position,
    state: getState(Math.floor((index * seatCount) / positions.length)),
  }));
  return { seatCount, spacing, dots, freeCount: counts[FREE], heldCount: counts[HELD], soldCount: counts[SOLD] };
}

export function describeDots({ seatCount, dots }) {
  const scale = seatCount === dots.length ? "Every seat" : `A sample of ${formatCount(dots.length)} seats`;
  return `${scale}, in order from the innermost row outwards.`;
}

export function drawStadium(canvas, summary) {
  const { context, width, height } = prepareCanvas(canvas);
  const scale = Math.min(height / 2, width / 2 / (1 + HALF_STRAIGHT));
  const colors = ["free", "held", "sold"].map(getThemeColor);
  context.translate(width / 2, height / 2);
  for (const { position, state } of summary.dots) {
    context.fillStyle = colors[state];
    context.beginPath();
    context.arc(position[0] * scale, position[1] * scale, 0.42 * summary.spacing * scale, 0, 2 * Math.PI);
    context.fill();
  }
  context.textAlign = "center";
  context.fillStyle = getThemeColor("text");
  context.font = `600 ${0.17 * scale}px system-ui, sans-serif`;
  context.fillText(formatPercent(summary.soldCount / (summary.seatCount || 1)), 0, -0.04 * scale);
  context.fillStyle = getThemeColor("muted");
  context.font = `${Math.max(10, 0.058 * scale)}px system-ui, sans-serif`;
  context.fillText(`of ${formatCount(summary.seatCount)} seats sold`, 0, 0.12 * scale);
}
