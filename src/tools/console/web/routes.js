// Each view's address, such as #/flag?id=v17-1. The browser's history does the rest.

/** @param {string} view @param {object} query @returns {string} */
export function addressOf(view, query = {}) {
  const given = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== ""));
  return `#/${view}${given.size > 0 ? `?${given}` : ""}`;
}

/** @returns {{view: string, query: object}} */
export function currentRoute() {
  const [, view = "flags", query = ""] = location.hash.match(/^#\/(\w+)(?:\?(.*))?$/) ?? [];
  return {view, query: Object.fromEntries(new URLSearchParams(query))};
}

/** @param {string} view @param {object} query */
export function go(view, query = {}) {
  location.hash = addressOf(view, query);
}
