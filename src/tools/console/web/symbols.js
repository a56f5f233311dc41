// How things look on a canvas. Statuses differ in form as well as in colour.
import {colour} from "./dom.js";

/** @typedef {{x: number, y: number}} Pixel */

const METRES_PER_DEGREE = 111320;
// In pixels a metre. Any smaller, and a vehicle's dot would hide its status.
const LEAST_SCALE_FOR_DOTS = 1.5;
// The city file has no widths, so every road is drawn with this one.
export const ROAD_WIDTH_M = 22;

/** Metres east and north of `origin`, for places within sight of it. @returns {[number, number]} */
export function offsetOf(place, origin) {
  const east = (((place.lon - origin.lon + 540) % 360) - 180) * Math.cos((origin.lat * Math.PI) / 180);
  return [east * METRES_PER_DEGREE, (place.lat - origin.lat) * METRES_PER_DEGREE];
}

/** @param {object} feature Of the city's GeoJSON, whose other lines are walls, tunnels and the like. */
export const isRoad = ({properties}) => properties?.harborline_region !== undefined;

export const STATUS_TONES = {
  verified: "good",
  unverified: "caution",
  refuted: "bad"
};

// Verified is solid, unverified hollow, and refuted struck out.
/** @param {CanvasRenderingContext2D} context @param {Pixel} at */
export function drawObject(context, at, object, pixelsPerMetre) {
  // The least that anything is drawn at. It shrinks with the map, or a busy junction would be one blot.
  const speck = Math.min(5, 2 + pixelsPerMetre);
  const length = Math.max(object.length * pixelsPerMetre, speck);
  const width = Math.max(object.width * pixelsPerMetre, object.class === "pedestrian" ? speck : 0.6 * speck);
  context.save();
  context.translate(at.x, at.y);
  context.strokeStyle = context.fillStyle = colour(STATUS_TONES[object.status]);
  context.lineWidth = 1.25;
  context.beginPath();
  if (object.status === "refuted") {
    const arm = Math.max(0.9 * speck, width / 2);
    for (const side of [-arm, arm]) {
      context.moveTo(-arm, side);
      context.lineTo(arm, -side);
    }
  }
  context.rotate((object.heading * Math.PI) / 180);
  if (object.class === "pedestrian") {
    context.moveTo(width / 2, 0);
    context.arc(0, 0, width / 2, 0, 2 * Math.PI);
  } else {
    context.roundRect(-width / 2, -length / 2, width, length, [width / 2.5, width / 2.5, 0, 0]);
  }
  if (object.status === "verified") context.fill();
  else context.stroke();
  context.restore();
}

/** @param {CanvasRenderingContext2D} context @param {Pixel} at @param {number} radius */
export function drawDisc(context, at, radius, {fill, stroke, dash = []}) {
  context.beginPath();
  context.arc(at.x, at.y, radius, 0, 2 * Math.PI);
  if (fill) {
    context.fillStyle = colour(fill);
    context.fill();
  }
  if (stroke) {
    Object.assign(context, {strokeStyle: colour(stroke), lineWidth: radius > 5 ? 2 : 1});
    context.setLineDash(dash);
    context.stroke();
    context.setLineDash([]);
  }
}

/** @param {CanvasRenderingContext2D} context @param {Pixel} at @param {string} text @param {string} tone */
export function drawLabel(context, at, text, tone) {
  Object.assign(context,
    {font: `600 11px ${getComputedStyle(document.body).fontFamily}`, textAlign: "center", lineJoin: "round"});
  Object.assign(context, {lineWidth: 4, strokeStyle: colour("ground"), fillStyle: colour(tone)});
  context.strokeText(text, at.x, at.y);
  context.fillText(text, at.x, at.y);
}

/** @param {{trust: number | null}} vehicle */
export const isDownWeighted = (vehicle) => vehicle.trust !== null && vehicle.trust < 0.5;

export const ringRadius = (pixelsPerMetre) => Math.max(8, 4 * pixelsPerMetre);

/** A reporting vehicle, over its own object. @param {CanvasRenderingContext2D} context @param {Pixel} at */
export function drawVehicle(context, at, vehicle, pixelsPerMetre) {
  if (isDownWeighted(vehicle)) {
    drawDisc(context, at, ringRadius(pixelsPerMetre), {stroke: "suspect"});
    drawDisc(context, at, 3, {fill: "suspect"});
  } else if (pixelsPerMetre >= LEAST_SCALE_FOR_DOTS) {
    drawDisc(context, at, Math.min(2.5, 1.25 * pixelsPerMetre),
      vehicle.trust === null ? {fill: "ground", stroke: "muted"} : {fill: "text", stroke: "ground"});
  }
}
