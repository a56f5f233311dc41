// Chooses a moment of the incident archive for the map to show, or the present.
import {button, html, when} from "./dom.js";

// The slider spans this much either side of the time that was last typed or left.
const REACH_S = 60;

const localText = (seconds) =>
  new Date((seconds - new Date(seconds * 1000).getTimezoneOffset() * 60) * 1000).toISOString().slice(0, 19);

export class TimeSlider {
  /** In Unix seconds, or null for the present. @type {number | null} */
  time = null;
  #kept = null;
  #date = html("input", {type: "datetime-local", step: 1, "aria-label": "Date and time"});
  #slider = html("input", {type: "range", step: 0.1, "aria-label": "Time"});
  #element;

  /** @param {HTMLElement} element */
  constructor(element) {
    this.#element = element;
    element.append(this.#date, this.#slider, button("Live", () => {
      this.time = null;
      this.setKept(this.#kept);
    }));
    this.#slider.addEventListener("input", () => {
      this.time = Number(this.#slider.value);
      this.#date.value = localText(this.time);
    });
    this.#date.addEventListener("change", () => {
      if (!this.#date.value) return;
      this.time = new Date(this.#date.value).getTime() / 1000;
      this.#span(this.time - REACH_S, this.time + REACH_S, this.time);
    });
  }

  /** @param {{from: number, to: number} | null} kept What the archive holds. */
  setKept(kept) {
    this.#kept = kept;
    this.#element.hidden = !kept;
    if (!kept || this.time !== null) return;
    this.#element.title = `The archive runs from ${when(kept.from)} to ${when(kept.to)}`;
    this.#span(Math.max(kept.from, kept.to - 2 * REACH_S), kept.to, kept.to);
    if (document.activeElement !== this.#date) this.#date.value = localText(kept.to);
  }

  #span(min, max, value) {
    Object.assign(this.#slider, {min: min.toFixed(1), max: max.toFixed(1), value});
  }
}
