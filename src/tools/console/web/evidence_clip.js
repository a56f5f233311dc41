// A flag's evidence, moment by moment: the two accounts, the plan and the curves.
import {button, capitalised, html} from "./dom.js";
import {evidenceChart} from "./evidence_chart.js";
import {EvidencePlan} from "./evidence_plan.js";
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
  parent.replaceChildren(
    accounts, plan.element, html("div", {class: "bar"}, play, slider, moment), chart.element);
  show();
}
