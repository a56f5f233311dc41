import {capitalised, freshContext, html} from "./dom.js";
import {GROUNDS, paintGround} from "./ground_layer.js";
import {MEASURES} from "./measures.js";
import {STATUS_TONES, drawObject, drawVehicle} from "./symbols.js";

const MIDDLE = {
  x: 13,
  y: 10
};

function sample(label, draw) {
  const canvas = html("canvas");
  draw(freshContext(canvas, MIDDLE.x * 2, MIDDLE.y * 2));
  return html("li", {}, canvas, label);
}

const group = (title, items) => html("div", {}, html("h3", {}, title), html("ul", {}, ...items));

/** @param {string} measure @param {boolean} showsScenes @returns {HTMLElement[]} */
export function legend(measure, showsScenes) {
  const roads = group(
    measure, MEASURES[measure].map((band) => html("li", {}, html("i", {class: band.tone}), band.label)));
  if (!showsScenes) return [roads];
  const objects =
    Object.keys(STATUS_TONES)
      .map((status) => sample(capitalised(status),
             (context) => drawObject(context, MIDDLE, {status, length: 4.5, width: 2, heading: 90}, 4)));
  const vehicles = [["Trusted", 1], ["No weight yet", null], ["Down-weighted", 0]].map(
    ([label, trust]) => sample(label, (context) => drawVehicle(context, MIDDLE, {trust}, 2)));
  const flag = html("li", {}, html("span", {class: "pin"}), "Flag raised here");
  const patch = new Path2D("M3 3h20v14H3z");
  const grounds =
    GROUNDS.map((ground) => sample(ground.label, (context) => paintGround(context, patch, ground)));
  return [
    roads, group("Objects", [...objects, flag]), group("Reporting vehicles", vehicles),
    group("Empty ground", grounds)
  ];
}
