// One card per region. Names come from the configuration, so they are only ever set as text.

import { formatCount, getRegionColor } from "./format.js";

const UNKNOWN_HEALTH = ["Unknown", "warning"];

/** Returns the label and the style class of a region's health. */
function describeHealth(overview, region) {
  if (region.name !== overview.name) {
    if (region.suspected === null) return UNKNOWN_HEALTH;
    return region.suspected ? ["Unreachable", "bad"] : ["Reachable", "good"];
  }
  const label = overview.state[0] + overview.state.slice(1).toLowerCase().replace("_", " ");
  return [label, { SERVING: "good", NO_QUORUM: "bad" }[overview.state] ?? "warning"];
}

export function renderRegions(overview, isCurrent) {
  const rates = isCurrent && overview.samples.at(-1)?.commandsPerSecond;
  const cards = overview.regions.map((region, index) => {
    const card = document.getElementById("region-template").content.firstElementChild.cloneNode(true);
    const [label, healthClass] = isCurrent ? describeHealth(overview, region) : UNKNOWN_HEALTH;
    card.style.setProperty("--key", getRegionColor(index));
    card.querySelector("h2").textContent = region.name;
    card.querySelector(".badge").textContent = label;
    card.querySelector(".badge").classList.add(healthClass);
    card.querySelector("b").textContent = rates ? formatCount(rates[index]) : "–";
    return card;
  });
  document.getElementById("regions").replaceChildren(...cards);
}
