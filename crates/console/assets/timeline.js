// A record's versions, newest first: who, when, why, and what changed.

import { box, el, grouped, value } from "./dom.js";
import { link } from "./place.js";

/** @typedef {Map<string, string | null>} Version A row of history(), by column. */

const STAMPS = ["_position", "_until", "_time", "_actor", "_reason", "_op"];
const VERBS = new Map([
  ["insert", "Created"],
  ["update", "Changed"],
  ["delete", "Deleted"],
]);

/**
 * @param {import("./api.js").Answer} answer
 * @returns {Version[]}
 */
export function byColumn({ columns, rows }) {
  return rows.map((row) => new Map(columns.map(({ name }, place) => [name, row[place] ?? null])));
}

/** @param {Version} version */
export function fieldNames(version) {
  return [...version.keys()].filter((name) => !STAMPS.includes(name));
}

/**
 * @param {Version} version
 * @param {Version | undefined} before Missing if it is not retained.
 */
function changes(version, before) {
  const op = version.get("_op");
  if (op === "delete") {
    return null;
  }
  const old = op === "update" ? before : undefined;
  const changed = fieldNames(version).filter((name) => old?.get(name) !== version.get(name));
  const lines = changed.flatMap((name) => [
    el("dt", {}, name),
    old
      ? el(
          "dd",
          {},
          el("del", {}, value(old.get(name))),
          " → ",
          el("ins", {}, value(version.get(name))),
        )
      : el("dd", {}, value(version.get(name))),
  ]);
  if (old) {
    return lines.length > 0 ? el("dl", {}, ...lines) : box("note", "No field changed.");
  }
  const summary = op === "insert" ? "Its first values" : "Its values; earlier ones have expired";
  return el("details", {}, el("summary", {}, summary), el("dl", {}, ...lines));
}

/**
 * @param {Version[]} versions Newest first.
 * @param {number} count How many of them to show.
 * @param {string} position The one being looked at.
 */
export function timeline(versions, count, position) {
  /** @param {Version} version */
  const at = (version) => version.get("_position") ?? "0";
  const current = versions.find((version) => BigInt(at(version)) <= BigInt(position));
  const items = versions.slice(0, count).map((version, place) => {
    const [op, reason] = [version.get("_op") ?? "", version.get("_reason")];
    const isLater = BigInt(at(version)) > BigInt(position);
    return el(
      "li",
      { className: `${op}${isLater ? " future" : ""}`, ariaCurrent: `${version === current}` },
      box(
        "what",
        el(
          "span",
          {},
          el("b", {}, VERBS.get(op)),
          " by ",
          el("b", {}, value(version.get("_actor"))),
        ),
        el("a", { href: link({ at: at(version) }) }, `position ${grouped(at(version))}`),
      ),
      el("time", {}, version.get("_time")),
      reason && el("q", {}, reason),
      changes(version, versions[place + 1]),
    );
  });
  return el("ol", { className: "timeline" }, ...items);
}
