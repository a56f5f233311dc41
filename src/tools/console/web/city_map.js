// The city on Leaflet: buildings, roads coloured by region, and open flags.
import {amount, colour, html} from "./dom.js";
import {bandOf} from "./measures.js";
import {go} from "./routes.js";
import {ROAD_WIDTH_M, isRoad} from "./symbols.js";

// From this zoom, at about two metres a pixel, the live scene shows.
const SCENE_ZOOM = 16;
// Farther out, buildings are specks, and a city's worth would make the map slow to drag.
const BUILDING_ZOOM = 14.5;
const STREET_ZOOM = 18.5;
// Each pin is an element, and thousands would make every move of the map slow.
const MOST_PINS = 300;
const PIN = L.divIcon({className: "pin", iconSize: [12, 16], iconAnchor: [1, 16]});

export class CityMap {
  leaflet;
  /** The GeoJSON, for drawing evidence. */
  city = {features: []};
  #ground = L.featureGroup();
  #buildings = L.featureGroup();
  /** @type {Map<string, L.Marker>} */
  #pins = new Map();
  #pinned = [];
  #asphalt = L.featureGroup();
  /** @type {Map<number, L.FeatureGroup>} */
  #regions = new Map();
  #states = [];
  #measure = "Health";
  #showsPast = false;
  /** A region's index or a flag's id, which stands out. */
  #chosen = null;
  /** The flag that was last shown, which has a pin while it is chosen. */
  #shown = null;

  /** @param {HTMLElement} element */
  constructor(element) {
    const options =
      {zoomControl: false, attributionControl: false, zoomSnap: 0.25, maxZoom: 21, preferCanvas: true};
    this.leaflet = L.map(element, {renderer: L.canvas({tolerance: 5}), ...options}).setView([0, 0], 2);
    L.control.scale({position: "bottomright", imperial: false}).addTo(this.leaflet);
    L.control.zoom({position: "bottomright"}).addTo(this.leaflet);
    this.#ground.addTo(this.leaflet);
    this.leaflet.createPane("buildings").style.zIndex = 300;
    this.leaflet.on("zoomend", () => this.#restyle());
  }

  get showsScenes() {
    return this.leaflet.getZoom() >= SCENE_ZOOM;
  }

  /** @param {object} city GeoJSON */
  setCity(city) {
    const isFirst = this.city.features.length === 0;
    this.city = city;
    for (const group of [this.#ground, this.#buildings, this.#asphalt]) group.clearLayers();
    this.#regions.clear();
    for (const {geometry, properties} of city.features) {
      if (!isRoad({geometry, properties}) && geometry.type !== "Polygon") continue;
      const points = L.GeoJSON.coordsToLatLngs(
        geometry.coordinates, geometry.type === "Polygon" ? 1 : 0, ([lon, lat]) => this.#onMap({lat, lon}));
      if (geometry.type === "Polygon") {
        const look = {color: colour("line"), weight: 0.5, fillColor: colour("building"), fillOpacity: 1};
        L.polygon(points, {...look, interactive: false, pane: "buildings"}).addTo(this.#buildings);
      } else {
        L.polyline(points, {color: colour("asphalt"), interactive: false}).addTo(this.#asphalt);
        this.#addRoad(points, properties.id, properties.harborline_region);
      }
    }
    for (const layer of [this.#asphalt, ...this.#regions.values()]) this.#ground.addLayer(layer);
    if (isFirst) this.showWholeCity();
    this.#restyle();
  }

  // A city across the 180th meridian is drawn in one piece.
  #onMap({lat, lon}) {
    const [middle] = this.city.harborline_origin;
    return L.latLng(lat, lon - 360 * Math.round((lon - middle) / 360));
  }

  #addRoad(points, name, index) {
    if (!this.#regions.has(index)) this.#regions.set(index, L.featureGroup());
    const describe = () => {
      const state = this.#states[index];
      return html("div", {}, html("b", {}, `r${index} · ${name}`),
        html("div", {class: "muted"},
          `${bandOf("Health", state).label} · ${
            state.reports === null
              ? "load unknown"
              : `${amount(state.reports, "reports/s")} · ${amount(state.slowest_answer_ms, "ms")}`}`));
    };
    L.polyline(points, {lineCap: "butt"})
      .bindTooltip(describe, {sticky: true, direction: "top", offset: [0, -8]})
      .on("mouseover", () => this.showsScenes || this.#regions.get(index).setStyle({weight: 9, opacity: 1}))
      .on("mouseout", () => this.#styleRoads(index))
      .on("click", () => this.showsScenes || go("region", {name: `r${index}`}))
      .addTo(this.#regions.get(index));
  }

  /** @param {object[]} states One for each region. @param {string} measure */
  paint(states = this.#states, measure = this.#measure) {
    this.#states = states;
    const isNewMeasure = measure !== this.#measure;
    this.#measure = measure;
    for (const [index, roads] of this.#regions) {
      const tone = this.#showsPast ? "idle" : bandOf(measure, states[index]).tone;
      if (roads.tone === tone && !isNewMeasure) continue;
      roads.tone = tone;
      this.#styleRoads(index);
    }
  }

  /** The pins and the roads' colours are of the present. @param {boolean} showsPast */
  setPast(showsPast) {
    if (showsPast === this.#showsPast) return;
    this.#showsPast = showsPast;
    this.leaflet.getPane("markerPane").hidden = showsPast;
    this.leaflet.getContainer().classList.toggle("in-the-past", showsPast);
    this.paint();
  }

  #restyle() {
    const metresPerPixel = this.leaflet.distance(
      this.leaflet.containerPointToLatLng([0, 0]), this.leaflet.containerPointToLatLng([1, 0]));
    this.#asphalt.setStyle({weight: Math.max(3, ROAD_WIDTH_M / metresPerPixel)});
    for (const index of this.#regions.keys()) this.#styleRoads(index);
    if (this.leaflet.getZoom() >= BUILDING_ZOOM) this.#buildings.addTo(this.leaflet);
    else this.#buildings.remove();
  }

  #styleRoads(index) {
    const roads = this.#regions.get(index);
    roads.setStyle(
      {color: colour(roads.tone ?? "idle"), ...this.#lineFor(roads.tone, index === this.#chosen)});
  }

  // What is well stays quiet, so that trouble draws the eye. Under the live scene, load is no trouble.
  #lineFor(tone, isChosen) {
    const isTrouble = ["caution", "warning", "bad", "text"].includes(tone);
    if (!this.showsScenes) return isTrouble || isChosen ? {weight: 6, opacity: 1} : {weight: 3, opacity: 0.6};
    if (tone === "text" || (isTrouble && this.#measure === "Health")) return {weight: 4, opacity: 1};
    return {weight: 2, opacity: isChosen ? 0.8 : 0.25};
  }

  /** Pins the newest open flags, held ones first. @param {object[]} flags */
  setFlags(flags) {
    const open = flags.filter((flag) => flag.open !== false && flag.lat !== null);
    this.#pinned = open.sort((a, b) => (b.state === "held") - (a.state === "held")).slice(0, MOST_PINS);
    this.#placePins();
  }

  #placePins() {
    const flags = this.#chosen === this.#shown?.id ? [...this.#pinned, this.#shown] : this.#pinned;
    const open = new Map(flags.map((flag) => [flag.id, flag]));
    for (const [id, pin] of this.#pins) {
      if (open.delete(id)) continue;
      pin.remove();
      this.#pins.delete(id);
    }
    for (const flag of open.values()) {
      this.#pins.set(flag.id,
        L.marker(this.#onMap(flag), {icon: PIN, keyboard: false, alt: flag.id})
          .bindTooltip(
            html("span", {}, `${flag.id}: ${flag.kind} ${flag.class}`), {direction: "top", offset: [0, -16]})
          .on("click", () => go("flag", {id: flag.id}))
          .addTo(this.leaflet));
    }
  }

  /** @returns {number[]} Nearest the middle first. */
  regionsInView() {
    if (!this.showsScenes) return [];
    const view = this.leaflet.getBounds().pad(0.25);
    const distance = ([, roads]) => roads.getBounds().getCenter().distanceTo(view.getCenter());
    return [...this.#regions]
      .filter(([, roads]) => view.intersects(roads.getBounds()))
      .sort((a, b) => distance(a) - distance(b))
      .map(([index]) => index);
  }

  showWholeCity() {
    this.leaflet.fitBounds(
      this.#asphalt.getBounds(), {padding: [24, 24], maxZoom: STREET_ZOOM, animate: false});
  }

  /** @param {number} index */
  showRegion(index) {
    this.choose(index);
    const bounds = this.#regions.get(index)?.getBounds();
    if (bounds)
      this.leaflet.setView(
        bounds.getCenter(), Math.min(STREET_ZOOM, Math.max(SCENE_ZOOM, this.leaflet.getBoundsZoom(bounds))));
  }

  /** @param {{id: string, lat: number, lon: number}} flag */
  showFlag(flag) {
    this.#shown = flag;
    this.choose(flag.id);
    this.leaflet.setView(this.#onMap(flag), STREET_ZOOM);
  }

  /** @param {number | string | null} chosen A region's index, or a flag's id. */
  choose(chosen) {
    const changed = [this.#chosen, chosen];
    this.#chosen = chosen;
    this.#placePins();
    for (const each of changed) {
      if (this.#regions.has(each)) this.#styleRoads(each);
      this.#pins.get(each)?.getElement().classList.toggle("chosen", each === chosen);
    }
  }
}
