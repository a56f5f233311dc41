// The header's city-wide figures.
import {count, html, percent, svg} from "./dom.js";
import {bandOf} from "./measures.js";

const HISTORY = 60;
const histories = {
  reports: [],
  slowest: []
};

function sparkline(history, value) {
  history.push(value);
  if (history.length > HISTORY) history.shift();
  const top = Math.max(1, ...history);
  const points = history.map(
    (each, index) => `${(index * 64) / Math.max(1, history.length - 1)},${18 - (17 * each) / top}`);
  return svg("svg", {viewBox: "0 0 64 18", "aria-hidden": true}, svg("polyline", {points: points.join(" ")}));
}

const figure = (name, value, tone, ...rest) =>
  html("div", {}, html("dt", {}, name), html("dd", {}, html("span", {class: tone}, value), ...rest));

const share = (name, part, whole) =>
  figure(name, count(part), part === whole ? "good" : "bad", html("small", {}, `of ${count(whole)}`));

// A figure to which some regions did not contribute is only a lower bound.
const atLeast = (value, isWhole) => (isWhole ? count(value) : value > 0 ? `≥ ${count(value)}` : "unknown");

/** Call it once for each new overview. @returns {HTMLElement[]} */
export function figures({regions, nodes, open_flags: open, held_flags: held, null_trust: nullTrust}, ledger) {
  const isWhole = regions.every(({reports}) => reports !== null);
  const total = (field) => regions.reduce((sum, region) => sum + region[field], 0);
  const load = (name, value, tone, unit, ...rest) =>
    figure(name, atLeast(value, isWhole), tone, (isWhole || value > 0) && html("small", {}, unit), ...rest);
  const nullShare = !isWhole ? "unknown" : nullTrust === null ? "–" : percent(nullTrust);
  const served = regions.filter(({health}) => health !== "down").length;
  const hasAllFlags = served === regions.length && ledger.silent_regions.length === 0;
  const slowest =
    regions.reduce((worst, region) => (region.slowest_answer_ms > worst.slowest_answer_ms ? region : worst));
  return [
    share("Regions served", served, regions.length),
    share("Nodes up", nodes.filter(({state}) => !["silent", "out"].includes(state)).length, nodes.length),
    load("Vehicles", total("dossiers"), "", ""),
    load("Reports", total("reports"), "", "/s", sparkline(histories.reports, total("reports"))),
    load("Slowest answer", slowest.slowest_answer_ms ?? 0, isWhole ? bandOf("Latency", slowest).tone : "",
      "ms", sparkline(histories.slowest, slowest.slowest_answer_ms ?? 0)),
    load("Refused", total("refused"), total("refused") > 0 ? "caution" : "", "/s"),
    figure("Null trust", nullShare, nullTrust > 0.01 ? "caution" : ""),
    figure("Held flags", atLeast(held, hasAllFlags), held > 0 ? "suspect" : "",
      (hasAllFlags || open > 0) && html("small", {}, `of ${atLeast(open, hasAllFlags)} open`)),
  ];
}
