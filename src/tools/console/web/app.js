// Keeps the state fresh, and ties the map, the header and the panel together.
import {get, repeat} from "./api.js";
import {CityMap} from "./city_map.js";
import {nodesView, regionView, regionsView} from "./cluster_views.js";
import {button, capitalised, choices, count, html, update, when} from "./dom.js";
import {evidenceView} from "./evidence_view.js";
import {figures} from "./figures.js";
import {flagsView, vehicleView} from "./flag_views.js";
import {legend} from "./legend.js";
import {MEASURES} from "./measures.js";
import {SceneLayer} from "./scene_layer.js";
import {STATUS_TONES} from "./symbols.js";
import {troubles} from "./troubles.js";

const OVERVIEW_GAP_MS = 1000;
const SCENE_GAP_MS = 200;
// Scenes are asked for only this many regions, nearest the middle of the view.
const MOST_REGIONS = 20;
const TABS = {
  Flags: flagsView,
  Regions: regionsView,
  Nodes: nodesView
};

const byId = (id) => document.getElementById(id);
const state = {
  overview: null,
  ledger: null,
  measure: "Health"
};
let view = null;

function open(tab, next) {
  view = next;
  map.choose(null);
  for (const each of byId("tabs").children) each.setAttribute("aria-selected", each.textContent === tab);
  byId("panel").replaceChildren(view.element);
  if (state.overview) view.refresh(state);
}

/** Where a view can send the operator. */
const go = {
  tab: (name) => open(name, TABS[name](go)),
  vehicle: (name) => open("Flags", vehicleView(go, name)),
  flag(flag) {
    open("Flags", evidenceView(go, flag, map.city));
    map.showFlag(flag);
  },
  region(index) {
    open("Regions", regionView(go, index));
    map.showRegion(index);
  },
  reload: () => refresh(),
};

const map = new CityMap(byId("map"), go);
const scenes = new SceneLayer(map.leaflet);

function showAlert(error) {
  byId("alert").hidden = !error;
  byId("alert").textContent = error ? `Not live: ${error.message}.` : "";
  document.body.classList.toggle("cut-off", Boolean(error));
}

async function refresh() {
  const overview = await get("overview");
  const changed = (field) => overview[field] !== state.overview?.[field];
  if (changed("map_generation")) map.setCity(await get("city"));
  map.paint(overview.regions, state.measure);
  if (changed("flags_revision")) {
    state.ledger = await get("flags");
    map.setFlags(state.ledger.flags);
  }
  state.overview = overview;
  showAlert(null);
  byId("figures").replaceChildren(...figures(overview));
  update(byId("troubles"), ...troubles(go, overview));
  byId("clock").textContent = when(Date.now() / 1000);
  byId("operator").textContent = `Signed in as ${overview.operator}`;
  view.refresh(state);
}

function sceneNote(answers, regionsInView) {
  if (!map.showsScenes) return ["Zoom in for the live scene"];
  const marks = ["stale", "degraded", "truncated"].filter((mark) => answers.some(({scene}) => scene[mark]));
  const tallied = ([status, total]) =>
    html("span", {class: STATUS_TONES[status]}, `${count(total)} ${status}`);
  const parts = [
    ...Object.entries(scenes.tally()).map(tallied),
    ...marks.map((mark) => html("b", {class: "warning"}, `${capitalised(mark)} scenes`)),
  ];
  // Or the roads that were left out would look empty.
  const extent = regionsInView > MOST_REGIONS ? `Live in the middle ${MOST_REGIONS} regions` : "Live";
  return [extent, ...parts.flatMap((part) => [" · ", part])];
}

async function refreshScenes() {
  const regions = document.hidden ? [] : map.regionsInView();
  const answers = regions.length > 0 ? await get("scenes", {regions: regions.slice(0, MOST_REGIONS)}) : [];
  scenes.show(answers);
  byId("scene-note").replaceChildren(...sceneNote(answers, regions.length));
}

const showLegend = () => byId("legend").replaceChildren(...legend(state.measure, map.showsScenes));

byId("tabs").append(...Object.keys(TABS).map((name) => button(name, () => go.tab(name), {role: "tab"})));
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
  if (vehicle) go.vehicle(vehicle);
});

showLegend();
go.tab("Flags");
repeat(OVERVIEW_GAP_MS, refresh, showAlert);
repeat(SCENE_GAP_MS, refreshScenes, () => scenes.show([]));
