// A flag's evidence, moment by moment: the two accounts, the plan and the curves.
import {button, capitalised, html, link} from "./dom.js";
import {evidenceChart} from "./evidence_chart.js";
import {EvidencePlan} from "./evidence_plan.js";
import {addressOf} from "./routes.js";
import {offsetOf} from "./symbols.js";

const PLAYBACK_STEP_MS = 100;

const motionOf = ({speed, course}) =>
  (speed === null ? "" : `, ${speed.toFixed(1)} m/s${course === null ? "" : ` to ${course.toFixed(0)}°`}`);

function account(title, tone, sighting, remark) {
  const what = sighting ? `${capitalised(sighting.class)}, ${sighting.length.toFixed(1)} × ${
                            sighting.width.toFixed(1)} m${motionOf(sighting)}`
                        : "Nothing there";
  return html(
    "div", {}, html("h3", {}, title), html("b", {class: tone}, what), html("span", {class: "muted"}, remark));
}

const velocityOf =
  ({speed, course}) => [Math.sin, Math.cos].map((ratio) => speed * ratio(((course ?? 0) * Math.PI) / 180));

// The figures that lie further apart than two honest sensors' usually do. It explains, and judges nothing.
function differences(claimed, reference) {
  const apartM = Math.hypot(...offsetOf(claimed, reference));
  const sizes = ["length", "width", "height"].filter(
    (side) => Math.abs(claimed[side] - reference[side]) > Math.max(0.5, 0.25 * reference[side]));
  const [own, theirs] = [claimed, reference].map(velocityOf);
  const speedGap = claimed.speed === null || reference.speed === null
    ? 0
    : Math.hypot(own[0] - theirs[0], own[1] - theirs[1]);
  const turn = Math.abs((claimed.heading ?? NaN) - (reference.heading ?? NaN)) % 180;
  return [
    apartM > 1.5 && `place, by ${apartM.toFixed(1)} m`,
    speedGap > 2 && `velocity, by ${speedGap.toFixed(1)} m/s`,
    ...sizes.map((side) => `${side}, ${claimed[side].toFixed(1)} m for ${reference[side].toFixed(1)}`),
    Math.min(turn, 180 - turn) > 20 && `heading, by ${Math.min(turn, 180 - turn).toFixed(0)}°`,
    claimed.class !== reference.class && "class",
  ].filter(Boolean);
}

function verdictOf({claimed, reference}) {
  const found = claimed && reference ? differences(claimed, reference) : [];
  return found.length > 0 ? `Its claim differs in ${found.join("; ")}.` : "";
}

// The plan gives them these numbers, since names would overprint.
const witnessList = ({witnesses}) =>
  witnesses.map(({vehicle, saw}) => html("li", {}, link(vehicle, addressOf("vehicle", {name: vehicle})),
                  saw ? " reports an object" : " reports nothing"));

function accountsOf(flag, {claimed, reference, witnesses, standpoint}) {
  const metres = (a, b) => Math.hypot(...offsetOf(a, b)).toFixed(1);
  const remark = claimed && reference ? `${metres(claimed, reference)} m from theirs`
                                      : `from ${metres(standpoint, claimed ?? reference ?? flag)} m away`;
  return [
    account("It claimed", "suspect", claimed, remark),
    account("Its witnesses saw", "good", reference,
      `${witnesses.filter((witness) => witness.saw).length} of ${witnesses.length} report an object`),
  ];
}

/**
 * @param {HTMLElement} parent On the page. @param {object} flag With its evidence. @param {object} city
 *   GeoJSON
 */
export function showClip(parent, flag, city) {
  const samples = flag.evidence;
  if (samples.length === 0)
    return parent.replaceChildren(html("p", {class: "muted"}, "No evidence is kept for this flag."));
  const plan = new EvidencePlan(flag, city);
  const chart = evidenceChart(samples);
  const accounts = html("div", {class: "accounts"});
  const verdict = html("p", {class: "suspect"});
  const witnesses = html("ol", {class: "witnesses muted"});
  const moment = html("span", {class: "muted"});
  const slider = html("input", {
    type: "range",
    class: "grow",
    min: 0,
    max: samples.length - 1,
    value: samples.length - 1,
    "aria-label": "Moment",
    oninput: () => show()
  });
  const show = () => {
    const sample = samples[slider.valueAsNumber];
    plan.draw(sample);
    chart.point(sample);
    accounts.replaceChildren(...accountsOf(flag, sample));
    verdict.textContent = verdictOf(sample);
    witnesses.replaceChildren(...witnessList(sample));
    moment.textContent = `${sample.before_flag.toFixed(1)} s before`;
  };
  const play = button("Replay", async () => {
    play.disabled = true;
    for (let index = 0; index < samples.length && play.isConnected; ++index) {
      slider.value = index;
      show();
      await new Promise((resolve) => setTimeout(resolve, PLAYBACK_STEP_MS));
    }
    play.disabled = false;
  });
  parent.replaceChildren(accounts, ...(flag.kind === "altered" ? [verdict] : []), plan.element,
    html("div", {class: "bar"}, play, slider, moment), witnesses, chart.element);
  show();
}
