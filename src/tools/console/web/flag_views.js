// The panel's list of flags, and a vehicle's dossier.
import {get, request} from "./api.js";
import {button, capitalised, choices, facts, html, pill, update, when} from "./dom.js";

/** @returns {string} */
export const titleOf = (flag) =>
  `${capitalised(flag.kind)} ${flag.class === "unknown" ? "object" : flag.class}`;

export const statePill = (flag) => (flag.cleared ? pill("Cleared", "muted") : pill("Open", "suspect"));

export const problem = (error) =>
  html("p", {class: "receipt bad", role: "alert"}, `${capitalised(error.message)}.`);

export const flagRow = (go, flag) =>
  html("button", {class: flag.cleared ? "flag" : "flag open", type: "button", onclick: () => go.flag(flag)},
    html("span", {class: "bar"}, html("b", {class: "grow"}, titleOf(flag)),
      html("span", {class: "muted"}, when(flag.t)), flag.cleared && statePill(flag)),
    html("span", {class: "muted"}, `${flag.id} · ${flag.segment ?? "off the map"} · ${flag.region}`));

const mentions = (flag, text) =>
  `${flag.id} ${flag.segment} ${flag.region} ${titleOf(flag)}`.toLowerCase().includes(text.toLowerCase());

async function downloadAudit() {
  const address = URL.createObjectURL(await (await request("audit")).blob());
  html("a", {href: address, download: "harborline-audit.csv"}).click();
  URL.revokeObjectURL(address);
}

export function flagsView(go) {
  let latest;
  let shown = "Open";
  const list = html("div");
  const search = html("input", {
    type: "search",
    class: "grow",
    placeholder: "Vehicle or place",
    "aria-label": "Vehicle or place",
    oninput: () => refresh(latest)
  });
  const refresh = (state) => {
    latest = state;
    const {flags, silent_regions: silent} = state.ledger;
    const sought = search.value.trim();
    const rows = flags.filter((flag) => (shown === "All" || !flag.cleared) && mentions(flag, sought))
                   .map((flag) => flagRow(go, flag));
    const notes = [];
    if (silent.length > 0)
      notes.push(html(
        "p", {class: "pad caution"}, `This list may be incomplete. No answer from ${silent.join(", ")}.`));
    if (sought)
      notes.push(
        html("p", {class: "pad"}, button(`Open the dossier of ${sought}`, () => go.vehicle(sought))));
    const unlisted = state.overview.open_flags - flags.filter((flag) => !flag.cleared).length;
    if (unlisted > 0)
      rows.push(html("p", {class: "empty"},
        `${unlisted} more are open. The command "harborline flags list" shows them all.`));
    update(list, ...notes,
      ...(rows.length > 0 ? rows
                          : [html("p", {class: "empty"}, shown === "All" ? "No flags." : "No open flags.")]));
  };
  const filter = html("div", {class: "switch"}, ...choices(["Open", "All"], shown, (label) => {
    shown = label;
    refresh(latest);
  }));
  const audit = button("Export", () => downloadAudit().catch((error) => list.prepend(problem(error))),
    {title: "Download the audit trail as CSV"});
  return {
    element:
      html("div", {}, html("div", {class: "pad"}, html("div", {class: "bar"}, search, filter, audit)), list),
    refresh
  };
}

const dossierFacts = (dossier) => facts([
  [
    "Trust",
    html("span", {class: "bar"}, dossier.trust.toFixed(2),
      dossier.down_weighted ? pill("Down-weighted", "suspect") : pill("Trusted", "good"))
  ],
  ["Open flags", dossier.flags],
  ["Flags ever raised", dossier.flags_raised],
  ["Agreement overall", dossier.broad_mean.toFixed(2)],
  [
    "Disputed objects",
    dossier.pairs.length === 0
      ? "none"
      : html("div", {},
          ...dossier.pairs.map(
            (pair) => html("div", {}, `${titleOf(pair)}, score ${pair.pair_score.toFixed(2)}`)))
  ],
  [
    "Position",
    dossier.lost_position
      ? pill("Lost", "caution")
      : `corrected by ${dossier.aligned_by_m.toFixed(1)} m and ${dossier.aligned_by_deg.toFixed(1)}°`
  ],
  ["Group", dossier.group ?? "its own"],
  ["Held by", dossier.holder],
  ["Version", dossier.version],
]);

/** @param {string} vehicle */
export function vehicleView(go, vehicle) {
  const details = html("div", {}, html("p", {class: "muted"}, "Asking its holder…"));
  const list = html("div");
  let asking = false;
  const refresh = async ({ledger}) => {
    update(list, ...ledger.flags.filter((flag) => flag.vehicle === vehicle).map((flag) => flagRow(go, flag)));
    if (asking) return;
    asking = true;
    update(details, await get("dossier", {vehicle}).then(dossierFacts, problem));
    asking = false;
  };
  const head = html("div", {class: "bar"}, button("‹", () => go.tab("Flags"), {"aria-label": "Back"}),
    html("h2", {class: "grow"}, `Vehicle ${vehicle}`));
  return {element: html("div", {}, html("div", {class: "pad"}, head, details), list), refresh};
}
