// What is being looked at. It is kept after the address's #, which no server is sent, so Back
// works and a view can be passed to a colleague.
//
// The address always names a position. That a tab is following the present is kept in its own
// history, which a link does not carry. So is what the other pages show: whoever is sent a query
// must not learn which patient was looked up before it.

import { el } from "./dom.js";

const RECORDS = {
  /** Today's name, and the id that outlasts a rename. */
  table: "",
  id: "",
  /** @type {string[]} The values of a record's key, or none. */
  key: [],
  /** With `equals`, narrows the list of records. */
  column: "",
  /** "contains", or empty for an exact search. */
  match: "",
  equals: "",
  /** How many rows the earlier pages of a list have. */
  skip: "",
  /** The position that this page of a timeline is before. */
  before: "",
  /** The time from which a record's readers are shown, and the role whose reads are listed. */
  since: "",
  reader: "",
  /** The position that the pages of that list are all of. */
  through: "",
};

const QUERY = {
  sql: "",
  /** The role whose query this is, if it is being asked again. */
  askedBy: "",
  /** That role's time zone, if it was recorded. */
  zone: "",
  /** The `search_path` of whoever asked the query first. */
  path: "",
  /** @type {string[]} The types that it gave its parameters. */
  type: [],
  /** @type {string[]} As JSON, since one may be null. */
  parameter: [],
};

const NOWHERE = {
  page: "records",
  ...RECORDS,
  ...QUERY,
  /** A position, or empty for the present. */
  at: "",
  /** The time that `at` was found from, if one was typed. */
  asked: "",
};

/** @typedef {typeof NOWHERE} Place */

/** The event that follows each step forward. */
export const MOVED = "daybook-moved";

/** The position that the page shows, even if it is the present. */
let shown = "";

/**
 * Finds what has been typed into the clock, or has the clock say why it cannot.
 * @type {() => Promise<Partial<Place> | undefined>}
 */
let typed = async () => undefined;

/** @returns {Place} */
export function here() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const place = Object.entries(NOWHERE).map(([name, none]) => [
    name,
    Array.isArray(none) ? fields.getAll(name) : (fields.get(name) ?? none),
  ]);
  const { aside, isPresent } = history.state ?? {};
  return { ...Object.fromEntries(place), ...aside, ...(isPresent && { at: "" }) };
}

/**
 * A place's address, and what that leaves out because it belongs to another page.
 * @param {Partial<Place>} changes
 */
function written(changes) {
  const place = { ...here(), ...("at" in changes && { asked: "" }), ...changes };
  /** @param {[string, unknown]} field */
  const isAside = ([name]) =>
    (name in QUERY && place.page !== "query") ||
    (name in RECORDS && ["query", "cluster"].includes(place.page));
  const fields = Object.entries(place);
  const pairs = fields
    .filter((field) => !isAside(field))
    .flatMap(([name, value]) =>
      Array.isArray(value) ? value.map((part) => [name, part]) : value ? [[name, value]] : [],
    );
  const aside = Object.fromEntries(fields.filter(isAside));
  return { address: `#${new URLSearchParams(pairs)}`, aside };
}

/**
 * Adds to the address what the page has worked out, without moving.
 * @param {Partial<Place>} found
 */
export function amend(found) {
  const isPresent = here().at === "";
  const { address, aside } = written({ ...found, ...(isPresent && { at: shown }) });
  history.replaceState({ isPresent, aside }, "", address);
}

/** @param {string} position The one that is being shown. */
export function pin(position) {
  shown = position;
  amend({});
}

/** @param {typeof typed} pending */
export function watchClock(pending) {
  typed = pending;
}

export function isClockEdited() {
  return document.querySelector(".clock.edited") !== null;
}

/**
 * Going to the same place asks again. A time or position that has been typed comes along, and if it
 * cannot be found, nothing happens but that the clock says why. Returns whether it went.
 * @param {Partial<Place>} changes
 */
export async function go(changes) {
  const isTaken = isClockEdited() && !("at" in changes);
  const moment = isTaken ? await typed() : {};
  if (moment) {
    const { address, aside } = written({ ...changes, ...moment });
    history.pushState({ aside }, "", address);
    dispatchEvent(new Event(MOVED));
  }
  return moment !== undefined;
}

/**
 * A link. Copied, or opened in another tab, it shows the position of this page.
 * @param {Partial<Place>} changes
 * @param {import("./dom.js").Child[]} children
 */
export function link(changes, ...children) {
  const href = written({ at: here().at || shown, ...changes }).address;
  const anchor = el("a", { href }, ...children);
  anchor.onclick = (event) => {
    if (!(event.ctrlKey || event.metaKey || event.shiftKey)) {
      event.preventDefault();
      go(changes);
    }
  };
  return anchor;
}
