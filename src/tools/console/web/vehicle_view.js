// The panel's view of a vehicle: its dossier and its flags.
import {get} from "./api.js";
import {backButton, facts, html, link, pill, problem, update} from "./dom.js";
import {flagRow, titleOf} from "./flag_words.js";
import {addressOf} from "./routes.js";

const standingOf = (dossier) => (dossier.revoked  ? pill("Revoked", "bad")
    : dossier.behind                              ? pill("No weight: its record was rolled back", "bad")
    : dossier.on_probation && dossier.flags === 0 ? pill("On probation after a fault", "caution")
    : dossier.down_weighted                       ? pill("Down-weighted", "suspect")
    : dossier.on_trial                            ? pill("On trial", "caution")
                                                  : pill("Trusted", "good"));

const verdictOf = (pair) => (pair.tier === "flagged" ? "flagged" : `score ${pair.pair_score.toFixed(2)}`);

function outlookOf({held, work_off_in_s: seconds}) {
  if (held) return ", held for an operator";
  return seconds === null ? "" : `, worked off by ${seconds} s more of witnessed agreement`;
}

const dossierFacts = (dossier) => facts([
  ["Trust", html("span", {class: "bar"}, dossier.trust.toFixed(2), standingOf(dossier))],
  ["Open flags", `${dossier.flags}${outlookOf(dossier)}`],
  ["Their ids", dossier.open_flags.join(", ") || "none"],
  ["Flags ever raised", dossier.flags_raised],
  ["Agreement overall", dossier.broad_mean.toFixed(2)],
  [
    "Disputed objects",
    dossier.pairs.length === 0
      ? "none"
      : html(
          "div", {}, ...dossier.pairs.map((pair) => html("div", {}, `${titleOf(pair)}, ${verdictOf(pair)}`)))
  ],
  [
    "Position",
    dossier.lost_position
      ? pill("Lost", "caution")
      : `corrected by ${dossier.aligned_by_m.toFixed(1)} m and ${dossier.aligned_by_deg.toFixed(1)}°`
  ],
  ["Make", dossier.make ?? "unknown"],
  ["Group", dossier.group ?? "its own"],
  ["Judged in", link(dossier.holder, addressOf("region", {name: dossier.holder}))],
  ["Version", dossier.version],
]);

/** @param {string} vehicle @param {string} listAddress */
export function vehicleView(vehicle, listAddress) {
  const details = html("div", {}, html("p", {class: "muted"}, "Asking its holder…"));
  const list = html("div");
  let asking = false;
  const refresh = async ({ledger}) => {
    update(list, ...ledger.flags.filter((flag) => flag.vehicle === vehicle).map(flagRow));
    if (asking) return;
    asking = true;
    update(details, await get("dossier", {vehicle}).then(dossierFacts, (error) => problem(error.message)));
    asking = false;
  };
  const head =
    html("div", {class: "bar"}, backButton(listAddress), html("h2", {class: "grow"}, `Vehicle ${vehicle}`));
  return {
    element: html("div", {class: "body"}, html("div", {class: "pad"}, head, details), list),
    refresh,
    keys: {Escape: () => location.assign(listAddress)}
  };
}
