// The ground that witnesses see and find empty. What is left unpainted, nobody is known to see.
import {colour} from "./dom.js";
import {offsetOf} from "./symbols.js";

export const GROUNDS = [
  {label: "Clear", digits: /[23]+/g, tone: "good", opacity: 0.2},
  {label: "One witness", digits: /1+/g, tone: "caution", opacity: 0.1},
];

/** @param {CanvasRenderingContext2D} context @param {Path2D} path */
export function paintGround(context, path, {tone, opacity}) {
  context.save();
  context.globalAlpha = opacity;
  context.fillStyle = colour(tone);
  context.fill(path);
  context.restore();
}

export class GroundLayer {
  #corner;
  #paths;

  // Neighbouring scenes overlap, and one path paints their common ground once.
  /** @param {object[]} scenes */
  constructor(scenes) {
    const grids = scenes.filter((scene) => scene.ground).map((scene) => scene.ground);
    this.#corner = grids[0];
    this.#paths = GROUNDS.map(({digits}) => {
      const path = new Path2D();
      for (const grid of grids) {
        const [east, north] = offsetOf(grid, this.#corner);
        const cell = grid.cell_m;
        grid.rows.forEach((row, up) => {
          for (const run of row.matchAll(digits))
            path.rect(east + run.index * cell, north + up * cell, run[0].length * cell, cell);
        });
      }
      return path;
    });
  }

  /** @param {CanvasRenderingContext2D} context @param {(place: object) => {x: number, y: number}} project */
  draw(context, project, pixelsPerMetre) {
    if (this.#corner === undefined) return;
    const at = project({...this.#corner, v_east: 0, v_north: 0, waited: 0});
    context.save();
    context.transform(pixelsPerMetre, 0, 0, -pixelsPerMetre, at.x, at.y);
    GROUNDS.forEach((ground, index) => paintGround(context, this.#paths[index], ground));
    context.restore();
  }
}
