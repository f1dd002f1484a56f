// Finding a record, and showing it with its timeline.

import * as api from "./api.js";
import { box, el, field, form, grouped, later, value } from "./dom.js";
import { go, link } from "./place.js";
import { counted, grid, heading } from "./results.js";
import { byColumn, fieldNames, timeline } from "./timeline.js";

/** @typedef {import("./place.js").Place} Place */

const LISTED_RECORDS = 100;
const SHOWN_VERSIONS = 200;

/** @param {string} name */
function quoted(name) {
  return `"${name.replaceAll('"', '""')}"`;
}

/** @param {string[]} columns */
function matching(columns) {
  return columns.map((column, place) => `${quoted(column)} = $${place + 1}`).join(" AND ");
}

/**
 * @param {api.Answer} answer
 * @param {api.Table} table
 * @param {api.Row} row
 */
function keyOf(answer, table, row) {
  return table.key.map((name) => row[answer.columns.findIndex((c) => c.name === name)] ?? "");
}

/**
 * @param {Place} place
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 */
export async function recordsPage(place, moment, signal) {
  const tables = await api.tables();
  const table = place.table ? tables.find(({ name }) => name === place.table) : tables[0];
  if (!table) {
    const which = place.table ? `no table named “${place.table}”` : "no table";
    return box("card empty", `There is ${which} that this role may read.`);
  }
  const isOne = table.key.length > 0 && place.key.length === table.key.length;
  const found = isOne ? record(table, place, moment, signal) : list(table, place, moment, signal);
  return box("page", search(tables, table, place), later(found));
}

/**
 * @param {api.Table[]} tables
 * @param {api.Table} table
 * @param {Place} place
 */
function search(tables, table, place) {
  /**
   * @param {string} id
   * @param {string[]} names
   * @param {string | undefined} chosen
   */
  const choice = (id, names, chosen) =>
    el("select", { id }, ...names.map((name) => new Option(name, name, false, name === chosen)));
  const names = tables.map(({ name }) => name);
  const which = choice("table", names, table.name);
  which.onchange = () => go({ table: which.value, key: [], column: "", equals: "" });
  const column = choice("column", table.columns, place.column || table.key[0]);
  const equals = el("input", { id: "equals", value: place.equals, autocomplete: "off" });
  const find = () => {
    const isKey = table.key.length === 1 && table.key[0] === column.value && equals.value !== "";
    const key = isKey ? [equals.value] : [];
    go({ table: table.name, column: column.value, equals: equals.value, key });
  };
  return form(
    "search",
    find,
    field("Table", which),
    field("Where", column),
    field("Is", equals),
    el("button", { className: "primary" }, "Look up"),
  );
}

/**
 * @param {api.Table} table
 * @param {Place} place
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 */
async function list(table, { column, equals }, { position }, signal) {
  const condition = equals ? ` WHERE ${matching([column])}` : "";
  const sql = `SELECT * FROM ${quoted(table.name)}${condition}`;
  const question = { sql, parameters: equals ? [equals] : [], position };
  const answer = await api.query(
    { ...question, sql: `${sql} LIMIT ${LISTED_RECORDS + 1}` },
    signal,
  );
  const rows = answer.rows.slice(0, LISTED_RECORDS);
  const start = answer.hasMore || rows.length < answer.rows.length ? "The first " : "";
  const note = `${start}${counted(rows.length, "record")} at position ${grouped(position)}`;
  /** @type {Parameters<typeof grid>[1]} */
  const linkOf = (row, name) =>
    table.key.includes(name)
      ? link({ table: table.name, key: keyOf(answer, table, row) })
      : undefined;
  return box(
    "card",
    heading(table.name, note, question, table.name),
    grid({ ...answer, rows }, linkOf),
    table.key.length === 0 && box("empty", "Without a primary key, records have no timelines."),
  );
}

/**
 * The record is read at the chosen position. Its timeline goes on to the latest.
 * @param {api.Table} table
 * @param {Place} place
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 */
async function record(table, { key }, moment, signal) {
  const condition = matching(table.key);
  const row = `SELECT * FROM ${quoted(table.name)} WHERE ${condition}`;
  const literal = `'${quoted(table.name).replaceAll("'", "''")}'`;
  const history = `SELECT * FROM history(${literal}) WHERE ${condition} ORDER BY _position DESC`;
  const parameters = key;
  return box(
    "record",
    later(state({ sql: row, parameters, position: moment.position }, table, signal)),
    later(versions({ sql: history, parameters, position: moment.latest }, table, moment, signal)),
  );
}

/**
 * @param {api.Question} question
 * @param {api.Table} table
 * @param {AbortSignal} signal
 */
async function state(question, table, signal) {
  const answer = await api.query(question, signal);
  const [found] = byColumn(answer);
  const note = `${table.name} at position ${grouped(answer.position)}`;
  /** @param {string} name */
  const line = (name) => [el("dt", {}, name), el("dd", {}, value(found?.get(name)))];
  return box(
    "card state",
    heading(question.parameters.join(" · "), note, question, table.name),
    found
      ? el("dl", {}, ...fieldNames(found).flatMap(line))
      : box("empty", "There is no such record at this position."),
  );
}

/**
 * @param {api.Question} question
 * @param {api.Table} table
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 */
async function versions(question, table, moment, signal) {
  const sql = `${question.sql} LIMIT ${SHOWN_VERSIONS + 1}`;
  const answer = await api.query({ ...question, sql }, signal);
  const found = byColumn(answer);
  // The oldest one that was fetched only serves to show what the next changed.
  const isCut = answer.hasMore || found.length > SHOWN_VERSIONS;
  const count = found.length - (isCut ? 1 : 0);
  const kept = moment.horizon === "0" ? "" : `, retained from position ${grouped(moment.horizon)}`;
  const note = isCut
    ? `The latest ${counted(count, "version")}; the downloads have them all`
    : `${counted(count, "version")}${kept}`;
  return box(
    "card",
    heading("Timeline", note, question, `${table.name}-history`),
    timeline(found, count, moment.position),
  );
}
