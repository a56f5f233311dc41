// How a flag is named and drawn wherever it is listed.
import {capitalised, html, pill, when} from "./dom.js";
import {addressOf} from "./routes.js";

// In the order in which they need an operator.
export const STATES = {
  held: {label: "Held", tone: "suspect", meaning: "It stays until an operator clears it."},
  open: {label: "Open", tone: "caution", meaning: "Ten minutes of witnessed agreement will work it off."},
  confirmed: {label: "Confirmed", tone: "bad", meaning: "It stays until an operator clears it."},
  worked_off:
    {label: "Worked off", tone: "muted", meaning: "The vehicle has since agreed with its witnesses."},
  cleared: {label: "Cleared", tone: "muted", meaning: ""},
  closed:
    {label: "Closed", tone: "muted", meaning: "It was cleared or worked off, in a record that is lost."},
  unknown: {label: "Unknown", tone: "muted", meaning: "A region that does not answer may have decided it."},
};

/** One whose state is unknown is listed, and may be decided, by its last known state. */
export const mayBeOpen = (flag) => flag.open !== false;

export const NO_PROOF = "A flag says that the vehicle disagreed with its witnesses. " +
  "A faulty sensor or a blocked view can cause that, as can a lie.";

/** It is a question until an operator has confirmed it. @returns {string} */
export function titleOf(flag) {
  if (flag.kind === null) return "Flag with no record";
  const object = flag.class === "unknown" ? "object" : flag.class;
  return `${capitalised(flag.kind)} ${object}${flag.state === "confirmed" ? "" : "?"}`;
}

export const statePill = (flag) => pill(STATES[flag.state].label, STATES[flag.state].tone);

/** @returns {HTMLElement} */
export const flagLink = (flag) => html("a", {class: "flag grow", href: addressOf("flag", {id: flag.id})},
  html("span", {class: "bar"}, html("b", {class: "grow"}, titleOf(flag)),
    html("span", {class: "muted"}, when(flag.t)), statePill(flag)),
  html("span", {class: "muted"}, [
    flag.id, flag.make !== "default" && flag.make, flag.t && (flag.segment ?? "off the map"), flag.region,
    !flag.spread && "not yet spread"
  ].filter(Boolean).join(" · ")));

export const flagRow = (flag) => html("div", {class: `row ${flag.state}`}, flagLink(flag));
