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
 * @property {string | null} time
 * @property {string | null} actor
 * @property {string | null} person
 * @property {string | null} reason
 * @property {string} op
 * @property {Field[]} fields
 * @property {boolean} isOfAnotherRow The table had no key yet, and a different row was the record.
 * @property {boolean} isBetweenLives The table changed while the record was deleted.
 * @property {boolean} cameIntoSight A policy hides the version before.
 */
/**
 * Where a timeline starts, and what has become of the versions before.
 * @typedef {{position: string, isExpired: boolean}} Start
 */
/** @typedef {{events: Event[], total: number, newer: number}} Timeline */

const VERBS = new Map([
  ["initial", "Written"],
  ["insert", "Created"],
  ["update", "Changed"],
  ["delete", "Deleted"],
]);

const LEFT_SIGHT = "left sight";

/** @param {string | null} text */
function given(text) {
  return text === "" ? "empty text" : (text ?? "no value");
}

/** @type {Map<string, (field: Field, event: Event) => string>} */
const SCHEMA_CHANGES = new Map([
  ["rename table", (it) => `The table ${it.old} was renamed ${it.new}.`],
  ["set schema", (it) => `The table's schema changed from ${it.old} to ${it.new}.`],
  [
    "add column",
    (it, { isBetweenLives }) =>
      `The column ${it.name} was added${isBetweenLives ? "" : `, with ${given(it.new)} here`}.`,
  ],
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
 * @param {Start} start
 */
function changes(event, start) {
  const { op, fields } = event;
  const list = el("dl", {}, ...fields.flatMap(line));
  if (!VERBS.has(op)) {
    return box("", ...fields.map((field) => SCHEMA_CHANGES.get(op)?.(field, event) ?? op));
  }
  if (event.cameIntoSight) {
    const note =
      "It came into this role's sight with these values. Which of them changed is hidden.";
    return box("", box("note", note), list);
  }
  if (op === "update") {
    return fields.length > 0 ? list : box("note", "It was saved again with the same values.");
  }
  const earlier = start.isExpired ? "have expired" : "are closed to this role";
  const summary =
    op === "insert"
      ? "Its first values"
      : `Its values at position ${grouped(start.position)}; earlier ones ${earlier}`;
  return op !== "delete" && el("details", {}, el("summary", {}, summary), list);
}

/**
 * @param {Event} event
 * @param {api.Moment} moment
 * @param {Start} start
 * @param {boolean} isCurrent
 */
function item(event, { position }, start, isCurrent) {
  const [at, own] = [BigInt(event.position), VERBS.get(event.op)];
  const verb = event.isOfAnotherRow ? `Another row ${own?.toLowerCase()}` : own;
  const kind = event.isOfAnotherRow ? "another" : event.op;
  const where = `position ${grouped(event.position)}`;
  const className = `${verb ? kind : "schema"}${at > BigInt(position) ? " future" : ""}`;
  if (event.op === LEFT_SIGHT) {
    const what = `${event.isOfAnotherRow ? "Another row" : "It"} left this role's sight`;
    const head = box("what", el("b", {}, what), link({ at: event.position }, where));
    return el("li", { className, ariaCurrent: `${isCurrent}` }, head);
  }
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
      at < BigInt(start.position)
        ? el(
            "span",
            { className: "note" },
            `${where}, ${start.isExpired ? "expired" : "closed to this role"}`,
          )
        : link({ at: event.position }, where),
    ),
    el("time", {}, event.time),
    event.reason && el("q", {}, event.reason),
    event.isOfAnotherRow &&
      box("note", "The table had no primary key yet. The record was a different row."),
    changes(event, start),
  );
}

/**
 * The query for a record's versions. It is empty if the table did not have its key.
 * @param {api.Table} table
 * @param {string} horizon
 */
function signable({ was: shape, readableSince }, horizon) {
  if (!shape?.key.length) {
    return "";
  }
  const person = shape.columns.some(({ name }) => name === "_person") ? "" : ", _person";
  const row = shape.hasStoredRows ? ", _stored_row" : "";
  // Only without a start can it be signed while a cluster is being upgraded.
  const versions = historyOf(shape, { hasStart: !shape.isKeyed && horizon !== "0", readableSince });
  return `SELECT *${person}${row} FROM ${versions} ORDER BY _position DESC, _op = 'delete'`;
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
  const states = events.filter(({ op }) => VERBS.has(op) || op === LEFT_SIGHT);
  const current = states.find(
    (it) => isOnPage && !it.isOfAnotherRow && BigInt(it.position) <= BigInt(moment.position),
  );
  const isExpired = BigInt(table.readableSince) <= BigInt(moment.horizon);
  const start = { position: isExpired ? moment.horizon : table.readableSince, isExpired };
  const why = isExpired ? "retained" : "open to this role";
  const kept = start.position === "0" ? "" : `, ${why} from position ${grouped(start.position)}`;
  const note = `${extent("version", newer, versions.length, total)}${kept}`;
  const { position } = moment;
  const scope = `. The downloads end at position ${grouped(position)}, and a receipt has the columns of that time.`;
  const history = { sql: signable(table, moment.horizon), parameters: key, position };
  const upToHere = { table: table.id, key, before: `${BigInt(position) + 1n}` };
  const hasMore = newer + versions.length < total;
  return box(
    "card",
    heading("Timeline", note + scope, history, `${table.is.name}-history`, upToHere),
    el(
      "ol",
      { className: "timeline" },
      ...events.map((it) => item(it, moment, start, it === current)),
    ),
    pager(
      ["Latest versions", newer > 0 && { before: "" }],
      ["Older versions", hasMore && { before: versions.at(-1)?.position ?? "" }],
    ),
  );
}
