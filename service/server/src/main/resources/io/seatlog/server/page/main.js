// Polls the replica that served the page, and renders its answers.

import { drawChart } from "./chart.js";
import { renderEvents } from "./events.js";
import {
  formatCompact,
  formatCount,
  formatMillis,
  formatPercent,
  formatState,
  getRegionColor,
  getThemeColor,
} from "./format.js";
import { renderReaders, renderRegions } from "./regions.js";
import { drawShares, summarizeSections } from "./shares.js";
import { describeDots, drawStadium, summarizeSeats } from "./stadium.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_SEATS_PER_REQUEST = 8_000_000;
const MAX_NORMAL_STALENESS_MS = 3000;
const MAX_RESPONSE_DELAY_MS = 1500;
const STATUS_INTERVAL_MS = 500;
// A reader that was removed on purpose looks like a dead one.
const SILENT_READER_RETENTION_MS = 600_000;

const getElement = (id) => document.getElementById(id);
// Empty for the numbered seats. Without the parameter, it becomes the first event that is the busiest.
let eventId = new URLSearchParams(location.search).get("event");
let isScrollDue = eventId !== null;
let overview = null;
let seats = null;
let readers = [];
let areReadersCurrent = false;
let isAnswering = true;
let overviewError = null;
let seatsError = null;

function setText(id, value, format = String) {
  getElement(id).textContent = value === null || value === undefined ? "–" : format(value);
}

function setConnection(label, healthClass) {
  setText("connection", label);
  getElement("connection").className = `badge ${healthClass}`;
  document.body.classList.toggle("disconnected", !isAnswering);
}

async function fetchPath(path) {
  // Unlike the base URL of the document, location.href has no user and password, which fetch would reject.
  const response = await fetch(new URL(path, location.href), {
    cache: "no-cache",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.headers.has("seatlog-response")) {
    throw new Error(`the response ${response.status} is a proxy's`);
  }
  if (!response.ok) {
    throw Object.assign(new Error((await response.json()).error), { status: response.status });
  }
  return response;
}

async function fetchSeats(seatCount) {
  const states = new Uint8Array(Math.ceil(seatCount / 4));
  // On the scale of Date.now(), which unlike performance.now() advances while the computer sleeps.
  let asOfMs = Infinity;
  for (let firstSeat = 0; firstSeat < seatCount; firstSeat += MAX_SEATS_PER_REQUEST) {
    const count = Math.min(MAX_SEATS_PER_REQUEST, seatCount - firstSeat);
    const requestMs = Date.now();
    const response = await fetchPath(`v1/seat-map?firstSeat=${firstSeat}&seatCount=${count}`);
    states.set(new Uint8Array(await response.arrayBuffer()), firstSeat / 4);
    asOfMs = Math.min(asOfMs, computeAsOfMs(requestMs, response));
  }
  return { ...summarizeSeats(states, seatCount), asOfMs };
}

async function fetchEvent() {
  const requestMs = Date.now();
  const response = await fetchPath(`v1/events/${encodeURIComponent(eventId)}`);
  const event = await response.json();
  setText("seats-title", `Event ${event.eventId}: ${event.state.toLowerCase()}`);
  const counts = event.state === "ARCHIVED" ? { isArchived: true } : summarizeSections(event.sections);
  return { ...counts, asOfMs: computeAsOfMs(requestMs, response) };
}

function computeAsOfMs(requestMs, response) {
  const cacheAgeMs = 1000 * Number(response.headers.get("age"));
  return requestMs - cacheAgeMs - Number(response.headers.get("seatlog-staleness-ms"));
}

function renderOverview() {
  const { samples, regions, epoch } = overview;
  const timesMs = samples.map((sample) => sample.timeMs);
  const latest = isAnswering ? samples.at(-1) : null;
  document.title = `seatlog · ${overview.name}`;
  setText("replica-name", overview.name);
  setText("epoch", epoch ? `epoch ${epoch.number} · cluster version ${epoch.clusterVersion}` : "");
  renderRegions(overview, isAnswering);
  renderReaders(readers, isAnswering && areReadersCurrent);

  const sumRates = (sample, regionCount) =>
    sample.commandsPerSecond?.slice(0, regionCount).reduce((a, b) => a + b) ?? null;
  setText("throughput", latest && sumRates(latest, regions.length), formatCount);
  drawChart(getElement("throughput-chart"), {
    timesMs,
    series: regions.map((_, index) => ({
      color: getRegionColor(index),
      values: samples.map((sample) => sumRates(sample, index + 1)),
    })),
    formatValue: formatCompact,
    isStacked: true,
  });

  setText("p50", latest?.p50Ms, formatMillis);
  setText("p99", latest?.p99Ms, formatMillis);
  setText("fast-path", latest?.fastPathRatio, formatPercent);
  drawChart(getElement("latency-chart"), {
    timesMs,
    series: ["p99", "p50"].map((name) => ({
      color: getThemeColor(name),
      values: samples.map((sample) => sample[`${name}Ms`]),
    })),
    formatValue: formatMillis,
  });
}

function renderSeats() {
  for (const state of ["sold", "held", "blocked", "free"]) {
    setText(`${state}-count`, seats?.[`${state}Count`], formatCount);
  }
  getElement("blocked").hidden = !eventId;
  getElement("stadium").hidden = !seats?.seatCount;
  if (!seats) {
    setText("seats-title", `Event ${eventId}`);
    setText("staleness", "");
    setText("stadium-caption", "This replica has no such event.");
  } else if (eventId) {
    setText("stadium-caption", seats.isArchived ? "An archived event has no counts; the feed has its sales." : "");
    if (seats.seatCount) drawShares(getElement("stadium"), seats);
  } else {
    setText("stadium-caption", describeDots(seats));
    drawStadium(getElement("stadium"), seats);
  }
}

/** Returns the label and the style class of the most serious condition, or null before the first answers. */
function describeStatus(stalenessMs) {
  if (!isAnswering) return [overviewError?.status ? overviewError.message : "This replica does not answer", "bad"];
  if (!overview) return null;
  if (overview.state === "OVERLOADED") return ["Overloaded: commands are being refused", "warning"];
  if (overview.state !== "SERVING") return [`${formatState(overview.state)}: this replica refuses all commands`, "bad"];
  if (seatsError) return [seatsError.status ? seatsError.message : "The seat map did not arrive", "warning"];
  if (stalenessMs > MAX_NORMAL_STALENESS_MS) return ["The seats are out of date", "warning"];
  if (readers.some((reader) => reader.state !== "SERVING")) return ["A reader does not serve", "warning"];
  return ["Live", "good"];
}

/** Also runs on a timer, so that the seats age while no response arrives. */
function renderStatus() {
  const stalenessMs = seats && Date.now() - seats.asOfMs;
  if (seats) setText("staleness", `as of ${formatMillis(stalenessMs)} ago`);
  const status = describeStatus(stalenessMs);
  if (status) setConnection(...status);
}

function setAnswering(value) {
  isAnswering = value;
  if (overview) renderOverview();
  renderStatus();
}

async function refreshOverview() {
  const delayTimer = setTimeout(setAnswering, MAX_RESPONSE_DELAY_MS, false);
  try {
    const isFirstResponse = !overview;
    overview = await (await fetchPath("v1/overview")).json();
    overviewError = null;
    eventId ??= overview.events[0]?.eventId ?? null;
    if (isFirstResponse) [refreshSeats, refreshEvents, refreshReaders].forEach(pollReplica);
  } catch (error) {
    overviewError = error;
  }
  clearTimeout(delayTimer);
  setAnswering(!overviewError);
}

async function refreshSeats() {
  try {
    seats = await (eventId ? fetchEvent() : fetchSeats(overview.seatCount));
    seatsError = null;
    renderSeats();
  } catch (error) {
    const isUnknownEvent = error.status === 404 || error.status === 400;
    seatsError = isUnknownEvent ? null : error;
    if (isUnknownEvent) {
      seats = null;
      renderSeats();
    }
  }
  renderStatus();
}

/** Omits the IDs that only failed commands have named. */
async function refreshEvents() {
  const fetchCounts = (event) =>
    fetchPath(`v1/events/${event.eventId}`).then(
      async (response) => [{ ...(await response.json()), ...event }],
      (error) => (error.status === 404 ? [] : [{ ...event, state: "UNKNOWN" }]),
    );
  renderEvents((await Promise.all(overview.events.map(fetchCounts))).flat(), eventId);
  // On a narrow screen, the list has just moved the chosen event down.
  if (isScrollDue) getElement("seats").scrollIntoView({ block: "nearest" });
  isScrollDue = false;
}

async function refreshReaders() {
  try {
    const current = (await (await fetchPath("v1/readers")).json()).readers;
    const silent = readers
      .filter(({ seenMs }) => Date.now() - seenMs < SILENT_READER_RETENTION_MS)
      .filter(({ name }) => !current.some((reader) => reader.name === name))
      .map(({ name, address, seenMs }) => ({ name, address, seenMs, state: "UNREACHABLE" }));
    readers = [...current.map((reader) => ({ ...reader, seenMs: Date.now() })), ...silent];
    areReadersCurrent = true;
  } catch {
    areReadersCurrent = false;
  }
  renderReaders(readers, isAnswering && areReadersCurrent);
}

async function pollReplica(refreshPart) {
  if (!document.hidden) {
    await refreshPart().catch(console.error);
  }
  setTimeout(pollReplica, POLL_INTERVAL_MS, refreshPart);
}

new ResizeObserver(() => {
  if (overview) renderOverview();
  if (seats) renderSeats();
}).observe(document.querySelector("main"));
setInterval(renderStatus, STATUS_INTERVAL_MS);
pollReplica(refreshOverview);
