// Pieces each failover together. This node hears of every new primary, but the steps that led there are logged
// by the shard's own nodes, so it is asked to fetch their events.
import { clock, element, fill, folded, note, span, table } from "./dom.js";

const MOST_SHOWN = 100;
const MOST_PLANNED_SHOWN = 20;
const LOOK_BACK_US = 60e6;
const SUSPICION_US = 10e6; // An older one is not taken for the start of a FAIL.
const MOST_TRIES = 5; // For a first write, which an idle shard may not get for hours.

const stories = new Map(); // By epoch.

// `news` is this node's new-primary event, and `events` are those of all the nodes asked, in order of time.
function stepsOf(news, events) {
  const ofShard = events.filter((event) => event.shard === news.shard);
  const ofHeir = ofShard.filter((event) => event.node === news.node);
  const won = ofHeir.find((event) => event.kind === "take-over" && event.epoch === news.epoch) ?? news;
  const isOther = (event) => event.kind === "new-primary" && event.epoch !== news.epoch;
  const start = ofShard.findLast((event) => isOther(event) && event.epoch < news.epoch)?.time_us ?? 0;
  const end = ofShard.find((event) => isOther(event) && event.epoch > news.epoch)?.time_us ?? Infinity;
  const before = ofShard.filter((event) => event.time_us > start && event.time_us <= won.time_us);

  const stood = before.findLast((event) => event.kind === "stand" && event.node === news.node);
  const ofOld = before.filter((event) => event.node && stood?.text.includes(event.node.slice(0, 8)));
  const lastBack = ofOld.findLast((event) => event.kind === "node-back")?.time_us ?? 0;
  const first = (kind, after) => ofOld.find((event) => event.kind === kind && event.time_us > after);
  const failed = first("fail", lastBack) ?? first("node-failed", lastBack);
  const suspected = failed && first("suspect", Math.max(lastBack, failed.time_us - SUSPICION_US));
  const wrote = ofHeir.find((event) => event.kind === "first-write" && event.time_us > start && event.time_us < end);
  return { suspected, failed, stood, won, wrote };
}

async function investigate(story, status, ownEvents, get) {
  const { news } = story;
  const involved = (node) => !node.failed && (node.shard === news.shard || node.id === news.node);
  for (const node of status.nodes.filter(involved)) {
    const events = await get(`events?node=${node.id}&since_us=${news.time_us - LOOK_BACK_US}`).catch(() => null);
    if (events) story.logs.set(node.id, events);
  }
  const events = [...ownEvents, ...[...story.logs.values()].flat()].sort((a, b) => a.time_us - b.time_us);
  story.steps = stepsOf(news, events);
  story.tries += 1;
}

function duration(micros) {
  if (micros >= 10e6) return `${Math.round(micros / 1e6)} s`;
  return `${(micros / 1000).toFixed(micros < 10e3 ? 1 : 0)} ms`;
}

// Each node stamps its own steps, so clocks that disagree can put a step before the one that caused it.
function phasesOf({ suspected, failed, stood, won, wrote }) {
  const between = (from, to) => (from && to ? Math.max(to.time_us - from.time_us, 0) : 0);
  return { reports: between(suspected, failed), votes: between(failed ?? stood, won), serving: between(won, wrote) };
}

function draw({ news, steps }, nodes, scale) {
  const { reports, votes, serving } = phasesOf(steps);
  const bars = Object.entries({ reports, votes, serving: Math.min(serving, scale - reports - votes) });
  const track = bars.filter(([, micros]) => micros > 0).map(([name, micros]) => {
    const bar = span(`bar ${name}`);
    bar.style.width = `${(100 * micros) / scale}%`;
    return bar;
  });
  const known = Object.values(steps).filter(Boolean);
  const outcome = [
    steps.won === news ? "its steps are not known" : `${news.planned ? "handed over" : "elected"} in ${duration(reports + votes)}`,
    steps.won.voters ? `${steps.won.voters.length} of ${steps.won.seats} votes` : [],
    steps.wrote ? `first write at ${duration(reports + votes + serving)}` : "no write seen",
  ];
  const heir = nodes.get(news.node)?.address ?? news.node.slice(0, 8);
  const summary = [span("when", clock(known[0].time_us)), span("what", `shard ${news.shard} to ${heir}`), span("track", track), span("", outcome.flat().join(", "))];
  const rows = known.map((step) => [duration(step.time_us - known[0].time_us), step.kind, step.text]);
  return folded(`failover-${news.epoch}`, summary, table(["After", "Step", ""], rows));
}

export async function drawFailovers(status, ownEvents, get) {
  const latest = (planned, count) => ownEvents.filter((event) => event.kind === "new-primary" && event.planned === planned).slice(-count);
  const shown = [...latest(false, MOST_SHOWN), ...latest(true, MOST_PLANNED_SHOWN)];
  for (const epoch of stories.keys()) if (!shown.some((news) => news.epoch === epoch)) stories.delete(epoch);
  for (const news of shown) {
    if (!stories.has(news.epoch)) stories.set(news.epoch, { news, logs: new Map(), tries: 0 });
  }
  const newest = [...stories.values()].sort((a, b) => b.news.time_us - a.news.time_us);
  const unfinished = newest.filter((story) => !story.steps?.wrote && story.tries < MOST_TRIES);
  await Promise.all(unfinished.map((story) => investigate(story, status, ownEvents, get)));

  const nodes = new Map(status.nodes.map((node) => [node.id, node]));
  // The wait for a first write depends on clients, so it may stretch the scale only so far.
  const phases = newest.map((story) => phasesOf(story.steps));
  const longestElection = Math.max(1, ...phases.map((p) => p.reports + p.votes));
  const scale = Math.min(4 * longestElection, Math.max(1, ...phases.map((p) => p.reports + p.votes + p.serving)));
  for (const [id, planned] of [["failovers", false], ["hand-overs", true]]) {
    const drawn = newest.filter((story) => story.news.planned === planned).map((story) => draw(story, nodes, scale));
    fill(id, drawn.length > 0 ? drawn : note("None in this node's recent events."));
  }
}
