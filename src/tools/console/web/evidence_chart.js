// Trust, the pair's score and the cumulative sum, over the seconds before a flag.
import {html, svg} from "./dom.js";

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [400, 112, 24, 374, 6, 94];

const SERIES = [
  {
    field: "sum",
    label: "Cumulative sum",
    tone: "caution",
    meaning: "Each look that disagrees with the witnesses adds evidence (right axis), and more if honest " +
      "sensors of this make rarely err so in such a view. The sum only screens, and never flags."
  },
  {
    field: "pair_score",
    label: "Pair score",
    tone: "witness",
    meaning: "The mean of the pair's Beta. It falls as the disagreement grows strong and long, or keeps " +
      "coming back. At a half (the dashed line) the pair is flagged."
  },
  {
    field: "trust",
    label: "Trust",
    tone: "suspect",
    meaning: "The vehicle's weight in scenes. Under a half it is down-weighted, and is no witness."
  },
];

/**
 * @param {object[]} samples Oldest first. @returns {{element: HTMLElement, point: (sample: object) => void}}
 */
export function evidenceChart(samples) {
  const span = Math.max(samples[0].before_flag, 0.1);
  const topSum = Math.ceil(Math.max(1, ...samples.map((sample) => sample.sum)));
  const x = (sample) => RIGHT - ((RIGHT - LEFT) * sample.before_flag) / span;
  const y = (share) => BOTTOM - (BOTTOM - TOP) * share;
  const text = (left, top, anchor, label) => svg("text", {x: left, y: top, "text-anchor": anchor}, label);
  const grid = [0, 0.5, 1].flatMap(
    (share) => [svg("line",
                  {x1: LEFT, x2: RIGHT, y1: y(share), y2: y(share), class: share === 0.5 ? "threshold" : ""}),
      text(LEFT - 6, y(share) + 3, "end", share),
      text(RIGHT + 6, y(share) + 3, "start", share * topSum),
  ]);
  const lines = SERIES.map(({field, tone}) => svg("polyline", {
    class: tone,
    points:
      samples.map((sample) => `${x(sample)},${y(sample[field] / (field === "sum" ? topSum : 1))}`).join(" ")
  }));
  const cursor = svg("line", {class: "cursor", y1: TOP, y2: BOTTOM});
  const readings = html("div", {class: "readings"});
  const chart = svg("svg", {
    class: "chart",
    viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
    role: "img",
    "aria-label": "Trust, pair score and cumulative sum over time"
  },
    ...grid, ...lines, cursor, text(LEFT, HEIGHT - 4, "start", `${span.toFixed(1)} s before`),
    text(RIGHT, HEIGHT - 4, "end", "flagged"));
  const point = (sample) => {
    for (const end of ["x1", "x2"]) cursor.setAttribute(end, x(sample));
    readings.replaceChildren(...SERIES.map(
      ({field, label, tone}) => html("span", {class: tone}, `${label} ${sample[field].toFixed(2)}`)));
  };
  const meanings = SERIES.map(({label, tone, meaning}) => html("p", {class: "muted key"},
                                html("span", {class: tone}, `${label}. `), meaning));
  return {element: html("div", {}, readings, chart, ...meanings), point};
}
