// The ways to colour a region. Each band has a label, a tone from the style sheet, and a test.

/** @typedef {{label: string, tone: string, holds: (region: object) => boolean}} Band */

const state = (health, label, tone) => ({label, tone, holds: (region) => region.health === health});
const under = (field, limit, label, tone) =>
  ({label, tone, holds: (region) => region[field] !== null && region[field] < limit});
const UNKNOWN = {
  label: "Unknown",
  tone: "text",
  holds: (region) => region.reports === null
};
const NO_TRAFFIC = {
  label: "No traffic",
  tone: "idle",
  holds: (region) => region.reports === 0
};

/** @type {Record<string, Band[]>} */
export const MEASURES = {
  Health: [
    state("healthy", "Healthy", "good"),
    state("exposed", "Replica missing", "caution"),
    state("down", "No trusted scenes", "bad"),
  ],
  Load: [
    NO_TRAFFIC,
    under("reports", 400, "Under 400 reports/s", "witness"),
    under("reports", 1000, "Under 1,000", "good"),
    under("reports", 3000, "Under 3,000", "caution"),
    under("reports", Infinity, "3,000 or more", "warning"),
    UNKNOWN,
  ],
  Latency: [
    NO_TRAFFIC,
    under("slowest_answer_ms", 25, "Slowest under 25 ms", "good"),
    under("slowest_answer_ms", 75, "Under 75 ms", "caution"),
    under("slowest_answer_ms", 150, "Under 150 ms", "warning"),
    under("slowest_answer_ms", Infinity, "Past the deadline", "bad"),
    UNKNOWN,
  ],
};

/** @param {string} measure @param {object} region @returns {Band} */
export const bandOf = (measure, region) => MEASURES[measure].find((band) => band.holds(region));
