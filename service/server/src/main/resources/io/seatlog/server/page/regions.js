// One card per member and per reader. Their names are others' input, so they are only ever set as text.

import { cloneTemplate, formatCount, formatMillis, formatState, getRegionColor } from "./format.js";

const UNKNOWN_HEALTH = ["Unknown", "warning"];

/** Returns the label and the style class of a region's health. */
function describeHealth(overview, region) {
  if (region.name !== overview.name) {
    if (region.suspected === null) return UNKNOWN_HEALTH;
    // A peer that answers can still be starting.
    return region.suspected ? ["Unreachable", "bad"] : ["Reachable", "neutral"];
  }
  return describeState(overview.state);
}

function describeState(state) {
  return [formatState(state), { SERVING: "good", NO_QUORUM: "bad", UNREACHABLE: "bad" }[state] ?? "warning"];
}

function setBadge(card, [label, healthClass]) {
  card.querySelector(".badge").textContent = label;
  card.querySelector(".badge").classList.add(healthClass);
}

export function renderRegions(overview, isCurrent) {
  const rates = isCurrent && overview.samples.at(-1)?.commandsPerSecond;
  const cards = overview.regions.map((region, index) => {
    const card = cloneTemplate("region-template");
    setBadge(card, isCurrent ? describeHealth(overview, region) : UNKNOWN_HEALTH);
    card.style.setProperty("--key", getRegionColor(index));
    card.querySelector("h2").textContent = region.name;
    card.querySelector("small").textContent = `member ${region.id} · ${region.address}`;
    card.querySelector("b").textContent = rates ? formatCount(rates[index]) : "–";
    return card;
  });
  document.getElementById("regions").replaceChildren(...cards);
}

export function renderReaders(readers, isCurrent) {
  const cards = readers.map(({ name, address, state, stalenessMs, source }) => {
    const card = cloneTemplate("reader-template");
    setBadge(card, isCurrent ? describeState(state) : UNKNOWN_HEALTH);
    card.querySelector("h2").textContent = name;
    const progress = isCurrent && stalenessMs !== undefined ? ` · ${formatMillis(stalenessMs)} old` : "";
    card.querySelector("small").textContent = `reader · ${address}${progress}${source ? ` · from ${source}` : ""}`;
    return card;
  });
  document.getElementById("readers").replaceChildren(...cards);
}
