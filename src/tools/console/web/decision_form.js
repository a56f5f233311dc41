// The form that confirms, holds or clears flags. It is made once, so that no refresh wipes a reason.
import {request} from "./api.js";
import {button, capitalised, count, counted, html, problem} from "./dom.js";

const LONGEST_REASON_BYTES = 2000;
const DECISIONS = {
  confirmed: ["Confirm", "The lie was real. The flag stays until it is cleared."],
  held: ["Hold", "Good driving will not work the flag off."],
  cleared: ["Clear", "The vehicle gets its weight back."],
};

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
  #onDone;

  /** @param {(decided: string[]) => Promise<void>} onDone Gets the ids whose decision is on the record. */
  constructor(onDone) {
    this.#onDone = onDone;
    this.#show();
  }

  /**
   * @param {Record<string, string[]>} offer The ids that each decision would take. @param {string} operator
   */
  offer(offer, operator) {
    this.#offer = offer;
    this.#operator = operator;
    this.#show();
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
    this.#fields.hidden = Object.values(this.#offer).every((ids) => ids.length === 0) && !this.#reason.value;
  }

  async #decide(kind) {
    this.#busy = true;
    this.#show();
    try {
      const body = {decision: kind, flags: this.#offer[kind], reason: this.#reason.value};
      const {outcomes} = await (await request("decide", {}, body)).json();
      const decided = outcomes.filter(({failure}) => !failure).map(({flag}) => flag);
      const failures = outcomes.filter(({failure}) => failure);
      this.#outcome.replaceChildren(
        ...(decided.length > 0 ? [html("p", {class: "good", role: "status"},
                                   `${capitalised(kind)} ${counted(decided.length, "flag")}.`)]
                               : []),
        ...failures.map(({flag, failure}) => problem(`Not ${kind}: ${flag}: ${failure}`)));
      if (failures.length === 0) this.#reason.value = "";
      await this.#onDone(decided).catch(() => {});  // The page itself says when it is not live.
    } catch (error) {
      this.#outcome.replaceChildren(problem(error.message));
    }
    this.#busy = false;
    this.#show();
  }
}

// A confirmed lie is cleared only from its own page, never among many.
export const isUndecided = ({state}) => state === "held" || state === "open";

/** The ids that each decision would take. @param {object[]} flags @returns {Record<string, string[]>} */
export function offerFor(flags) {
  const idsOf = (some) => some.map(({id}) => id);
  const undecided = idsOf(flags.filter(isUndecided));
  return {confirmed: undecided, held: idsOf(flags.filter(({state}) => state === "open")), cleared: undecided};
}
