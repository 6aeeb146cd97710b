// The seat map, drawn as a stadium: seat 0 is in the innermost row, and each dot is a run of consecutive seats.

import { formatCount, formatPercent, getThemeColor, prepareCanvas } from "./format.js";

const MAX_DOT_COUNT = 6000;
const SECTOR_COUNT = 16;
// Lengths are fractions of the stadium's half height. It is two half circles joined by straight sides.
const INNER_RADIUS = 0.3;
const HALF_STRAIGHT = 0.42;
const HELD = 1;
const SOLD = 2;

/** Returns the position that lies a fraction of the way around the row with this radius. */
function getRowPosition(radius, fraction) {
  const arcLength = Math.PI * radius;
  const halfLength = arcLength + 2 * HALF_STRAIGHT;
  const side = fraction < 0.5 ? 1 : -1;
  const distance = (fraction % 0.5) * 2 * halfLength;
  if (distance < 2 * HALF_STRAIGHT) {
    return [side * (distance - HALF_STRAIGHT), -side * radius];
  }
  const angle = (distance - 2 * HALF_STRAIGHT) / radius;
  return [side * (HALF_STRAIGHT + radius * Math.sin(angle)), -side * radius * Math.cos(angle)];
}

/** Returns the positions of rowCount full rows, from the inside out, with aisles between the sectors. */
function layOutRows(rowCount) {
  const spacing = (1 - INNER_RADIUS) / rowCount;
  const positions = [];
  for (let row = 0; row < rowCount; row++) {
    const radius = INNER_RADIUS + (row + 0.5) * spacing;
    const rowLength = 2 * Math.PI * radius + 4 * HALF_STRAIGHT;
    const dotsPerSector = Math.max(1, Math.floor(rowLength / spacing / SECTOR_COUNT) - 1);
    for (let sector = 0; sector < SECTOR_COUNT; sector++) {
      for (let dot = 0; dot < dotsPerSector; dot++) {
        positions.push(getRowPosition(radius, (sector + (dot + 1) / (dotsPerSector + 1)) / SECTOR_COUNT));
      }
    }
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

/** Counts the states of each dot's seats in states, which has 2 bits per seat. */
export function summarizeSeats(states, seatCount) {
  const { spacing, positions } = layOutDots(seatCount);
  const summary = { seatCount, spacing, heldCount: 0, soldCount: 0 };
  summary.dots = positions.map((position, index) => {
    const firstSeat = Math.floor((index * seatCount) / positions.length);
    const endSeat = Math.floor(((index + 1) * seatCount) / positions.length);
    const counts = [0, 0, 0, 0];
    for (let seat = firstSeat; seat < endSeat; seat++) {
      counts[(states[seat >> 2] >> (2 * (seat & 3))) & 3]++;
    }
    summary.heldCount += counts[HELD];
    summary.soldCount += counts[SOLD];
    const dotSeatCount = endSeat - firstSeat;
    return { position, heldRatio: counts[HELD] / dotSeatCount, soldRatio: counts[SOLD] / dotSeatCount };
  });
  return summary;
}

export function describeDots({ seatCount, dots }) {
  const seatsPerDot = Math.round(seatCount / dots.length);
  const scale = seatCount === dots.length ? "one seat" : `about ${formatCount(seatsPerDot)} seats, with their colors mixed`;
  return `Seats are numbered from the innermost row outwards. A dot is ${scale}.`;
}

function parseColor(name) {
  return getThemeColor(name).match(/\w\w/g).map((digits) => parseInt(digits, 16));
}

export function drawStadium(canvas, summary) {
  const { context, width, height } = prepareCanvas(canvas);
  const scale = Math.min(height / 2, width / 2 / (1 + HALF_STRAIGHT));
  const [free, held, sold] = ["free", "held", "sold"].map(parseColor);
  context.translate(width / 2, height / 2);
  for (const { position, heldRatio, soldRatio } of summary.dots) {
    // Mixing light intensities, not sRGB values, keeps a few sold seats among many free ones visible.
    const channels = free.map((value, index) =>
      Math.sqrt(value ** 2 * (1 - heldRatio - soldRatio) + held[index] ** 2 * heldRatio + sold[index] ** 2 * soldRatio),
    );
    context.fillStyle = `rgb(${channels.map(Math.round)})`;
    context.beginPath();
    context.arc(position[0] * scale, position[1] * scale, 0.42 * summary.spacing * scale, 0, 2 * Math.PI);
    context.fill();
  }
  context.textAlign = "center";
  context.fillStyle = getThemeColor("text");
  context.font = `600 ${0.17 * scale}px system-ui, sans-serif`;
  context.fillText(formatPercent(summary.soldCount / summary.seatCount), 0, -0.04 * scale);
  context.fillStyle = getThemeColor("muted");
  context.font = `${Math.max(10, 0.058 * scale)}px system-ui, sans-serif`;
  context.fillText(`of ${formatCount(summary.seatCount)} seats sold`, 0, 0.12 * scale);
}
