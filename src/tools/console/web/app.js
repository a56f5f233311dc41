// Keeps the state fresh, and ties the map, the header and the panel together.
import {Refused, get, repeat} from "./api.js";
import {CityMap} from "./city_map.js";
import {nodesView, regionView, regionsView} from "./cluster_views.js";
import {button, capitalised, choices, count, html, link, update, when} from "./dom.js";
import {forgetAtErasure, isAboutToForget, leaveErasedAddress} from "./erasures.js";
import {evidenceView} from "./evidence_view.js";
import {figures} from "./figures.js";
import {FlagList} from "./flag_list.js";
import {FlagQueue} from "./flag_queue.js";
import {legend} from "./legend.js";
import {MEASURES} from "./measures.js";
import {addressOf, currentRoute, go} from "./routes.js";
import {SceneLayer} from "./scene_layer.js";
import {standingsView} from "./standings_view.js";
import {STATUS_TONES} from "./symbols.js";
import {TimeSlider} from "./time_slider.js";
import {troubles} from "./troubles.js";
import {vehicleView} from "./vehicle_view.js";

const OVERVIEW_GAP_MS = 1000;
const ARCHIVE_GAP_MS = 5000;
const SCENE_GAP_MS = 200;
// Scenes are asked for only this many regions, nearest the middle of the view.
const MOST_REGIONS = 20;

const byId = (id) => document.getElementById(id);
const state = {
  overview: null,
  ledger: null,
  measure: "Health"
};
const map = new CityMap(byId("map"));
const scenes = new SceneLayer(map.leaflet);
const slider = new TimeSlider(byId("past"));
const queue = new FlagQueue();
const flagList = new FlagList(queue, refresh);

// Each route's tab and view. A view has an element and refresh(state), and may have enter, leave and keys.
const ROUTES = {
  flags: ["Flags", () => flagList],
  flag: ["Flags", ({id = ""}) => evidenceView(id, {queue, map, reload: refresh})],
  vehicle: ["Flags", ({name = ""}) => vehicleView(name, addressOf("flags", queue.query))],
  vehicles: ["Vehicles", () => standingsView((name) => link(name, addressOf("vehicle", {name})))],
  regions: ["Regions", regionsView],
  region: ["Regions", ({name = ""}) => regionView(name, map)],
  nodes: ["Nodes", nodesView],
};
const TABS = {
  Flags: () => go("flags", queue.query),
  Vehicles: () => go("vehicles"),
  Regions: () => go("regions"),
  Nodes: () => go("nodes")
};
let view = null;
let isShutOut = false;

function followAddress() {
  const route = currentRoute();
  const [tab, viewOf] = Object.hasOwn(ROUTES, route.view) ? ROUTES[route.view] : ROUTES.flags;
  view?.leave?.();
  view = viewOf(route.query);
  map.choose(null);
  for (const each of byId("tabs").children) each.setAttribute("aria-selected", each.textContent === tab);
  byId("panel").replaceChildren(view.element);
  view.enter?.(route.query);
  if (state.overview) view.refresh(state);
  leaveErasedAddress();
}

function onKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey) return;
  if (event.target.matches("textarea, select, [type=search]")) {
    if (event.key !== "Escape") return;
    event.target.blur();
  } else if (Object.hasOwn(view.keys ?? {}, event.key)) {
    view.keys[event.key]();
  } else {
    return;
  }
  event.preventDefault();
}

// One who is refused sees the cause, and nothing of what the page held.
function showAlert(error) {
  if (isShutOut && !error) return location.reload();
  if (error instanceof Refused) {
    isShutOut = true;
    for (const id of ["figures", "panel", "operator", "failures"]) byId(id).replaceChildren();
    document.querySelector("main").hidden = true;
  }
  byId("alert").hidden = !error;
  byId("alert").textContent = error ? `${isShutOut ? "No access" : "Not live"}: ${error.message}.` : "";
  document.body.classList.toggle("cut-off", Boolean(error));
}

async function refresh() {
  const overview = await get("overview");
  forgetAtErasure(overview);
  const changed = (field) => overview[field] !== state.overview?.[field];
  if (changed("map_generation")) map.setCity(await get("city"));
  map.paint(overview.regions, state.measure);
  if (changed("flags_revision")) {
    state.ledger = await get("flags");
    queue.hear(state.ledger.flags);
    map.setFlags(state.ledger.flags);
  }
  state.overview = overview;
  showAlert(null);
  byId("figures").replaceChildren(...figures(overview, state.ledger));
  update(byId("troubles"), ...troubles(overview));
  byId("clock").textContent = when(Date.now() / 1000);
  byId("operator").textContent = `Signed in as ${overview.operator}`;
  view.refresh(state);
}

function sceneNote(answers, regionsInView, time, holes) {
  if (!map.showsScenes) return [`Zoom in for the ${time === null ? "live" : "archived"} scene`];
  // Their roads look empty, whatever is on them.
  const unserved =
    regionsInView.filter((index) => time === null && state.overview?.regions[index].health === "down");
  const missing = `Traffic unknown in ${unserved.map((index) => `r${index}`).join(" ")}`;
  const marks = ["stale", "degraded", "truncated"].filter((mark) => answers.some(({scene}) => scene[mark]));
  const tallied = ([status, total]) =>
    html("span", {class: STATUS_TONES[status]}, `${count(total)} ${status}`);
  const parts = [
    ...Object.entries(scenes.tally()).map(tallied),
    ...marks.map((mark) => html("b", {class: "warning"}, `${capitalised(mark)} scenes`)),
    ...(unserved.length > 0 ? [html("b", {class: "bad"}, missing)] : []),
    ...[...new Set(holes.map(({cause}) => cause))].map(
      (cause) => html("b", {class: "bad"}, `A hole: ${cause}`)),
  ];
  // Or the roads that were left out would look empty.
  const title = time === null ? "Live" : `Archive, ${when(time)}`;
  const extent =
    regionsInView.length > MOST_REGIONS ? `${title} in the middle ${MOST_REGIONS} regions` : title;
  return [
    time === null ? extent : html("b", {class: "caution"}, extent), ...parts.flatMap((part) => [" · ", part])
  ];
}

async function scenesAt(time, regions) {
  if (regions.length === 0) return {answers: []};
  if (time === null) return {answers: await get("scenes", {regions})};
  return get("past", {regions, time: new Date(time * 1000).toISOString()});
}

async function refreshScenes() {
  const regions = document.hidden ? [] : map.regionsInView();
  const {time} = slider;
  const {answers, holes = []} = await scenesAt(time, regions.slice(0, MOST_REGIONS));
  scenes.show(answers, time === null);
  map.setPast(time !== null);
  byId("scene-note").replaceChildren(...sceneNote(answers, regions, time, holes));
}

const showLegend = () => byId("legend").replaceChildren(...legend(state.measure, map.showsScenes));

byId("tabs").append(...Object.entries(TABS).map(([name, open]) => button(name, open, {role: "tab"})));
byId("measures").append(...choices(Object.keys(MEASURES), state.measure, (measure) => {
  state.measure = measure;
  map.paint(undefined, measure);
  if (state.overview) view.refresh(state);
  showLegend();
}));
byId("whole-city").addEventListener("click", () => map.showWholeCity());
map.leaflet.on("zoomend", showLegend);
map.leaflet.on("click", ({containerPoint}) => {
  const vehicle = scenes.vehicleAt(containerPoint);
  if (vehicle) go("vehicle", {name: vehicle});
});
addEventListener("hashchange", followAddress);
addEventListener("pagehide", () => {
  if (isAboutToForget()) return;
  view.leave?.();
  queue.save();
});
addEventListener("keydown", onKey);

showLegend();
followAddress();
repeat(OVERVIEW_GAP_MS, refresh, showAlert);
repeat(ARCHIVE_GAP_MS, async () => slider.setKept(await get("archive")), () => {});
repeat(SCENE_GAP_MS, refreshScenes, () => {
  scenes.show([]);
  byId("scene-note").replaceChildren("Traffic unknown");
});
