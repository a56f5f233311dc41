// The panel's views of regions and nodes. A view is an element, and a function that refreshes it from the
// state.
import {button, count, facts, html, pill, update} from "./dom.js";
import {MEASURES, bandOf} from "./measures.js";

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

/** The worst come first. */
export function regionsView(go) {
  const severity = (region) => MEASURES.Health.indexOf(bandOf("Health", region));
  return tableView(["Region", "Health", "Leader", "Reports/s", "Slowest"],
    ({overview}) => [...overview.regions.entries()]
                      .sort(([, a], [, b]) => severity(b) - severity(a))
                      .map(
                        ([index, region]) => [button(region.region, () => go.region(index), {class: "link"}),
                          healthPill(region),
                          region.leader ?? "–",
                          count(region.reports),
                          html("span", {class: bandOf("Latency", region).tone},
                            `${count(region.slowest_answer_ms)} ms`),
  ]));
}

export function nodesView() {
  const standing = (node) => (!node.up ? html("span", {title: node.silence}, pill("No answer", "bad"))
      : node.drained                   ? pill("Drained", "muted")
                                       : pill("Up", "good"));
  return tableView(["Node", "State", "Serves", "Replicas", "Clock off"],
    ({overview}) => [...overview.nodes]
                      .sort((a, b) => a.up - b.up)
                      .map((node) => [node.node, standing(node),
                             ...(node.up ? [node.serving, node.replicas, `${count(node.clock_offset_ms)} ms`]
                                         : ["–", "–", "–"])]));
}

/** @param {number} index */
export function regionView(go, index) {
  const element = html("div", {class: "pad"});
  const refresh = ({overview}) => {
    const region = overview.regions[index];
    update(element,
      html("div", {class: "bar"}, button("‹", () => go.tab("Regions"), {"aria-label": "Back"}),
        html("h2", {class: "grow"}, `Region ${region.region}`), healthPill(region)),
      ...region.troubles.map((trouble) => html("p", {class: "receipt caution"}, trouble)), facts([
        ["Leader", region.leader ?? "none"],
        [
          "Replicas", html("span", {class: "bar"}, ...region.replicas.map(({node,
            ready}) => pill(ready ? node : `${node} missing`, ready ? "good" : "bad")))
        ],
        ["Vehicles held", count(region.dossiers)],
        ["Reports", `${count(region.reports)} a second`],
        ["Refused", `${count(region.refused)} a second`],
        ["Slowest answer", `${region.slowest_answer_ms.toFixed(1)} ms`],
        ["Pairs in view", count(region.pairs)],
        ["Sums above zero", count(region.sums)],
        ["Second-tier pairs", count(region.second_tier)],
      ]));
  };
  return {element, refresh};
}
