// The panel's views of regions and nodes.
import {amount, backButton, count, facts, html, link, percent, pill, prose, update} from "./dom.js";
import {flagRow} from "./flag_words.js";
import {MEASURES, bandOf} from "./measures.js";
import {addressOf} from "./routes.js";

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

function tableOf(headings) {
  const body = html("tbody");
  const head = html("thead", {}, html("tr", {}, ...headings.map((heading) => html("th", {}, heading))));
  const fill = (rows) =>
    update(body, ...rows.map((cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)))));
  return {element: html("table", {}, head, body), fill};
}

const regionRow = (region) => [link(region.region, addressOf("region", {name: region.region})),
  healthPill(region), region.leader ?? "–", count(region.reports),
  html("span", {class: bandOf("Latency", region).tone}, amount(region.slowest_answer_ms, "ms"))];

/** The worst come first, by the measure that colours the map. */
export function regionsView() {
  const table = tableOf(["Region", "Health", "Leader", "Reports/s", "Slowest"]);
  const refresh = ({overview, measure}) => {
    const severity = (region) => MEASURES[measure].indexOf(bandOf(measure, region));
    table.fill(overview.regions.toSorted((a, b) => severity(b) - severity(a)).map(regionRow));
  };
  return {element: html("div", {class: "body"}, table.element), refresh};
}

function nodeRow(node) {
  const state = pill(...NODE_STATES[node.state]);
  if (node.state === "silent") return [node.node, state, "–", "–", "–", "–"];
  return [
    node.node, state, node.software, node.serving, percent(node.null_trust).replace("unknown", "–"),
    amount(node.clock_offset_ms, "ms")
  ];
}

const adviceCard = ({node, advice}) => html("div", {class: "receipt"}, html("b", {class: "bad"}, node),
  facts([["What", advice.what], ["Next", advice.next], ["To do", prose(advice.action)]]));

function zoneRow({zone, nodes, answering, loss_would_stop: regions}) {
  const stops = regions.map((region) => link(region, addressOf("region", {name: region})));
  return [
    zone, nodes.join(", "), `${answering} of ${nodes.length}`,
    stops.length > 0 ? html("span", {class: "bar wrapping"}, ...stops) : "nothing"
  ];
}

/** The worst come first. */
export function nodesView() {
  const advice = html("div", {class: "pad"});
  const table = tableOf(["Node", "State", "Software", "Serves", "Null trust", "Clock"]);
  const zones = tableOf(["Zone", "Nodes", "Answering", "Its loss would stop"]);
  const models = tableOf(["Make", "Sensor model", "Version", "Enrolled", "Trial"]);
  const rank = (node) => Object.keys(NODE_STATES).indexOf(node.state);
  const refresh = ({overview}) => {
    const nodes = overview.nodes.toSorted((a, b) => rank(a) - rank(b));
    update(advice, ...nodes.filter((node) => node.advice).map(adviceCard));
    table.fill(nodes.map(nodeRow));
    zones.element.hidden = overview.zones.length === 0;
    zones.fill(overview.zones.map(zoneRow));
    models.fill(overview.makes.map(({make, model, version, vehicles, on_trial: onTrial}) => [make, model,
                                     version, count(vehicles), onTrial ? "yes" : "no"]));
  };
  return {
    element: html("div", {class: "body"}, advice, zones.element, table.element, models.element),
    refresh
  };
}

function replicaPill({node, ready}, nodes) {
  if (ready) return pill(node, "good");
  const answers = nodes.some((each) => each.node === node && each.state !== "silent");
  return answers ? pill(`${node} not ready`, "caution") : pill(`${node} missing`, "bad");
}

const regionFacts = (region, nodes) => facts([
  ["Leader", region.leader ?? "none"],
  [
    "Replicas",
    html("span", {class: "bar wrapping"}, ...region.replicas.map((each) => replicaPill(each, nodes)))
  ],
  ["Vehicles judged", count(region.dossiers)],
  ["Reports", amount(region.reports, "a second")],
  ["Refused", amount(region.refused, "a second")],
  ["Slowest answer", amount(region.slowest_answer_ms, "ms")],
  ["Pairs in view", count(region.pairs)],
  ["Sums above zero", count(region.sums)],
  ["Second-tier pairs", count(region.second_tier)],
]);

/** @param {string} name @param {import("./city_map.js").CityMap} map */
export function regionView(name, map) {
  const details = html("div", {class: "pad"});
  const flags = html("div");
  let isOnMap = false;
  const refresh = ({overview, ledger}) => {
    const index = overview.regions.findIndex(({region}) => region === name);
    if (index < 0) return update(details, html("p", {class: "empty"}, `There is no region ${name}.`));
    if (!isOnMap) map.showRegion(index);
    isOnMap = true;
    const region = overview.regions[index];
    update(details,
      html("div", {class: "bar"}, backButton(addressOf("regions")),
        html("h2", {class: "grow"}, `Region ${name}`), healthPill(region)),
      ...region.alarms.map((alarm) => html("p", {class: "receipt bad"}, prose(alarm))),
      ...region.troubles.map((trouble) => html("p", {class: "receipt caution"}, trouble)),
      regionFacts(region, overview.nodes));
    update(flags, ...ledger.flags.filter((flag) => flag.region === name && flag.open !== false).map(flagRow));
  };
  return {
    element: html("div", {class: "body"}, details, flags),
    refresh,
    keys: {Escape: () => location.assign(addressOf("regions"))}
  };
}
