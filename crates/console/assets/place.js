// What is being looked at. It is kept after the address's #, which no server is sent, so Back
// works and a view can be passed to a colleague.
//
// The address always names a position. That a tab is following the present is kept in its own
// history, which a link does not carry.

import { el } from "./dom.js";

const NOWHERE = {
  page: "records",
  /** Today's name, and the id that outlasts a rename. */
  table: "",
  id: "",
  /** @type {string[]} The values of a record's key, or none. */
  key: [],
  /** With `equals`, narrows the list of records. */
  column: "",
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
  return { ...Object.fromEntries(place), ...(history.state?.isPresent && { at: "" }) };
}

/** @param {Partial<Place>} changes */
function address(changes) {
  const place = Object.entries({ ...here(), ...("at" in changes && { asked: "" }), ...changes });
  const pairs = place.flatMap(([name, value]) =>
    Array.isArray(value) ? value.map((part) => [name, part]) : value ? [[name, value]] : [],
  );
  return `#${new URLSearchParams(pairs)}`;
}

/**
 * Adds to the address what the page has worked out, without moving.
 * @param {Partial<Place>} found
 */
export function amend(found) {
  const isPresent = here().at === "";
  history.replaceState({ isPresent }, "", address({ ...found, ...(isPresent && { at: shown }) }));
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
    history.pushState(null, "", address({ ...changes, ...moment }));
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
  const anchor = el("a", { href: address({ at: here().at || shown, ...changes }) }, ...children);
  anchor.onclick = (event) => {
    if (!(event.ctrlKey || event.metaKey || event.shiftKey)) {
      event.preventDefault();
      go(changes);
    }
  };
  return anchor;
}
