// The panel's views of regions and nodes. A view is an element, and a function that refreshes it from the
// state.
import {button, count, facts, html, pill, update} from "./dom.js";
import {flagRow} from "./flag_views.js";
import {MEASURES, bandOf} from "./measures.js";

const NODE_STATES = {
  silent: ["No answer", "bad"],
  out: ["Disk failed", "bad"],
  recovering: ["Recovering", "caution"],
  draining: ["Draining", "caution"],
  up: ["Up", "good"],
  drained: ["Drained", "muted"],
};

function healthPill(region) {
  const band = bandOf("Health", region);
  return pill(band.label, band.tone);
}

function tableView(headings, rowsOf) {
  const body = html("tbody");
  const head = html("thead", {}, html("tr", {}, ...headings.map((heading) => html("th", {}, heading))));
  const refresh = (state) => update(
    body, ...rowsOf(state).map((cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)))));
  return {element: html("table", {}, head, body), refresh};
}

function regionRow(go, index, region) {
  const name = button(region.region, () => go.region(index), {class: "link"});
  const slowest =
    html("span", {class: bandOf("Latency", region).tone}, `${count(region.slowest_answer_ms)} ms`);
  return [name, healthPill(region), region.leader ?? "–", count(region.reports), slowest];
}

/** The worst come first, by the measure that colours the map. */
export function regionsView(go) {
  return tableView(["Region", "Health", "Leader", "Reports/s", "Slowest"], ({overview, measure}) => {
    const severity = ([, region]) => MEASURES[measure].indexOf(bandOf(measure, region));
    const worstFirst = [...overview.regions.entries()].sort((a, b) => severity(b) - severity(a));
    return worstFirst.map(([index, region]) => regionRow(go, index, region));
  });
}

function nodeRow(node) {
  const state = html("span", {title: node.silence}, pill(...NODE_STATES[node.state]));
  if (node.state === "silent") return [node.node, state, "–", "–", "–"];
  return [node.node, state, node.serving, node.replicas, `${count(node.clock_offset_ms)} ms`];
}

/** The worst come first. */
export function nodesView() {
  const rank = (node) => Object.keys(NODE_STATES).indexOf(node.state);
  return tableView(["Node", "State", "Serves", "Replicas", "Clock off"],
    ({overview}) => [...overview.nodes].sort((a, b) => rank(a) - rank(b)).map(nodeRow));
}

const replicaPill = ({node, ready}) => (ready ? pill(node, "good") : pill(`${node} missing`, "bad"));

const regionFacts = (region) => facts([
  ["Leader", region.leader ?? "none"],
  ["Replicas", html("span", {class: "bar wrapping"}, ...region.replicas.map(replicaPill))],
  ["Vehicles held", count(region.dossiers)],
  ["Reports", `${count(region.reports)} a second`],
  ["Refused", `${count(region.refused)} a second`],
  ["Slowest answer", `${region.slowest_answer_ms.toFixed(1)} ms`],
  ["Pairs in view", count(region.pairs)],
  ["Sums above zero", count(region.sums)],
  ["Second-tier pairs", count(region.second_tier)],
]);

/** @param {number} index */
export function regionView(go, index) {
  const details = html("div", {class: "pad"});
  const flags = html("div");
  const refresh = ({overview, ledger}) => {
    const region = overview.regions[index];
    update(details,
      html("div", {class: "bar"}, button("‹", () => go.tab("Regions"), {"aria-label": "Back"}),
        html("h2", {class: "grow"}, `Region ${region.region}`), healthPill(region)),
      ...region.troubles.map((trouble) => html("p", {class: "receipt caution"}, trouble)),
      regionFacts(region));
    const raisedHere = ledger.flags.filter((flag) => flag.region === region.region && !flag.cleared);
    update(flags, ...raisedHere.map((flag) => flagRow(go, flag)));
  };
  return {element: html("div", {}, details, flags), refresh};
}
