// The panel's view of one flag: its clip of evidence, and the form that clears it.
import {get, request} from "./api.js";
import {button, capitalised, html, update, when} from "./dom.js";
import {evidenceChart} from "./evidence_chart.js";
import {EvidencePlan} from "./evidence_plan.js";
import {problem, statePill, titleOf} from "./flag_views.js";
import {offsetOf} from "./symbols.js";

const PLAYBACK_STEP_MS = 100;

function account(title, tone, sighting, remark) {
  const what = sighting
    ? `${capitalised(sighting.class)}, ${sighting.length.toFixed(1)} × ${sighting.width.toFixed(1)} m`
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

function showClip(parent, flag, city) {
  const samples = flag.evidence;
  if (samples.length === 0)
    return parent.replaceChildren(html("p", {class: "muted"}, "No clip is kept for this flag."));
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
  parent.replaceWith(
    accounts, plan.element, html("div", {class: "bar"}, play, slider, moment), chart.element);
  show();
}

const receipt = ({by, t, reason}) =>
  html("div", {class: "receipt"}, html("h3", {}, `Cleared by ${by} at ${when(t)}`), html("p", {}, reason));

// Clearing takes all of a vehicle's flags, so it is offered on the latest, and says how many go with it.
function clearingForm(go, flag, openCount, operator) {
  const outcome = html("div");
  const submit = html("button", {class: "primary", disabled: ""},
    openCount > 1 ? `Clear all ${openCount} flags` : "Clear flag");
  const reason = html("textarea", {
    rows: 2,
    maxlength: 500,
    placeholder: "Reason for clearing (required)",
    "aria-label": "Reason for clearing",
    oninput: () => (submit.disabled = !reason.value.trim())
  });
  const onsubmit = (event) => {
    event.preventDefault();
    submit.disabled = true;
    request("clear", {flag: flag.id}, reason.value).then(go.reload).catch((error) => {
      outcome.replaceChildren(problem(error));
      submit.disabled = false;
    });
  };
  return html("form", {onsubmit}, reason,
    html("div", {class: "bar"},
      html("span", {class: "grow muted"}, `Restores its weight. Recorded as ${operator}.`), submit),
    outcome);
}

/** @param {object} opened The flag, as the list has it. @param {object} city GeoJSON */
export function evidenceView(go, opened, city) {
  const head = html("div", {class: "bar"});
  const clip = html("div", {}, html("p", {class: "muted"}, "Fetching the evidence…"));
  const action = html("div");
  get("evidence", {
    flag: opened.id
  }).then((flag) => showClip(clip, flag, city), (error) => clip.replaceChildren(problem(error)));

  const refresh = ({ledger, overview}) => {
    const flag = ledger.flags.find(({id}) => id === opened.id) ?? opened;
    const serial = ({id}) => Number(id.slice(id.lastIndexOf("-") + 1));
    const open = ledger.flags.filter((other) => other.vehicle === flag.vehicle && !other.cleared)
                   .sort((a, b) => serial(b) - serial(a));
    update(head, button("‹", () => go.tab("Flags"), {"aria-label": "Back"}),
      html("div", {class: "grow"}, html("h2", {}, titleOf(flag)),
        html("span", {class: "muted"}, button(flag.vehicle, () => go.vehicle(flag.vehicle), {class: "link"}),
          ` · flag ${serial(flag)} · ${when(flag.t)} · ${flag.segment ?? flag.region}`)),
      statePill(flag));
    if (flag.cleared) update(action, receipt(flag.cleared));
    else if (open.length > 0 && open[0].id !== flag.id)
      update(action, button(`To clear it, review the later flag ${open[0].id}`, () => go.flag(open[0])));
    else if (!action.querySelector("form"))
      update(action, clearingForm(go, flag, open.length, overview.operator));
  };
  return {element: html("div", {class: "pad"}, head, clip, action), refresh};
}
