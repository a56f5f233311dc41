// One moment of a flag's evidence from above: who stood where, who saw what, and what might have been in the
// way.
import {colour, freshContext, html} from "./dom.js";
import {ROAD_WIDTH_M, drawDisc, drawLabel, isRoad, offsetOf} from "./symbols.js";

const BORDER_PX = 44;
const LEAST_SPAN_M = 24;
const SURROUNDINGS_M = 600;
const LEAST_BOX_PX = 7;
const LONGEST_SCALE_PX = 90;

const outlineOf = ({geometry}) =>
  (geometry.type === "Polygon" ? geometry.coordinates[0] : geometry.coordinates);

// A canvas's angles run clockwise from east.
const angleOf = (heading) => ((heading - 90) * Math.PI) / 180;

function key(flag) {
  const entry = (tone, text) => html("span", {class: tone}, text);
  const {range, fov} = flag.evidence.at(-1);
  const hasView = range !== null;
  return html("p", {class: "muted key"},
    entry("suspect",
      hasView ? `▲ the vehicle, its claim and its view (${fov}° to ${range} m)`
              : "● the vehicle and its claim"),
    " ", entry("witness", "● witnesses"), " ", entry("good", "■ what they saw"), " ",
    hasView && entry("warning", "■ traffic near its line of sight"), html("br"),
    "A line is dotted from one that reported nothing there. An arrow from a box is its velocity.",
    !hasView && " Its view and the traffic around it were not kept with this flag.");
}

export class EvidencePlan {
  #canvas = html("canvas",
    {class: "plan", role: "img", "aria-label": "The vehicle, its witnesses and the disputed object"});
  element;
  #flag;
  #ground;
  /** Clockwise, in degrees. The plan is turned so that the vehicle looks at the place from the left. */
  #turn;
  #low;
  #high;

  /** @param {object} flag With its evidence. @param {object} city GeoJSON */
  constructor(flag, city) {
    this.element = html("div", {}, this.#canvas, key(flag));
    this.#flag = flag;
    const [east, north] = offsetOf(flag.evidence.at(-1).standpoint, flag);
    this.#turn = 90 - (Math.atan2(-east, -north) * 180) / Math.PI;
    // Witnesses may be far off, and would leave no room to see what stood in the way.
    const places = flag.evidence.flatMap((sample) => [sample.standpoint, sample.claimed, sample.reference]);
    const offsets = places.filter(Boolean).map((place) => this.#offsetOf(place));
    this.#low = [0, 1].map((axis) => Math.min(...offsets.map((offset) => offset[axis])));
    this.#high = [0, 1].map((axis) => Math.max(...offsets.map((offset) => offset[axis])));
    this.#ground = city.features
                     .map((feature) => ({
                       kind: isRoad(feature) ? "road" : feature.geometry.type,
                       points: outlineOf(feature).map(([lon, lat]) => this.#offsetOf({lat, lon}))
                     }))
                     .filter(({kind, points}) => kind === "road" ||
                         points.some((point) => Math.hypot(...point) < SURROUNDINGS_M));
  }

  /** @param {object} sample */
  draw(sample) {
    const context = freshContext(this.#canvas);
    const size = [this.#canvas.clientWidth, this.#canvas.clientHeight];
    if (Math.min(...size) <= 2 * BORDER_PX) return;  // As in a page that is hidden.
    const scale = Math.min(...size.map((pixels, axis) => (pixels - 2 * BORDER_PX) /
        Math.max(LEAST_SPAN_M, this.#high[axis] - this.#low[axis])));
    const fromMiddle = (offset, axis) => (offset[axis] - (this.#low[axis] + this.#high[axis]) / 2) * scale;
    const pixel = (offset) =>
      ({x: size[0] / 2 + fromMiddle(offset, 0), y: size[1] / 2 - fromMiddle(offset, 1)});
    const at = (place) => pixel(this.#offsetOf(place));
    const suspect = at(sample.standpoint);
    const turned = (thing) =>
      ({...thing, heading: thing.heading === null ? null : thing.heading + this.#turn});
    const box = (thing, tone) => drawBox(context, at(thing), turned(thing), scale, tone);
    this.#drawGround(context, pixel, scale);
    if (sample.range !== null) drawFieldOfView(context, suspect, turned(sample), scale);

    const target = at(sample.reference ?? sample.claimed ?? this.#flag);
    for (const occluder of sample.occluders) box(occluder, "warning");
    for (const {standpoint, saw} of sample.witnesses)
      drawSightLine(context, at(standpoint), target, saw, "witness");
    drawSightLine(
      context, suspect, sample.claimed ? at(sample.claimed) : target, sample.claimed !== null, "suspect");
    for (const [thing, tone] of [[sample.reference, "good"], [sample.claimed, "suspect"]]) {
      if (!thing) continue;
      box(thing, tone);
      if (thing.speed > 0)
        drawVelocity(context, at(thing), thing.course + this.#turn, thing.speed * scale, tone);
    }

    const label = ({x, y}, name, tone) =>
      drawLabel(context, {x, y: y + (y > target.y ? 19 : -11)}, name, tone);
    for (const [index, {standpoint}] of sample.witnesses.entries()) {
      drawDisc(context, at(standpoint), 4.5, {fill: "witness", stroke: "ground"});
      label(at(standpoint), String(index + 1), "witness");
    }
    if (sample.range === null) drawDisc(context, suspect, 4.5, {fill: "suspect", stroke: "ground"});
    else drawArrow(context, suspect, turned(sample).heading, "suspect");
    label(suspect, this.#flag.vehicle, "suspect");
    drawScale(context, size[1], scale);
    drawArrow(context, {x: size[0] - 18, y: 18}, this.#turn, "muted");
    drawLabel(context, {x: size[0] - 38, y: 22}, "N", "muted");
  }

  /** Metres to the right of the flag, and up from it. */
  #offsetOf(place) {
    const [east, north] = offsetOf(place, this.#flag);
    const [sin, cos] = [Math.sin, Math.cos].map((ratio) => ratio((this.#turn * Math.PI) / 180));
    return [east * cos + north * sin, north * cos - east * sin];
  }

  #drawGround(context, pixel, scale) {
    context.save();
    Object.assign(context, {fillStyle: colour("building"), lineCap: "round"});
    for (const wanted of ["road", "Polygon", "LineString"]) {
      context.strokeStyle = colour(wanted === "road" ? "asphalt" : "idle");
      context.lineWidth = wanted === "road" ? ROAD_WIDTH_M * scale : 1;
      for (const {points} of this.#ground.filter(({kind}) => kind === wanted)) {
        context.beginPath();
        for (const {x, y} of points.map(pixel)) context.lineTo(x, y);
        if (wanted === "Polygon") context.fill();
        context.stroke();
      }
    }
    context.restore();
  }
}

// Fills the path faintly, and outlines it.
function tint(context, tone, fillAlpha, strokeAlpha) {
  Object.assign(
    context, {fillStyle: colour(tone), strokeStyle: colour(tone), lineWidth: 1.25, globalAlpha: fillAlpha});
  context.fill();
  context.globalAlpha = strokeAlpha;
  context.stroke();
  context.globalAlpha = 1;
}

function drawFieldOfView(context, at, {heading, range, fov}, scale) {
  context.beginPath();
  if (fov < 360) context.moveTo(at.x, at.y);
  context.arc(at.x, at.y, range * scale, angleOf(heading - fov / 2), angleOf(heading + fov / 2));
  context.closePath();
  tint(context, "suspect", 0.06, 0.5);
}

// One with no known heading is a disc.
function drawBox(context, at, {length, width, heading}, scale, tone) {
  const [long, wide] = [length, width].map((metres) => Math.max(LEAST_BOX_PX, metres * scale));
  context.save();
  context.translate(at.x, at.y);
  context.rotate(angleOf(heading ?? 0));
  context.beginPath();
  if (heading === null) context.arc(0, 0, long / 2, 0, 2 * Math.PI);
  else context.rect(-long / 2, -wide / 2, long, wide);
  tint(context, tone, 0.45, 1);
  context.restore();
}

function drawArrow(context, at, heading, tone) {
  context.save();
  context.translate(at.x, at.y);
  context.rotate(angleOf(heading));
  context.beginPath();
  for (const [x, y] of [[10, 0], [-6, 6], [-3, 0], [-6, -6]]) context.lineTo(x, y);
  context.closePath();
  tint(context, tone, 1, 1);
  context.restore();
}

// As far as it would go in a second, if the plan has room.
function drawVelocity(context, from, course, lengthPx, tone) {
  if (lengthPx < LEAST_BOX_PX) return;
  const [dx, dy] =
    [Math.cos, Math.sin].map((ratio) => ratio(angleOf(course)) * Math.min(lengthPx, LONGEST_SCALE_PX));
  const to = {x: from.x + dx, y: from.y + dy};
  drawSightLine(context, from, to, true, tone);
  drawArrow(context, to, course, tone);
}

function drawSightLine(context, from, to, saw, tone) {
  context.setLineDash(saw ? [] : [2, 4]);
  context.beginPath();
  context.moveTo(from.x, from.y);
  context.lineTo(to.x, to.y);
  tint(context, tone, 0, 0.8);
  context.setLineDash([]);
}

function drawScale(context, height, scale) {
  const metres = [200, 100, 50, 20, 10, 5, 2].find((length) => length * scale <= LONGEST_SCALE_PX) ?? 1;
  const [left, right, bottom] = [10, 10 + metres * scale, height - 8];
  context.beginPath();
  for (const [x, y] of [[left, bottom - 4], [left, bottom], [right, bottom], [right, bottom - 4]])
    context.lineTo(x, y);
  tint(context, "text", 0, 1);
  drawLabel(context, {x: (left + right) / 2, y: bottom - 5}, `${metres} m`, "text");
}
