// A record's versions, newest first: who, when, why, and what changed.

import * as api from "./api.js";
import { box, el, grouped, value } from "./dom.js";
import { link } from "./place.js";
import { extent, heading, pager } from "./results.js";
import { historyOf } from "./search.js";

/** @typedef {{name: string | null, old?: string | null, new: string | null}} Field */
/**
 * A version of the record, or a change to its table.
 * @typedef {object} Event
 * @property {string} position
 * @property {string} time
 * @property {string | null} actor
 * @property {string | null} person
 * @property {string | null} reason
 * @property {string} op
 * @property {Field[]} fields
 */
/** @typedef {{events: Event[], total: number, newer: number}} Timeline */

const VERBS = new Map([
  ["initial", "Saved"],
  ["insert", "Created"],
  ["update", "Changed"],
  ["delete", "Deleted"],
]);

/** @type {Map<string, (field: Field) => string>} */
const SCHEMA_CHANGES = new Map([
  ["rename table", (it) => `The table ${it.old} was renamed ${it.new}.`],
  ["add column", (it) => `The column ${it.name} was added, with ${it.new ?? "no value"} here.`],
  ["drop column", (it) => `The column ${it.name} was dropped.`],
  ["rename column", (it) => `The column ${it.old} was renamed ${it.new}.`],
  ["change type", (it) => `The column ${it.name} was changed from ${it.old} to ${it.new}.`],
]);

/** @param {Field} field */
function line(field) {
  const change =
    field.old === undefined
      ? [value(field.new)]
      : [el("del", {}, value(field.old)), " → ", el("ins", {}, value(field.new))];
  return [el("dt", {}, field.name), el("dd", {}, ...change)];
}

/**
 * @param {Event} event
 * @param {boolean} isOldest Whether the version before it has expired.
 */
function changes({ op, fields }, isOldest) {
  const list = el("dl", {}, ...fields.flatMap(line));
  if (!VERBS.has(op)) {
    return box("", ...fields.map((field) => SCHEMA_CHANGES.get(op)?.(field) ?? op));
  }
  if (op === "update" && !isOldest) {
    return fields.length > 0 ? list : box("note", "It was saved again with the same values.");
  }
  const summary = op === "insert" ? "Its first values" : "Its values; earlier ones have expired";
  return op !== "delete" && el("details", {}, el("summary", {}, summary), list);
}

/**
 * @param {Event} event
 * @param {api.Moment} moment
 * @param {boolean} isCurrent
 */
function item(event, { position, horizon }, isCurrent) {
  const [at, verb] = [BigInt(event.position), VERBS.get(event.op)];
  const where = `position ${grouped(event.position)}`;
  const className = `${verb ? event.op : "schema"}${at > BigInt(position) ? " future" : ""}`;
  return el(
    "li",
    { className, ariaCurrent: `${isCurrent}` },
    box(
      "what",
      el(
        "span",
        {},
        el("b", {}, verb ?? "Table altered"),
        " by ",
        el("b", {}, value(event.actor)),
        event.person && ", for ",
        event.person && el("b", {}, value(event.person)),
      ),
      at < BigInt(horizon)
        ? el("span", { className: "note" }, `${where}, expired`)
        : link({ at: event.position }, where),
    ),
    el("time", {}, event.time),
    event.reason && el("q", {}, event.reason),
    changes(event, at <= BigInt(horizon)),
  );
}

/**
 * The query for a record's versions. It is empty if the table did not have its key.
 * @param {api.Shape | null} shape
 */
function signable(shape) {
  if (!shape?.key.length) {
    return "";
  }
  const person = shape.columns.some(({ name }) => name === "_person") ? "" : ", _person";
  return `SELECT *${person} FROM ${historyOf(shape)} ORDER BY _position DESC, _op = 'delete'`;
}

/**
 * @param {import("./records.js").View} view
 * @param {string[]} key
 */
export async function timelineCard({ table, place, moment, signal }, key) {
  const before = place.before || null;
  const { events, total, newer } = await api.timeline({ table: table.id, key, before }, signal);
  const versions = events.filter(({ op }) => VERBS.has(op));
  const isOnPage = !before || BigInt(moment.position) < BigInt(before);
  const current = versions.find((it) => isOnPage && BigInt(it.position) <= BigInt(moment.position));
  const kept = moment.horizon === "0" ? "" : `, retained from position ${grouped(moment.horizon)}`;
  const note = `${extent("version", newer, versions.length, total)}${kept}`;
  const { position } = moment;
  const scope = `. The downloads end at position ${grouped(position)}, and a receipt has the columns of that time.`;
  const history = { sql: signable(table.was), parameters: key, position };
  const upToHere = { table: table.id, key, before: `${BigInt(position) + 1n}` };
  const hasMore = newer + versions.length < total;
  return box(
    "card",
    heading("Timeline", note + scope, history, `${table.is.name}-history`, upToHere),
    el("ol", { className: "timeline" }, ...events.map((it) => item(it, moment, it === current))),
    pager(
      ["Latest versions", newer > 0 && { before: "" }],
      ["Older versions", hasMore && { before: versions.at(-1)?.position ?? "" }],
    ),
  );
}
