// The list of the busiest events. An event keeps its element, so that an update interrupts no click and no focus.

import { cloneTemplate, formatCompact, formatCount, formatPercent, formatState } from "./format.js";

function renderRow(row, { eventId, commandsPerSecond, state, sections = [] }, selectedId) {
  const sumSections = (field) => sections.reduce((sum, section) => sum + section[field], 0);
  const capacity = sumSections("capacity");
  const getShare = (field) => sumSections(field) / (capacity || 1);
  const link = row.querySelector("a");
  link.search = new URLSearchParams({ event: eventId });
  link.ariaCurrent = eventId === selectedId;
  row.querySelector("b").textContent = `Event ${eventId}`;
  row.querySelector(".rate").textContent = commandsPerSecond ? `${formatCompact(commandsPerSecond)}/s` : "";
  row.querySelector(".sold").style.width = `${100 * getShare("sold")}%`;
  row.querySelector(".held").style.width = `${100 * getShare("held")}%`;
  const hasCounts = capacity && state !== "ARCHIVED";
  const sales = hasCounts ? ` · ${formatPercent(getShare("sold"))} of ${formatCount(capacity)} sold` : "";
  row.querySelector("small").textContent = formatState(state) + sales;
}

export function renderEvents(events, selectedId) {
  const list = document.getElementById("events");
  const unusedRows = new Map([...list.children].map((row) => [row.dataset.eventId, row]));
  events.forEach((event, index) => {
    const row = unusedRows.get(event.eventId) ?? list.appendChild(cloneTemplate("event-template"));
    unusedRows.delete(event.eventId);
    row.dataset.eventId = event.eventId;
    // Moving the element would take its focus.
    row.style.order = index;
    renderRow(row, event, selectedId);
  });
  for (const row of unusedRows.values()) {
    row.querySelector(".rate").textContent = "";
    if (!row.contains(document.activeElement)) row.remove();
  }
  document.getElementById("events-caption").textContent = events.length
    ? "Rates are from a sample."
    : "No event has had a command since this replica started.";
}
