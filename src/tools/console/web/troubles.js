// What needs an operator, in words. A failover's row comes below the lasting ones, so as not to move their
// links.
import {count, html, link} from "./dom.js";
import {addressOf} from "./routes.js";

const MOST_NAMED = 6;
// Matches the example alert for a wrong clock.
const WRONG_CLOCK_MS = 100;

function trouble(tone, title, links) {
  if (links.length === 0) return [];
  const more = links.length - MOST_NAMED;
  return [html("p", {class: tone}, html("b", {}, title), ...links.slice(0, MOST_NAMED),
    more > 0 && html("span", {class: "muted"}, `and ${count(more)} more`))];
}

/** @returns {HTMLElement[]} */
export function troubles({regions, nodes, zones, makes}) {
  const regionsThat = (holds) =>
    regions.filter(holds).map(({region}) => link(region, addressOf("region", {name: region})));
  const nodesThat = (holds) => nodes.filter(holds).map(({node}) => link(node, addressOf("nodes")));
  return [
    ...trouble("bad", "Lost records noticed in", regionsThat(({alarms}) => alarms.length > 0)),
    ...trouble("bad", "No answer from", nodesThat(({state}) => state === "silent")),
    ...trouble("bad", "Disk failed on", nodesThat(({state}) => state === "out")),
    ...trouble("bad", "Far too many flags for the make",
      makes.filter(({alarm}) => alarm).map(({make}) => link(make, addressOf("nodes")))),
    ...trouble("bad", "No trusted scenes in", regionsThat(({health}) => health === "down")),
    ...trouble("caution", "Replica missing in", regionsThat(({health}) => health === "exposed")),
    ...trouble("caution", "Regions would stop without zone",
      zones.filter((zone) => zone.loss_would_stop.length > 0)
        .map(({zone}) => link(zone, addressOf("nodes")))),
    ...trouble(
      "caution", "Wrong clock on", nodesThat((node) => Math.abs(node.clock_offset_ms) > WRONG_CLOCK_MS)),
  ];
}
