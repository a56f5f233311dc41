// The form that confirms, holds or clears flags. It is made once, so that no refresh wipes a reason.
import {request} from "./api.js";
import {button, capitalised, count, counted, html, problem} from "./dom.js";

const LONGEST_REASON_BYTES = 2000;
const DECISIONS = {
  confirmed: ["Confirm", "The lie was real. The flag stays until it is cleared."],
  held: ["Hold", "Good driving will not work the flag off."],
  cleared: ["Clear", "The vehicle gets its weight back."],
};

// For an operator who has moved on. It stays above every view until it is dismissed.
function announce(problems) {
  const notice = html("div", {class: "bar"}, html("div", {class: "grow"}, ...problems),
    button("Dismiss", () => notice.remove()));
  document.getElementById("failures").append(notice);
}

// It never denies the state that the flag has come to have.
function noteOn(kind, {flag, failure}) {
  if (failure.startsWith(`it was already ${kind}`)) return problem(`Nothing to do for ${flag}: ${failure}`);
  const isOvertaken = (flags) => flags.get(flag)?.state === kind;
  return Object.assign(problem(`Not ${kind}: ${flag}: ${failure}`), {isOvertaken});
}

export class DecisionForm {
  #reason = html("textarea", {rows: 2, "aria-label": "Reason", oninput: () => this.#show()});
  #length = html("span", {class: "grow muted"});
  #outcome = html("div", {class: "outcome"});
  #buttons = Object.entries(DECISIONS).map(
    ([kind, [label, title]]) => button(label, () => this.#decide(kind), {title, name: kind}));
  #fields =
    html("div", {class: "stack"}, this.#reason, html("div", {class: "bar"}, this.#length, ...this.#buttons));
  element = html("form", {onsubmit: (event) => event.preventDefault()}, this.#outcome, this.#fields);
  #offer = {};
  #operator = "";
  #busy = false;
  #onPress;

  /**
   * @param {() => (failed: string[]) => Promise<void>} onPress What it returns is called with the answer.
   */
  constructor(onPress) {
    this.#onPress = onPress;
    this.#show();
  }

  /**
   * @param {Record<string, object[]>} offer The flags that each decision would take. @param {object}
   *   overview
   */
  offer(offer, {operator, may_decide: mayDecide}) {
    this.#offer = mayDecide ? offer : {};
    this.#operator = operator;
    this.#show();
  }

  /** A lost order may have been recorded after all, or another's since. @param {Map<string, object>} flags */
  dropOvertaken(flags) {
    for (const note of [...this.#outcome.children]) {
      if (note.isOvertaken?.(flags)) note.remove();
    }
  }

  dismissOutcome() {
    this.#outcome.replaceChildren();
  }

  #show() {
    const bytes = new TextEncoder().encode(this.#reason.value).length;
    const isTooLong = bytes > LONGEST_REASON_BYTES;
    this.#reason.placeholder = `Reason (required), recorded as ${this.#operator}`;
    this.#length.classList.toggle("bad", isTooLong);
    this.#length.classList.toggle("muted", !isTooLong);
    this.#length.textContent = isTooLong ? `Too long: ${count(bytes)} of ${count(LONGEST_REASON_BYTES)} bytes`
      : this.#busy ? "Recording…"
                   : "";
    for (const each of this.#buttons) {
      const total = this.#offer[each.name]?.length ?? 0;
      const label = DECISIONS[each.name][0] + (total > 1 ? ` ${count(total)}` : "");
      if (each.textContent !== label) each.textContent = label;
      each.disabled = total === 0 || isTooLong || this.#busy || !this.#reason.value.trim();
    }
    this.#fields.hidden =
      Object.values(this.#offer).every((flags) => flags.length === 0) && !this.#reason.value;
  }

  async #decide(kind) {
    this.#busy = true;
    this.#show();
    const onDone = this.#onPress();
    const outcomes = await send(kind, this.#offer[kind], this.#reason.value);
    const failures = outcomes.filter(({failure}) => failure);
    const decided = outcomes.length - failures.length;
    const problems = failures.map((outcome) => noteOn(kind, outcome));
    const success =
      html("p", {class: "good", role: "status"}, `${capitalised(kind)} ${counted(decided, "flag")}.`);
    if (this.element.isConnected)
      this.#outcome.replaceChildren(...(decided > 0 ? [success] : []), ...problems);
    else if (problems.length > 0) announce(problems);
    if (failures.length === 0) this.#reason.value = "";
    // The page itself says when it is not live.
    await onDone(failures.map(({flag}) => flag)).catch(() => {});
    this.#busy = false;
    this.#show();
  }
}

/** The cluster refuses to clear a flag that has been held or confirmed since the page showed it. */
async function send(decision, flags, reason) {
  const seen = Object.fromEntries(flags.map(({id, last_known: state}) => [id, state]));
  try {
    const response = await request("decide", {}, {decision, flags: Object.keys(seen), seen, reason});
    return (await response.json()).outcomes;
  } catch (error) {
    return flags.map(({id}) => ({flag: id, failure: `${error.message}, so look whether it was recorded`}));
  }
}

// A confirmed lie is cleared only from its own page, never among many.
export const isUndecided = ({last_known: state}) => state === "held" || state === "open";

/** The flags that each decision would take. @param {object[]} flags @returns {Record<string, object[]>} */
export function offerFor(flags) {
  const undecided = flags.filter(isUndecided);
  return {
    confirmed: undecided,
    held: flags.filter(({last_known: state}) => state === "open"),
    cleared: undecided
  };
}
