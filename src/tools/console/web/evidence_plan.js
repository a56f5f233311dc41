// One moment of a flag's evidence from above: who stood where, and who saw what.
import {colour, freshContext, html} from "./dom.js";
import {ROAD_WIDTH_M, drawDisc, drawLabel, offsetOf} from "./symbols.js";

const BORDER_PX = 26;
const LEAST_SPAN_M = 30;
const SURROUNDINGS_M = 600;

const outlineOf = ({geometry}) =>
  (geometry.type === "Polygon" ? geometry.coordinates[0] : geometry.coordinates);

export class EvidencePlan {
  element = html("canvas",
    {class: "plan", role: "img", "aria-label": "The vehicle, its witnesses and the disputed object"});
  #flag;
  #ground;
  #low;
  #high;

  /** @param {object} flag With its evidence. @param {object} city GeoJSON */
  constructor(flag, city) {
    this.#flag = flag;
    const places = flag.evidence.flatMap((sample) => [sample.standpoint, sample.claimed, sample.reference,
                                           ...sample.witnesses.map((witness) => witness.standpoint)]);
    const offsets = places.filter(Boolean).map((place) => offsetOf(place, flag));
    this.#low = [0, 1].map((axis) => Math.min(...offsets.map((offset) => offset[axis])));
    this.#high = [0, 1].map((axis) => Math.max(...offsets.map((offset) => offset[axis])));
    this.#ground = city.features
                     .map((feature) => ({
                       isRoad: feature.geometry.type !== "Polygon",
                       points: outlineOf(feature).map(([lon, lat]) => offsetOf({lat, lon}, flag))
                     }))
                     .filter(({isRoad, points}) =>
                               isRoad || points.some((point) => Math.hypot(...point) < SURROUNDINGS_M));
  }

  /** @param {object} sample */
  draw(sample) {
    const context = freshContext(this.element);
    const size = [this.element.clientWidth, this.element.clientHeight];
    const scale = Math.min(...size.map((pixels, axis) => (pixels - 2 * BORDER_PX) /
        Math.max(LEAST_SPAN_M, this.#high[axis] - this.#low[axis])));
    const fromMiddle = (offset, axis) => (offset[axis] - (this.#low[axis] + this.#high[axis]) / 2) * scale;
    const pixel = (offset) =>
      ({x: size[0] / 2 + fromMiddle(offset, 0), y: size[1] / 2 - fromMiddle(offset, 1)});
    const at = (place) => pixel(offsetOf(place, this.#flag));
    this.#drawGround(context, pixel, scale);

    const target = at(sample.reference ?? sample.claimed ?? this.#flag);
    const onlookers = [
      ...sample.witnesses.map((witness) => ({...witness, tone: "witness", target})),
      {
        vehicle: this.#flag.vehicle,
        standpoint: sample.standpoint,
        saw: sample.claimed !== null,
        tone: "suspect",
        target: sample.claimed ? at(sample.claimed) : target
      },
    ];
    for (const onlooker of onlookers) drawSightLine(context, at(onlooker.standpoint), onlooker);
    const radius = (sighting) => Math.max(6, (sighting.length * scale) / 2);
    if (sample.reference) drawDisc(context, at(sample.reference), radius(sample.reference), {fill: "good"});
    if (sample.claimed)
      drawDisc(context, at(sample.claimed), radius(sample.claimed) + 2, {stroke: "suspect", dash: [4, 3]});
    for (const {standpoint, vehicle, tone} of onlookers) {
      const place = at(standpoint);
      drawDisc(context, place, 4.5, {fill: tone, stroke: "ground"});
      drawLabel(context, {x: place.x, y: place.y + (place.y > target.y ? 17 : -9)}, vehicle, tone);
    }
  }

  #drawGround(context, pixel, scale) {
    Object.assign(context, {
      fillStyle: colour("building"),
      strokeStyle: colour("asphalt"),
      lineWidth: ROAD_WIDTH_M * scale,
      lineCap: "round"
    });
    for (const {isRoad, points} of this.#ground) {
      context.beginPath();
      for (const {x, y} of points.map(pixel)) context.lineTo(x, y);
      if (isRoad) context.stroke();
      else context.fill();
    }
    context.lineCap = "butt";
  }
}

// Solid from one that reported the object, and dotted from one that reported nothing there.
function drawSightLine(context, from, {saw, tone, target}) {
  context.save();
  Object.assign(context, {strokeStyle: colour(tone), lineWidth: 1.25, globalAlpha: 0.8});
  context.setLineDash(saw ? [] : [2, 4]);
  context.beginPath();
  context.moveTo(from.x, from.y);
  context.lineTo(target.x, target.y);
  context.stroke();
  context.restore();
}
