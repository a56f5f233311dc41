// The city on Leaflet: buildings, roads coloured by region, and open flags.
import {colour, count, html} from "./dom.js";
import {bandOf} from "./measures.js";
import {ROAD_WIDTH_M} from "./symbols.js";

// From this zoom, at about two metres a pixel, the live scene shows.
const SCENE_ZOOM = 16;
const STREET_ZOOM = 18.5;
// Scenes are asked for only the regions nearest the middle of the view.
const MOST_REGIONS = 20;
const PIN = L.divIcon({className: "pin", iconSize: [12, 16], iconAnchor: [1, 16]});

export class CityMap {
  leaflet;
  /** The GeoJSON, for drawing evidence. */
  city = {features: []};
  #ground = L.featureGroup();
  /** @type {Map<string, L.Marker>} */
  #pins = new Map();
  #asphalt = L.featureGroup();
  /** @type {Map<number, L.FeatureGroup>} */
  #regions = new Map();
  #states = [];
  #measure = "Health";
  #go;

  /** @param {HTMLElement} element @param {{region: Function, flag: Function}} go */
  constructor(element, go) {
    this.#go = go;
    const options = {zoomControl: false, attributionControl: false, zoomSnap: 0.25, maxZoom: 21};
    this.leaflet = L.map(element, {renderer: L.canvas({tolerance: 5}), ...options}).setView([0, 0], 2);
    L.control.scale({position: "bottomright", imperial: false}).addTo(this.leaflet);
    L.control.zoom({position: "bottomright"}).addTo(this.leaflet);
    this.#ground.addTo(this.leaflet);
    this.leaflet.on("zoomend", () => this.#restyle());
  }

  get showsScenes() {
    return this.leaflet.getZoom() >= SCENE_ZOOM;
  }

  /** @param {object} city GeoJSON */
  setCity(city) {
    const isFirst = this.city.features.length === 0;
    this.city = city;
    this.#ground.clearLayers();
    this.#asphalt.clearLayers();
    this.#regions.clear();
    for (const {geometry, properties} of city.features) {
      const points = L.GeoJSON.coordsToLatLngs(geometry.coordinates, geometry.type === "Polygon" ? 1 : 0);
      if (geometry.type === "Polygon") {
        const look = {color: colour("line"), weight: 0.5, fillColor: colour("building"), fillOpacity: 1};
        L.polygon(points, {...look, interactive: false}).addTo(this.#ground);
      } else {
        L.polyline(points, {color: colour("asphalt"), interactive: false}).addTo(this.#asphalt);
        this.#addRoad(points, properties.id, properties.harborline_region);
      }
    }
    for (const layer of [this.#asphalt, ...this.#regions.values()]) this.#ground.addLayer(layer);
    if (isFirst) this.showWholeCity();
    this.#restyle();
  }

  #addRoad(points, name, index) {
    if (!this.#regions.has(index)) this.#regions.set(index, L.featureGroup());
    const describe = () => {
      const state = this.#states[index];
      return html("div", {}, html("b", {}, `r${index} · ${name}`),
        html("div", {class: "muted"},
          `${bandOf("Health", state).label} · ${count(state.reports)} reports/s · ${
            count(state.slowest_answer_ms)} ms`));
    };
    L.polyline(points, {lineCap: "butt"})
      .bindTooltip(describe, {sticky: true, direction: "top", offset: [0, -8]})
      .on("mouseover", () => this.showsScenes || this.#regions.get(index).setStyle({weight: 9}))
      .on("mouseout", () => this.#styleRoads(this.#regions.get(index)))
      .on("click", () => this.showsScenes || this.#go.region(index))
      .addTo(this.#regions.get(index));
  }

  /** @param {object[]} states One for each region. @param {string} measure */
  paint(states = this.#states, measure = this.#measure) {
    this.#states = states;
    this.#measure = measure;
    for (const [index, roads] of this.#regions) {
      const tone = bandOf(measure, states[index]).tone;
      if (roads.tone === tone) continue;
      roads.tone = tone;
      this.#styleRoads(roads);
    }
  }

  #restyle() {
    const metresPerPixel = this.leaflet.distance(
      this.leaflet.containerPointToLatLng([0, 0]), this.leaflet.containerPointToLatLng([1, 0]));
    this.#asphalt.setStyle({weight: Math.max(8, ROAD_WIDTH_M / metresPerPixel)});
    for (const roads of this.#regions.values()) this.#styleRoads(roads);
  }

  // Under the live scene, only a region in trouble keeps a bold line.
  #styleRoads(roads) {
    const zoom = this.leaflet.getZoom();
    const isFaint = this.showsScenes && !["caution", "warning", "bad"].includes(roads.tone);
    const line =
      isFaint ? {weight: 2, opacity: zoom < 17.5 ? 0.6 : 0.25} : {weight: zoom < 13 ? 2.5 : 4, opacity: 0.95};
    roads.setStyle({color: colour(roads.tone ?? "idle"), ...line});
  }

  /** @param {object[]} flags */
  setFlags(flags) {
    const open = new Map(flags.filter((flag) => !flag.cleared).map((flag) => [flag.id, flag]));
    for (const [id, pin] of this.#pins) {
      if (open.delete(id)) continue;
      pin.remove();
      this.#pins.delete(id);
    }
    for (const flag of open.values()) {
      this.#pins.set(flag.id,
        L.marker([flag.lat, flag.lon], {icon: PIN, keyboard: false, alt: flag.id})
          .bindTooltip(
            html("span", {}, `${flag.id}: ${flag.kind} ${flag.class}`), {direction: "top", offset: [0, -16]})
          .on("click", () => this.#go.flag(flag))
          .addTo(this.leaflet));
    }
  }

  /** @returns {number[]} */
  regionsInView() {
    if (!this.showsScenes) return [];
    const view = this.leaflet.getBounds().pad(0.25);
    const distance = ([, roads]) => roads.getBounds().getCenter().distanceTo(view.getCenter());
    return [...this.#regions]
      .filter(([, roads]) => view.intersects(roads.getBounds()))
      .sort((a, b) => distance(a) - distance(b))
      .slice(0, MOST_REGIONS)
      .map(([index]) => index);
  }

  showWholeCity() {
    this.leaflet.fitBounds(
      this.#asphalt.getBounds(), {padding: [50, 50], maxZoom: STREET_ZOOM, animate: false});
  }

  /** @param {number} index */
  showRegion(index) {
    const bounds = this.#regions.get(index)?.getBounds();
    if (bounds)
      this.leaflet.setView(
        bounds.getCenter(), Math.min(STREET_ZOOM, Math.max(SCENE_ZOOM, this.leaflet.getBoundsZoom(bounds))));
  }

  /** @param {{lat: number, lon: number}} place */
  showPlace(place) {
    this.leaflet.setView([place.lat, place.lon], STREET_ZOOM);
  }
}
