// Builds the page. Strings only ever become text nodes, so what vehicles and operators wrote stays text.

/** @typedef {Node | string | number | false | null} Child */

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else element.setAttribute(name, value);
  }
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

/** @param {string} tag @param {object} attributes @param {...Child} children @returns {HTMLElement} */
export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {object} attributes @param {...Child} children @returns {SVGElement} */
export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {string} label @param {() => void} onclick @param {object} attributes */
export const button = (label, onclick, attributes = {}) =>
  html("button", {type: "button", onclick, ...attributes}, label);

/** @param {string} label @param {string} href */
export const link = (label, href) => html("a", {class: "link", href}, label);

/** The parts between backquotes are commands. @param {string} text @returns {HTMLElement} */
export const prose = (text) => html(
  "span", {}, ...text.split("`").map((part, index) => (index % 2 === 1 ? html("code", {}, part) : part)));

/** @param {string} address */
export const backButton = (address) =>
  button("‹", () => location.assign(address), {"aria-label": "Back", title: "Esc"});

/** @param {string} text */
export const problem = (text) =>
  html("p", {class: "receipt bad", role: "alert"}, `${capitalised(text)}${text.endsWith(".") ? "" : "."}`);

/** @param {string} label @param {string} tone */
export const pill = (label, tone) => html("span", {class: `pill ${tone}`}, label);

/** @param {[string, Child][]} rows */
export const facts = (rows) => html(
  "dl", {class: "facts"}, ...rows.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]));

/** @param {HTMLElement[]} buttons @param {string} label */
export function press(buttons, label) {
  for (const each of buttons) each.setAttribute("aria-pressed", each.textContent === label);
}

// Buttons of which one is pressed.
/** @param {string[]} labels @param {string} first @param {(label: string) => void} onChoice */
export function choices(labels, first, onChoice) {
  const buttons = labels.map((label) => button(label, () => {
    press(buttons, label);
    onChoice(label);
  }, {"aria-pressed": label === first}));
  return buttons;
}

/** Leaves alone what hasn't changed, so that a refresh takes away neither the focus nor a click under way. */
export function update(parent, ...children) {
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

const colours = new Map();

/** One of the style sheet's colours. @param {string} tone @returns {string} */
export function colour(tone) {
  if (!colours.has(tone))
    colours.set(tone, getComputedStyle(document.documentElement).getPropertyValue(`--${tone}`).trim());
  return colours.get(tone);
}

// Clears a canvas, and returns a context that draws sharply in CSS pixels.
/** @param {HTMLCanvasElement} canvas */
export function freshContext(canvas, width = canvas.clientWidth, height = canvas.clientHeight) {
  const [columns, rows] = [width, height].map((size) => Math.round(size * devicePixelRatio));
  if (canvas.width !== columns || canvas.height !== rows)
    Object.assign(canvas, {width: columns, height: rows});
  const context = canvas.getContext("2d");
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, width, height);
  return context;
}

/** @param {number | null} value */
export const count = (value) => (value === null ? "unknown" : Math.round(value).toLocaleString("en"));

/** @param {number | null} value @param {string} unit */
export const amount = (value, unit) => (value === null ? "unknown" : `${count(value)} ${unit}`);

/** @param {number} total @param {string} noun */
export const counted = (total, noun) => `${count(total)} ${noun}${total === 1 ? "" : "s"}`;

/** @param {number | null} share */
export const percent = (share) => (share === null ? "unknown" : `${(100 * share).toFixed(1)}%`);

/** @param {string} text */
export const capitalised = (text) => text[0].toUpperCase() + text.slice(1);

// Making a format costs many times as much as using one.
const TIME = new Intl.DateTimeFormat("en-GB", {timeStyle: "medium"});
const DATE = new Intl.DateTimeFormat("en-GB", {dateStyle: "medium"});

/** The time of day, with the date unless it is today. @param {number | null} unixSeconds */
export function when(unixSeconds) {
  if (unixSeconds === null) return "";
  const date = new Date(unixSeconds * 1000);
  const time = TIME.format(date);
  return date.toDateString() === new Date().toDateString() ? time : `${DATE.format(date)} ${time}`;
}
