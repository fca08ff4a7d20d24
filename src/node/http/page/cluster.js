// Draws the cluster as it is now, from the answer to STATUS.
import { counted, element, fill, folded, grouped, note, span, table } from "./dom.js";

const VERDICTS = {
  ok: "Every shard has all its copies",
  degraded: "Degraded: every slot takes writes, but some shards are short of copies",
  down: "Some slots take no writes",
  unformed: "This node is in no cluster yet",
};
// Worst first.
const PROBLEMS = {
  isolated: "this node is cut off",
  roll: "too few voters",
  down: "shards down",
  "read-only": "shards read-only",
  electing: "shards electing",
  memory: "nodes out of memory",
  clients: "nodes refusing connections",
  disk: "disks failing",
  failed: "nodes failed",
  short: "shards short of copies",
  placement: "risky placements",
};
const UNFOLDED_PROBLEMS = 3;

const rackName = (rack) => rack || "(no rack)";

function drawFigures(status) {
  const live = status.nodes.filter((node) => !node.failed).length;
  const whole = status.shards.filter((shard) => shard.state === "ok").length;
  const figures = {
    "Slots served": `${status.slots_served} of 16384`,
    "Shards with all copies": `${whole} of ${status.shards.length}`,
    "Live nodes": `${live} of ${status.nodes.length}`,
    "Live voters": `${status.roll.live} of ${status.roll.seats.length}, ${status.roll.majority} needed`,
    Releases: [...grouped(status.nodes, (node) => node.release)].map(([release, nodes]) => `${nodes.length} on ${release}`).join(", "),
    "Protocol level": `${status.protocol_level}`,
  };
  if (status.reshard) {
    figures.Resharding = `to ${counted(status.reshard.shards, "shard")}, ${counted(status.reshard.slots_left, "slot")} left`;
  }
  const pair = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  fill("figures", Object.entries(figures).map(pair));
}

function drawProblems(status, nodes) {
  const rank = ([kind]) => (kind in PROBLEMS ? Object.keys(PROBLEMS).indexOf(kind) : Object.keys(PROBLEMS).length);
  const kinds = [...grouped(status.problems, (problem) => problem.kind)].sort((a, b) => rank(a) - rank(b));
  const parts = kinds.map(([kind, problems]) => {
    const lines = element("div", {}, problems.map((problem) => element("p", {}, problem.text)));
    if (problems.length <= UNFOLDED_PROBLEMS) return lines;
    const racks = new Set(problems.filter((p) => nodes.has(p.node)).map((p) => rackName(nodes.get(p.node).rack)));
    const where = racks.size > 0 ? `, in ${[...racks].join(", ")}` : `. The first: ${problems[0].text}`;
    return folded(`problems-${kind}`, `${problems.length} ${PROBLEMS[kind] ?? kind}${where}`, lines);
  });
  fill("problems", parts.length > 0 ? parts : note("None."));
}

function notesOn(node) {
  const flags = { FAIL: node.failed, voter: node.seat, draining: node.draining, leaving: node.leaving, "disk failing": node.disk_failing };
  return [node.failed ? [] : node.phase, Object.keys(flags).filter((name) => flags[name])].flat().join(", ");
}

function cell(text, kind, title, value, chosen) {
  return element("button", { className: `cell ${kind}${chosen ? " chosen" : ""}`, title, value }, text);
}

function drawRacks(status, isChosen) {
  const racks = [...grouped(status.nodes, (node) => node.rack)];
  racks.sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  const draw = (node) => {
    const kind = node.failed ? "failed" : node.disk_failing ? "disk" : node.role;
    const title = `${node.address} on ${node.host}: ${node.role}, ${notesOn(node)}`;
    return cell(node.failed ? "×" : (node.shard ?? "·"), kind, title, node.shard ?? node.id, isChosen(node));
  };
  const rows = racks.map(([rack, nodes]) => {
    nodes.sort((a, b) => (a.shard ?? 1e9) - (b.shard ?? 1e9));
    const live = nodes.filter((node) => !node.failed).length;
    const name = element("div", {}, element("b", {}, rackName(rack)), " ", span("faint", `${live}/${nodes.length}`));
    return element("div", { className: "rack" }, name, element("div", { className: "cells" }, nodes.map(draw)));
  });
  fill("racks", rows);
}

function drawDetails(status, shard, nodes) {
  if (nodes.length === 0) return fill("details", note("Choose a shard or a node to see its copies."));
  const facts = [];
  if (shard) {
    const slots = shard.slots.map(([first, last]) => `${first}-${last}`).join(", ") || "none";
    facts.push(`Shard ${shard.shard}: ${shard.state}, epoch ${shard.epoch}, slots ${slots}`);
    if (shard.move) facts.push(`It is moving slots to shard ${shard.move.to}`);
    facts.push(...status.problems.filter((problem) => problem.shard === shard.shard).map((problem) => problem.text));
  }
  const rows = nodes.map((node) => [node.address, node.id.slice(0, 8), rackName(node.rack), node.host, node.role, node.release, notesOn(node)]);
  fill("details", facts.map((fact) => element("p", {}, fact)), table(["Address", "Id", "Rack", "Host", "Role", "Release", "State"], rows));
}

// The state speaks only of copies, so a problem can make the verdict worse.
function judge({ state, problems }) {
  const critical = problems.some((problem) => problem.severity === "critical");
  if (critical && state !== "down") return ["down", "Some clients are being refused, or a failover would fail"];
  if (problems.length > 0 && state === "ok") return ["degraded", `${VERDICTS.ok}, but see the problems below`];
  return [state, VERDICTS[state] ?? state];
}

// `choice` is a shard's number, or the id of a node that is in no shard, as a string.
export function drawCluster(status, choice) {
  const nodes = new Map(status.nodes.map((node) => [node.id, node]));
  const isChosen = (item) => String(item.shard ?? item.id) === choice;
  const [state, verdict] = judge(status);
  document.title = `Quorate: ${state}`;
  document.getElementById("verdict").className = state;
  fill("verdict", verdict);
  fill("source", `As ${nodes.get(status.self)?.address ?? "this node"} sees it. Times are UTC.`);
  drawFigures(status);
  drawProblems(status, nodes);
  drawRacks(status, isChosen);
  const title = (shard) => `shard ${shard.shard}: ${shard.state}, ${shard.in_sync.length} in sync`;
  fill("shards", status.shards.map((shard) => cell(shard.shard, shard.state, title(shard), shard.shard, isChosen(shard))));
  drawDetails(status, status.shards.find(isChosen), status.nodes.filter(isChosen));
}
