// The live scenes, on one canvas over the map. Between answers, objects move on at their own velocity.
import {freshContext, html} from "./dom.js";
import {GroundLayer} from "./ground_layer.js";
import {drawLabel, drawObject, drawVehicle, isDownWeighted, offsetOf, ringRadius} from "./symbols.js";

// Past this, an object stands still, since a guess would look like knowledge.
const LONGEST_GUESS_S = 0.4;
// A vehicle moves with the object that is this near its claimed position.
const OWN_OBJECT_M = 3;
const CLICK_RADIUS_PX = 14;
// A label that would come this near another is left out.
const LABEL_PX = {
  x: 70,
  y: 14
};

export class SceneLayer {
  #map;
  #canvas = html("canvas", {class: "scene-canvas"});
  #objects = [];
  #vehicles = [];
  #ground = new GroundLayer([]);
  #received = 0;
  #longestGuess = 0;
  #project = () => ({x: NaN, y: NaN});

  /** @param {L.Map} map */
  constructor(map) {
    this.#map = map;
    map.getContainer().append(this.#canvas);
    map.on("zoomanim", () => (this.#canvas.hidden = true));
    map.on("zoomend", () => (this.#canvas.hidden = false));
    const frame = () => {
      this.#draw();
      requestAnimationFrame(frame);
    };
    frame();
  }

  /** @param {{age: number, scene: object}[]} answers @param {boolean} isLive */
  show(answers, isLive = true) {
    this.#longestGuess = isLive ? LONGEST_GUESS_S : 0;
    this.#received = performance.now();
    this.#ground = new GroundLayer(answers.map(({scene}) => scene));
    this.#objects =
      answers.flatMap(({age, scene}) => scene.objects.map((object) => ({...object, waited: age})));
    this.#vehicles = answers.flatMap(({age, scene}) => scene.vehicles.map((vehicle) => {
      const own = scene.objects.find(
        (object) => object.class !== "pedestrian" && Math.hypot(...offsetOf(object, vehicle)) < OWN_OBJECT_M);
      return {v_east: 0, v_north: 0, ...vehicle, ...own, waited: age};
    }));
    if (answers.length === 0) freshContext(this.#canvas);
  }

  /** What is in view, by status. */
  tally() {
    const view = L.bounds([0, 0], this.#map.getSize());
    const totals = {verified: 0, unverified: 0, refuted: 0};
    for (const object of this.#objects)
      totals[object.status] += view.contains(L.point(this.#project(object))) ? 1 : 0;
    return totals;
  }

  /** @param {L.Point} pixel @returns {string | undefined} */
  vehicleAt(pixel) {
    const distance = (vehicle) => pixel.distanceTo(this.#project(vehicle));
    return this.#vehicles.filter((vehicle) => distance(vehicle) < CLICK_RADIUS_PX)
      .sort((a, b) => distance(a) - distance(b))[0]
      ?.vehicle;
  }

  #draw() {
    if (this.#objects.length + this.#vehicles.length === 0 || this.#canvas.hidden) return;
    const size = this.#map.getSize();
    const centre = this.#map.getCenter();
    const origin = {lat: centre.lat, lon: centre.lng};
    const north = {lat: origin.lat + 0.01, lon: origin.lon};
    const scale = (this.#map.project(centre).y - this.#map.project(north).y) / offsetOf(north, origin)[1];
    const since = (performance.now() - this.#received) / 1000;
    this.#project = (item) => {
      const [east, up] = offsetOf(item, origin);
      const ahead = Math.min(since + item.waited, this.#longestGuess);
      return {
        x: size.x / 2 + (east + item.v_east * ahead) * scale,
        y: size.y / 2 - (up + item.v_north * ahead) * scale
      };
    };
    const margin = 20 * scale;
    const eachInView = (items, draw) => items.forEach((item) => {
      const at = this.#project(item);
      if (at.x > -margin && at.y > -margin && at.x < size.x + margin && at.y < size.y + margin)
        draw(at, item);
    });

    const context = freshContext(this.#canvas, size.x, size.y);
    this.#ground.draw(context, this.#project, scale);
    const ring = ringRadius(scale);
    eachInView(this.#objects, (at, object) => drawObject(context, at, object, scale));
    eachInView(this.#vehicles, (at, vehicle) => drawVehicle(context, at, vehicle, scale));
    const labelled = [];
    eachInView(this.#vehicles.filter(isDownWeighted), (at, vehicle) => {
      if (labelled.some(
            (other) => Math.abs(other.x - at.x) < LABEL_PX.x && Math.abs(other.y - at.y) < LABEL_PX.y))
        return;
      labelled.push(at);
      drawLabel(context, {x: at.x, y: at.y - ring - 6}, `${vehicle.vehicle} · ${vehicle.trust.toFixed(2)}`,
        "suspect");
    });
  }
}
