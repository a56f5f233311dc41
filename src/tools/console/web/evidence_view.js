// The panel's view of one flag: its evidence, what has become of it, and the form that decides it.
import {get} from "./api.js";
import {DecisionForm, offerFor} from "./decision_form.js";
import {backButton, button, capitalised, count, html, link, problem, update, when} from "./dom.js";
import {showClip} from "./evidence_clip.js";
import {NO_PROOF, STATES, mayBeOpen, statePill, titleOf} from "./flag_words.js";
import {addressOf, go} from "./routes.js";

const RETRY_MS = 2000;

/** @type {Map<string, DecisionForm>} By flag, so that a half-typed reason survives a look at another. */
const forms = new Map();

const receipt = ({event, by, t, reason}) => html("div", {class: "receipt"},
  html("h3", {}, `${STATES[event].label}${by ? ` by ${by}` : ""} at ${when(t)}`),
  reason && html("p", {}, by ? reason : `${capitalised(reason)}.`));

const standing = (flag) =>
  html("p", {class: "muted"}, flag.open && flag.held_because ? `Held because ${flag.held_because}. ` : "",
    STATES[flag.state].meaning, flag.state === "confirmed" ? "" : ` ${NO_PROOF}`,
    flag.spread ? "" : " It has yet to spread to every zone.");

function heading(flag) {
  const matching = (text) => link(text, addressOf("flags", {search: text, show: "All"}));
  const parts = [
    link(flag.vehicle, addressOf("vehicle", {name: flag.vehicle})), `flag ${flag.serial}`, when(flag.t),
    flag.make !== "default" && matching(flag.make), flag.region && matching(flag.segment ?? flag.region)
  ];
  return html("div", {},
    html("div", {class: "bar"}, html("h2", {class: "grow"}, titleOf(flag)), statePill(flag)),
    html("span", {class: "muted"}, ...parts.filter(Boolean).flatMap((part) => [" · ", part]).slice(1)));
}

/** Clearing takes all of a vehicle's flags, so it is offered on the latest. */
function offerOn(flag, flags) {
  const open = flags.filter((other) => other.vehicle === flag.vehicle && mayBeOpen(other))
                 .sort((a, b) => b.serial - a.serial);
  const later = mayBeOpen(flag) && open[0]?.serial > flag.serial ? open[0] : null;
  const earlier = mayBeOpen(flag) && !later ? open.filter(({id}) => id !== flag.id) : [];
  const idsOf = (some) => some.map(({id}) => id);
  const cleared = mayBeOpen(flag) && !later ? [flag, ...earlier] : [];
  const remark = later
    ? ["To clear it, review the later flag ", link(later.id, addressOf("flag", {id: later.id})), "."]
    : earlier.length > 0 ? [`Clearing it also clears ${idsOf(earlier).join(", ")}.`]
                         : [];
  const confirmed = idsOf(earlier.filter(({last_known: state}) => state === "confirmed"));
  return {offer: {...offerFor([flag]), cleared}, remark, confirmed};
}

/** A box that must be ticked before a clearing takes confirmed flags with it. @param {() => void} onchange */
function consentBox(onchange) {
  const box = html("input", {type: "checkbox", name: "consent", onchange});
  const words = html("span");
  const element = html("label", {class: "bad", hidden: ""}, box, words);
  const isGivenFor = (confirmed) => {
    const text = ` Also clear what was confirmed as a real lie: ${confirmed.join(", ")}`;
    if (words.textContent !== text) [words.textContent, box.checked] = [text, false];
    element.hidden = confirmed.length === 0;
    return element.hidden || box.checked;
  };
  return {element, isGivenFor};
}

/** @param {string} id @param {{queue: object, map: object, reload: Function}} app */
export function evidenceView(id, {queue, map, reload}) {
  if (!forms.has(id)) forms.set(id, new DecisionForm(() => reload));
  const form = forms.get(id);
  const listAddress = addressOf("flags", queue.query);
  const step = (by) => queue.beside(id, by) && go("flag", {id: queue.beside(id, by)});
  const previous = button("Previous", () => step(-1), {title: "k"});
  const next = button("Next", () => step(1), {title: "j"});
  const place = html("span", {class: "grow muted"});
  const head = html("div", {class: "stack"});
  const clip = html("div", {class: "stack"}, html("p", {class: "muted"}, "Fetching the evidence…"));
  const byRule = html("div", {class: "stack"});
  const remarks = html("div");
  const consent = consentBox(() => refresh(lastState));
  let lastState = null;
  let fetched = null;
  let fetchAt = 0;
  let fetchedUnder = null;
  let isOnMap = false;
  queue.current = id;

  // A new cluster file may name its witnesses.
  const circumstances = ({overview}) =>
    `${overview.cluster_version} ${queue.flags.has(id) || overview.flags_revision}`;

  const fetchEvidence = async (state) => {
    fetchAt = Infinity;
    fetchedUnder = circumstances(state);
    const before = JSON.stringify(fetched?.evidence);
    try {
      fetched = await get("evidence", {flag: id});
    } catch (error) {
      fetchAt = performance.now() + RETRY_MS;
      if (!fetched || queue.flags.has(id))
        return update(clip, problem(`${capitalised(error.message)}. Trying again`));
      // Its region no longer keeps it.
      return clip.isConnected && location.replace(listAddress);
    }
    if (!clip.isConnected) return;
    refresh(state);
    if (JSON.stringify(fetched.evidence) !== before || clip.querySelector("[role=alert]"))
      showClip(clip, fetched, map.city);
  };

  const refresh = (state) => {
    lastState = state;
    if (queue.renamed.has(id)) {
      forms.set(queue.renamed.get(id), form);
      return location.replace(addressOf("flag", {id: queue.renamed.get(id)}));
    }
    if (performance.now() >= fetchAt || fetchedUnder !== circumstances(state)) fetchEvidence(state);
    const {ids} = queue;
    place.textContent = ids.includes(id) ? `${count(ids.indexOf(id) + 1)} of ${count(ids.length)}` : "";
    previous.disabled = !queue.beside(id, -1);
    next.disabled = !queue.beside(id, 1);
    const flag = queue.flags.get(id) ?? fetched;
    if (!flag) return;
    if (!isOnMap && flag.lat !== null) map.showFlag(flag);
    isOnMap = true;
    update(head, heading(flag), standing(flag), ...flag.history.filter(({by}) => by).map(receipt));
    update(byRule, ...flag.history.filter(({by}) => !by).map(receipt));
    const {offer, remark, confirmed} = offerOn(flag, [...queue.flags.values()]);
    update(remarks, ...(remark.length > 0 ? [html("p", {class: "muted"}, ...remark)] : []));
    if (!consent.isGivenFor(confirmed)) offer.cleared = [];
    form.dropOvertaken(queue.flags);
    form.offer(offer, state.overview);
  };

  return {
    element: html("div", {class: "view"},
      html("div", {class: "bar steps"}, backButton(listAddress), place, previous, next),
      html("div", {class: "body"}, html("div", {class: "pad"}, head, clip, byRule)),
      html("div", {class: "foot"}, remarks, consent.element, form.element)),
    refresh,
    leave: () => form.dismissOutcome(),
    keys: {j: () => step(1), k: () => step(-1), Escape: () => location.assign(listAddress)},
  };
}
