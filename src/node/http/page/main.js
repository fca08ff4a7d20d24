// Asks the node for its status and events every two seconds, while the page is in view.
import { drawCluster } from "./cluster.js";
import { clock, fill, note, table } from "./dom.js";
import { drawFailovers } from "./failovers.js";

const EVERY_MS = 2000;
const TIMEOUT_MS = 5000;
const EVENTS_SHOWN = 15;

let status, choice, heardAt;

async function get(path) {
  // The page's own address may hold a password, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function drawHistory() {
  try {
    const events = await get("events");
    const rows = events.slice(-EVENTS_SHOWN).reverse().map((event) => [clock(event.time_us), event.kind, event.text]);
    fill("events", table(["Time", "Kind", ""], rows));
    await drawFailovers(status, events, get);
  } catch (error) {
    fill("events", note(error.message));
  }
}

function showStale(text) {
  fill("stale", text);
  document.getElementById("stale").hidden = !text;
  document.body.classList.toggle("stale", Boolean(text));
}

async function refresh() {
  try {
    status = await get("status");
  } catch (error) {
    const age = heardAt ? ` What follows is from ${clock(heardAt * 1000)}.` : "";
    return showStale(`This node does not answer (${error.message.trim()}). Any other node serves this page too.${age}`);
  }
  heardAt = Date.now();
  showStale("");
  drawCluster(status, choice);
  await drawHistory();
}

document.addEventListener("click", ({ target }) => {
  if (!target.matches("button.cell")) return;
  choice = target.value === choice ? undefined : target.value;
  drawCluster(status, choice);
  document.getElementById("details").scrollIntoView({ block: "nearest" });
});

for (;;) {
  if (!document.hidden || !heardAt) await refresh();
  await new Promise((resolve) => setTimeout(resolve, EVERY_MS));
}
