// What is being looked at. It is kept after the address's #, which no server is sent, so Back
// works and a view can be passed to a colleague.

/**
 * @typedef {object} Place
 * @property {string} page
 * @property {string} table
 * @property {string[]} key The values of a record's key, or none.
 * @property {string} column With `equals`, narrows the list of records.
 * @property {string} equals
 * @property {string} at A position, or empty for the present.
 */

/** @returns {Place} */
export function here() {
  const fields = new URLSearchParams(location.hash.slice(1));
  /** @param {string} name */
  const text = (name) => fields.get(name) ?? "";
  return {
    page: text("page") || "records",
    table: text("table"),
    key: fields.getAll("key"),
    column: text("column"),
    equals: text("equals"),
    at: text("at"),
  };
}

/** @param {Partial<Place>} changes */
export function link(changes) {
  const { key, ...rest } = { ...here(), ...changes };
  const fields = new URLSearchParams(Object.entries(rest).filter(([, text]) => text !== ""));
  for (const part of key) {
    fields.append("key", part);
  }
  return `#${fields}`;
}

/**
 * Going to the same place asks again.
 * @param {Partial<Place>} changes
 */
export function go(changes) {
  history.pushState(null, "", link(changes));
  dispatchEvent(new HashChangeEvent("hashchange"));
}
