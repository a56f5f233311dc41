// Which flags are listed, in what order, and which are chosen. It outlives the views, and draws nothing.
import {STATES, mayBeOpen, titleOf} from "./flag_words.js";

export const FILTERS = {
  Held: (flag) => flag.last_known === "held",
  Open: mayBeOpen,
  All: () => true,
};
export const GROUPINGS = {
  "": () => "",
  make: (flag) => flag.make,
  group: (flag) => flag.group ?? "No group",
  place: (flag) => flag.segment ?? (flag.t === null ? "Not known" : "Off the map"),
};

const rankOf = (flag) => (mayBeOpen(flag) ? Object.keys(STATES).indexOf(flag.last_known) : Infinity);
const byNeed = (a, b) => (rankOf(a) === rankOf(b) ? b.t - a.t : rankOf(a) - rankOf(b));
const heldIn = (flags) => flags.filter(FILTERS.Held).length;
const plain = (text) => text.normalize().toLowerCase();
const searchTextOf = (flag) =>
  plain([flag.id, flag.make, flag.group, flag.segment, flag.region, titleOf(flag)].join(" "));

// Any part of a word matches, but not the start of a longer number: v10 is not v100.
const hasWord = (text, word) =>
  (/\d$/.test(word) ? text.split(word).slice(1).some((rest) => !/^\d/.test(rest)) : text.includes(word));

export class FlagQueue {
  /** The tab keeps it through a reload on any view. */
  query = JSON.parse(sessionStorage.getItem("query")) ?? {search: "", show: "Open", by: ""};
  /** @type {Map<string, object>} Every flag, as last heard. */
  flags = new Map();
  /** @type {{name: string, ids: string[]}[]} It changes only when the operator asks, so that no row moves. */
  groups = [];
  /** @type {Set<string>} The ticks outlast a search that hides their rows, and a reload. */
  chosen = new Set(JSON.parse(sessionStorage.getItem("chosen")));
  /** The id of the flag that was last opened, or reached by keyboard. */
  current = sessionStorage.getItem("current");
  /** @type {Map<string, string>} The ids that flags took when they were last heard, by their old ones. */
  renamed = new Map();
  #heard = [];

  get ids() {
    return this.groups.flatMap(({ids}) => ids);
  }

  /** Only these are decided, so that no decision takes a flag that is out of sight. */
  get chosenInList() {
    return this.ids.filter((id) => this.chosen.has(id));
  }

  save() {
    sessionStorage.setItem("chosen", JSON.stringify([...this.chosen]));
    if (this.current) sessionStorage.setItem("current", this.current);
  }

  /** @param {object[]} flags */
  hear(flags) {
    this.#heard = flags.map((flag) => ({flag, text: searchTextOf(flag)}));
    this.#followNames(flags);
    this.flags = new Map(flags.map((flag) => [flag.id, flag]));
    this.#dropUnlisted();
    if (this.ids.length === 0) this.arrange();
  }

  /** @param {object} query What is left out has its default. @returns {boolean} Whether it is another. */
  ask({search = "", show, by}) {
    const query = {
      search,
      show: Object.hasOwn(FILTERS, show) ? show : "Open",
      by: Object.hasOwn(GROUPINGS, by) ? by : ""
    };
    if (JSON.stringify(query) === JSON.stringify(this.query)) return false;
    this.query = query;
    sessionStorage.setItem("query", JSON.stringify(query));
    this.arrange();
    return true;
  }

  arrange() {
    const groups = [...Map.groupBy(this.#matches().sort(byNeed), GROUPINGS[this.query.by])];
    groups.sort(([, a], [, b]) => heldIn(b) - heldIn(a) || b.length - a.length);
    this.groups = groups.map(([name, flags]) => ({name, ids: flags.map(({id}) => id)}));
  }

  /** How many flags would join the list if it were arranged afresh, and how many would leave it. */
  get backlog() {
    const listed = new Set(this.ids);
    const joining = this.#matches().filter(({id}) => !listed.delete(id)).length;
    return {joining, leaving: listed.size};
  }

  /** @param {string} id @param {number} step @returns {string | undefined} */
  beside(id, step) {
    const {ids} = this;
    return ids.includes(id) ? ids[ids.indexOf(id) + step] : undefined;
  }

  // A flag's id changes when its vehicle's name becomes known, and it keeps its row.
  #followNames(flags) {
    const eventOf = ({t, serial, lat, lon}) => [t, serial, lat, lon].join();
    const known = new Set(flags.map(({id}) => id));
    const ids = new Map(flags.filter(({id}) => !this.flags.has(id)).map((flag) => [eventOf(flag), flag.id]));
    this.renamed = new Map([
      ...this.flags.values()
    ].filter((flag) => flag.t !== null && !known.has(flag.id) &&
         ids.has(
           eventOf(flag))).map((flag) => [flag.id, ids.get(eventOf(flag))]));
    if (this.renamed.size === 0) return;
    const renamed = (id) => this.renamed.get(id) ?? id;
    this.chosen = new Set([...this.chosen].map(renamed));
    this.groups = this.groups.map(({name, ids: listed}) => ({name, ids: listed.map(renamed)}));
  }

  // Its vehicle may have been erased, and nothing would keep its state up to date.
  #dropUnlisted() {
    const isListed = (id) => this.flags.has(id);
    if (this.ids.every(isListed)) return;
    this.chosen = new Set([...this.chosen].filter(isListed));
    this.groups =
      this.groups.map(({name, ids}) => ({name, ids: ids.filter(isListed)})).filter(({ids}) => ids.length > 0);
  }

  #matches() {
    const words = plain(this.query.search).split(/\s+/);
    return this.#heard
      .filter(({flag, text}) => FILTERS[this.query.show](flag) && words.every((word) => hasWord(text, word)))
      .map(({flag}) => flag);
  }
}
