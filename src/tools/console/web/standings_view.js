// The vehicles that have no weight or a likely fault, for an operator or for their owner.
import {get} from "./api.js";
import {capitalised, count, counted, html, pill, problem, update, when} from "./dom.js";

const GAP_MS = 2000;
const MOST_SHOWN = 500;
// Most faults have shown by then.
const TO_FIND_FAULTS_S = 25;

const CAUSES = {
  flagged: "it has an open flag",
  poor_record: "its reports have often disagreed with other vehicles'",
  degraded: "the service is degraded where it drives",
  no_dossier: "it is new, or its record has yet to follow it",
  old_dossier: "its record may be out of date",
  probation: "it is earning its weight again, after a fault of the service",
  uncommitted: "its latest record is not yet stored",
  late_view: "word of it is late between regions",
  overdue: "its reports come late",
  overtaken: "its reports come out of order, or its clock was set back",
  backdating: "it keeps dating reports before its others",
  lost_reports: "parts of its lists are being lost",
  lost_position: "its position does not fit what it sees",
  blinded: "something covers its sensor",
  in_doubt: "it disagrees with other vehicles, and the matter is not settled",
};

function card(entry, nameOf) {
  const fault =
    entry.fault === "other" ? "Faulty" : entry.fault && capitalised(entry.fault.replaceAll("_", " "));
  const where = [entry.make, entry.group, entry.segment, when(entry.t)].filter(Boolean).join(" · ");
  return html("div", {class: "receipt standing"},
    html("div", {class: "bar"}, html("b", {class: "grow"}, nameOf(entry.vehicle)),
      fault && pill(fault, "caution"),
      entry.cause ? pill("No weight", "suspect") : pill("Has weight", "good")),
    entry.cause && html("div", {}, `${capitalised(CAUSES[entry.cause] ?? "the cause is not known")}.`),
    entry.finding && html("div", {}, `${capitalised(entry.finding)}.`), html("div", {class: "muted"}, where));
}

function summaryOf({vehicles, heard, examined, watched_s: watched}) {
  const faults = !examined       ? "A viewer may not read reports, so no faults are sought."
    : watched < TO_FIND_FAULTS_S ? "It is still looking for faults, which takes half a minute."
                                 : "";
  const cut = vehicles.length > MOST_SHOWN ? `The first ${MOST_SHOWN} are shown.` : "";
  return html("p", {class: "muted"},
    `${count(vehicles.length)} of ${
      counted(heard, "vehicle")} heard lately. A vehicle with no weight still gets ` +
      `scenes, but what it reports verifies nothing. ${faults} ${cut}`);
}

function gapsIn({silent_regions: silent, unexamined_reports: unexamined, watched_s: watched}) {
  return [
    // Each region speaks once a second.
    ...(silent.length > 0 && watched > 2 ? [problem(`no word of the vehicles in ${silent.join(" ")}`)] : []),
    ...(unexamined > 0 ? [problem(`${counted(unexamined, "report")} came too fast to be examined`)] : []),
  ];
}

/** @param {(name: string) => Node | string} nameOf */
export function standingsView(nameOf) {
  const list = html("div", {class: "pad"}, html("p", {class: "muted"}, "Listening…"));
  const partsOf = (answer) => [html("h2", {}, "Vehicles with no weight or a likely fault"), summaryOf(answer),
    ...gapsIn(answer), ...answer.vehicles.slice(0, MOST_SHOWN).map((entry) => card(entry, nameOf))];
  let due = 0;
  const refresh = async () => {
    if (performance.now() < due || document.hidden) return;
    due = Infinity;
    update(list, ...await get("standings").then(partsOf, (error) => [problem(error.message)]));
    due = performance.now() + GAP_MS;
  };
  return {element: html("div", {class: "body"}, list), refresh};
}
