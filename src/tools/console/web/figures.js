// The header's city-wide figures.
import {count, html, svg} from "./dom.js";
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
  html("div", {}, html("dt", {}, name), html("dd", {}, html("span", {class: tone}, count(value)), ...rest));

const share = (name, part, whole) =>
  figure(name, part, part === whole ? "good" : "bad", html("small", {}, `of ${count(whole)}`));

/** Call it once for each new overview. @returns {HTMLElement[]} */
export function figures({regions, nodes, open_flags: openFlags}) {
  const total = (field) => regions.reduce((sum, region) => sum + region[field], 0);
  const slowest =
    regions.reduce((worst, region) => (region.slowest_answer_ms > worst.slowest_answer_ms ? region : worst));
  return [
    share("Regions served", regions.filter(({health}) => health !== "down").length, regions.length),
    share("Nodes up", nodes.filter(({state}) => state !== "silent").length, nodes.length),
    figure("Vehicles", total("dossiers"), ""),
    figure("Reports", total("reports"), "", html("small", {}, "/s"),
      sparkline(histories.reports, total("reports"))),
    figure("Slowest answer", slowest.slowest_answer_ms, bandOf("Latency", slowest).tone,
      html("small", {}, "ms"), sparkline(histories.slowest, slowest.slowest_answer_ms)),
    figure("Refused", total("refused"), total("refused") > 0 ? "caution" : "", html("small", {}, "/s")),
    figure("Open flags", openFlags, openFlags > 0 ? "suspect" : ""),
  ];
}
