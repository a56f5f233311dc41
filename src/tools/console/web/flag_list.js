// The panel's list of flags. It is made once, and so keeps its search, its choice and its place.
import {get, request} from "./api.js";
import {DecisionForm, isUndecided, offerFor} from "./decision_form.js";
import {button, choices, count, counted, html, link, press, problem, update} from "./dom.js";
import {FILTERS, GROUPINGS} from "./flag_queue.js";
import {flagLink} from "./flag_words.js";
import {addressOf} from "./routes.js";

// Rows are drawn this many at a time, since thousands would make each refresh slow.
const PAGE = 200;

const groupingName = (by) => (by ? `By ${by}` : "Not grouped");

function checkbox(label, ids, onChange) {
  const box =
    html("input", {type: "checkbox", "aria-label": label, onchange: () => onChange(box.ids, box.checked)});
  return Object.assign(box, {ids});
}

export class FlagList {
  #queue;
  #state = null;
  #limit = PAGE;
  /** Where the list was left, until it is back there. The tab keeps it through a reload. */
  #place = JSON.parse(sessionStorage.getItem("place"));
  /** @type {Map<string, HTMLElement>} */
  #rows = new Map();
  #drawn = {};
  #search = html("input", {
    type: "search",
    class: "grow",
    placeholder: "Vehicle, make, group or place",
    "aria-label": "Search",
    oninput: () => this.#ask({search: this.#search.value})
  });
  #filters = choices(Object.keys(FILTERS), "Open", (show) => this.#ask({show}));
  #grouping =
    html("select", {"aria-label": "Group by", onchange: () => this.#ask({by: this.#grouping.value})},
      ...Object.keys(GROUPINGS).map((by) => html("option", {value: by}, groupingName(by))));
  #all = checkbox("Choose all", [], (ids, on) => this.#choose(ids, on));
  #total = html("span", {class: "muted"});
  #news = button("", () => this.#rearrange(), {id: "news"});
  #vehicles = html("div", {class: "pad"});
  #list = html("div");
  #empty = html("p", {class: "empty"});
  #body = html("div", {class: "body"}, this.#list, this.#vehicles,
    html("p", {class: "pad muted key"},
      "Keys: j and k move, Enter opens, x chooses, / searches, r shows new flags, Esc goes back."));
  #notes = html("div", {class: "stack"});
  #exported = html("div");
  #form;
  element;

  /** @param {import("./flag_queue.js").FlagQueue} queue @param {() => Promise<void>} reload */
  constructor(queue, reload) {
    this.#queue = queue;
    // A decision uses up every tick, even of a flag that it had no need to change. A failure keeps its own.
    this.#form = new DecisionForm(() => {
      const ticked = queue.chosenInList;
      return (failed) => {
        for (const id of ticked.filter((id) => !failed.includes(id))) queue.chosen.delete(id);
        return reload();
      };
    });
    this.element = html("div", {class: "view"},
      html("div", {class: "pad"},
        html("div", {class: "bar"}, this.#search, html("div", {class: "switch"}, ...this.#filters)),
        html("div", {class: "bar"}, this.#all, this.#total, html("span", {class: "grow"}, this.#news),
          this.#grouping,
          button("Export", () => this.#export(), {title: "Download the audit trail as CSV"}))),
      this.#body, html("div", {class: "foot"}, this.#notes, this.#exported, this.#form.element));
  }

  /** Call it once the element is on the page. @param {object} query */
  enter(query) {
    if (this.#queue.ask(query) || !this.#place) this.#place = {scrollTop: 0};
    this.#search.value = this.#queue.query.search;
    this.#grouping.value = this.#queue.query.by;
    press(this.#filters, this.#queue.query.show);
    this.#findVehicles();
  }

  leave() {
    this.#place ??= {scrollTop: this.#body.scrollTop, limit: this.#limit, current: this.#queue.current};
    sessionStorage.setItem("place", JSON.stringify(this.#place));
    this.#form.dismissOutcome();
  }

  refresh(state) {
    this.#state = state;
    const place = this.#place;
    this.#place = null;
    this.#limit = place?.limit ?? this.#limit;
    this.#draw();
    if (!place) return;
    this.#body.scrollTop = place.scrollTop;
    this.#focus(this.#queue.current);
    // It follows the operator to another flag, but not back to one that they had scrolled away from.
    if (this.#queue.current === place.current) this.#body.scrollTop = place.scrollTop;
  }

  keys = {
    "/": () => this.#search.focus(),
    j: () => this.#step(1),
    k: () => this.#step(-1),
    ArrowDown: () => this.#step(1),
    ArrowUp: () => this.#step(-1),
    x: () => this.#rows.get(this.#queue.current)?.querySelector("input").click(),
    r: () => this.#rearrange(),
  };

  #step(step) {
    const {current, ids} = this.#queue;
    this.#focus(ids.includes(current) ? this.#queue.beside(current, step) : ids[0]);
  }

  #focus(id) {
    const index = this.#queue.ids.indexOf(id);
    if (index < 0) return;
    this.#limit = Math.max(this.#limit, PAGE * Math.ceil((index + 1) / PAGE));
    this.#queue.current = id;
    this.#draw();
    this.#rows.get(id)?.querySelector("a").focus({preventScroll: true});
    this.#rows.get(id)?.scrollIntoView({block: "nearest"});
  }

  #ask(change) {
    this.#queue.ask({...this.#queue.query, ...change});
    history.replaceState(null, "", addressOf("flags", this.#queue.query));
    this.#limit = PAGE;
    this.#body.scrollTop = 0;
    this.#findVehicles();
    this.#draw();
  }

  #rearrange() {
    this.#queue.arrange();
    this.#draw();
  }

  #choose(ids, on) {
    for (const id of ids) this.#queue.chosen[on ? "add" : "delete"](id);
    this.#form.dismissOutcome();
    this.#draw();
  }

  async #findVehicles() {
    const search = this.#queue.query.search.trim();
    const names = search ? await get("vehicles", {search}).catch(() => []) : [];
    // A vehicle may report before its name is published.
    if (search && names.length === 0 && await get("dossier", {vehicle: search}).catch(() => null))
      names.push(search);
    if (search !== this.#queue.query.search.trim()) return;
    const dossierOf = (name) => link(name, addressOf("vehicle", {name}));
    this.#vehicles.replaceChildren(...(names.length > 0
        ? [html("h3", {}, "Dossiers"), html("p", {class: "bar wrapping"}, ...names.map(dossierOf))]
        : []));
  }

  async #export() {
    try {
      const response = await request("audit");
      const silent = response.headers.get("Harborline-Silent-Regions");
      const address = URL.createObjectURL(await response.blob());
      html("a", {href: address, download: `harborline-audit${silent ? "-incomplete" : ""}.csv`}).click();
      URL.revokeObjectURL(address);
      this.#exported.replaceChildren(silent
          ? problem(`That export is incomplete, and its first rows say so. No answer from ${silent}`)
          : "");
    } catch (error) {
      this.#exported.replaceChildren(problem(error.message));
    }
  }

  #draw() {
    if (!this.#state) return;
    const {groups, flags, chosen, ids, current} = this.#queue;
    if (groups !== this.#drawn.groups || this.#limit !== this.#drawn.limit) this.#layOut();
    for (const [id, row] of this.#rows) {
      const flag = flags.get(id);
      row.className = `row ${flag.state}${id === current ? " current" : ""}`;
      if (row.flag !== flag) update(row.lastChild, ...flagLink(flag).children);
      row.flag = flag;
    }
    this.#all.ids = ids;
    for (const box of this.element.querySelectorAll("[type=checkbox]")) {
      const open = box.ids.filter((id) => isUndecided(flags.get(id)));
      const ticked = open.filter((id) => chosen.has(id)).length;
      box.disabled = open.length === 0;
      box.checked = ticked > 0 && ticked === open.length;
      box.indeterminate = ticked > 0 && ticked < open.length;
    }
    const offer = offerFor(this.#queue.chosenInList.map((id) => flags.get(id)));
    this.#form.dropOvertaken(flags);
    this.#form.offer(offer, this.#state.overview);
    this.#total.textContent =
      offer.cleared.length > 0 ? `${count(offer.cleared.length)} chosen` : counted(ids.length, "flag");
    this.#drawNews();
    this.#drawNotes();
  }

  #layOut() {
    const {groups, flags, ids, query} = this.#queue;
    this.#drawn = {groups, limit: this.#limit};
    const choose = (some, on) => this.#choose(some, on);
    this.#rows = new Map(ids.slice(0, this.#limit)
                           .map((id) => [id,
                                  html("div", {onfocusin: () => (this.#queue.current = id)},
                                    checkbox(`Choose ${id}`, [id], choose), flagLink(flags.get(id)))]));
    const heading = (group) => html("label", {class: "heading bar"},
      checkbox(`Choose ${group.name}`, group.ids, choose), html("b", {class: "grow"}, group.name),
      html("span", {class: "muted"},
        `${counted(group.ids.length, "flag")} of ${
          counted(new Set(group.ids.map((id) => flags.get(id).vehicle)).size, "vehicle")}`));
    const parts =
      groups.filter((group) => this.#rows.has(group.ids[0]))
        .flatMap((group) => [query.by && heading(group), ...group.ids.map((id) => this.#rows.get(id))]);
    const showMore = () => {
      this.#limit += PAGE;
      this.#draw();
    };
    if (ids.length > this.#limit) parts.push(html("p", {class: "empty"}, button("Show more", showMore)));
    if (ids.length === 0) parts.push(this.#empty);
    this.#list.replaceChildren(...parts.filter(Boolean));
  }

  #drawNews() {
    const {joining, leaving} = this.#queue.backlog;
    const label = joining > 0 ? `Show ${count(joining)} new` : `Hide ${count(leaving)} done`;
    if (this.#news.textContent !== label) this.#news.textContent = label;
    this.#news.className = joining > 0 ? "link suspect" : "link";
    this.#news.hidden = joining + leaving === 0;
  }

  #drawNotes() {
    const {silent_regions: silent, unlisted, unnamed} = this.#state.ledger;
    const {show, search} = this.#queue.query;
    const kind = show === "All" ? "" : `${show.toLowerCase()} `;
    this.#empty.textContent =
      `No ${silent.length > 0 ? "known " : ""}${kind}flags${search.trim() ? " match" : ""}.`;
    const note = (text) => html("p", {class: "caution"}, text);
    update(this.#notes,
      ...(
        silent.length > 0 ? [note(`This list may be incomplete. No answer from ${silent.join(", ")}.`)] : []),
      ...(unnamed > 0 && this.#queue.query.search.trim()
          ? [note(`Only a whole name finds the ${counted(unnamed, "flag")} of vehicles not yet published.`)]
          : []),
      ...(unlisted > 0
          ? [note(`${counted(unlisted, "older flag")} not shown. "harborline flags list" has all.`)]
          : []));
  }
}
