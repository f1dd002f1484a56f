// Finding a record, and showing it with its timeline.

import * as api from "./api.js";
import { box, el, grouped, later, problem, unmasked, value } from "./dom.js";
import { amend, go, link } from "./place.js";
import { readersCard } from "./readers.js";
import { extent, grid, heading, pager } from "./results.js";
import { CONTAINS, condition, historyOf, matching, searchForm, tidied } from "./search.js";
import { timelineCard } from "./timeline.js";

/** @typedef {import("./place.js").Place} Place */
/**
 * @typedef {object} View
 * @property {api.Table} table
 * @property {boolean} isNamesake Whether `table.was` is another table, which had the name then.
 * @property {Place} place
 * @property {api.Moment} moment
 * @property {AbortSignal} signal
 */

const PAGE_RECORDS = 100;

/**
 * @param {Place} place
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 */
export async function recordsPage(place, moment, signal) {
  const tables = await api.tables(moment.position);
  const table = place.table
    ? (tables.find(({ id }) => id === place.id) ?? tables.find(({ is }) => is.name === place.table))
    : tables[0];
  if (!table) {
    const which = place.table ? `no table named “${place.table}”` : "no table";
    const words = `There is ${which} that this role may read whole. The Query page reads views and single columns. `;
    const own = { table: "", id: "", column: "", match: "", equals: "", key: [], skip: "" };
    return box("card empty", words, tables.length > 0 && link(own, "Go to this role's tables"));
  }
  // A link may be to a table that this one has replaced.
  const isOther = place.id !== "" && place.id !== table.id && table.was?.name !== table.is.name;
  const was = isOther || !table.was ? await namesake(table.is, moment, signal) : null;
  signal.throwIfAborted();
  if (isOther && !was) {
    const gone = box("card empty", `The table that was named ${place.table} has been replaced.`);
    return box("page", searchForm(tables, table, place), gone);
  }
  amend({ table: table.is.name, id: isOther ? place.id : table.id });
  const view = { table: was ? { ...table, was } : table, isNamesake: !!was, place, moment, signal };
  const isOne = table.is.key.length > 0 && place.key.length === table.is.key.length;
  const found = isOne ? Promise.resolve(record(view, place.key)) : search(view);
  const asking = found.catch((error) => problem(error, (equals) => go({ equals })));
  const warning = `At this position, ${table.is.name} was another table than today's. Its history is on the Query page.`;
  const form = searchForm(tables, view.table, place);
  return box("page", form, was && box("card empty", warning), later(asking));
}

/**
 * The table that had this one's name at a position, if any did. It is searched as this one is.
 * @param {api.Shape} today
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 * @returns {Promise<api.Shape | null>}
 */
async function namesake(today, { position }, signal) {
  const { columns, key } = today;
  const sql = `SELECT * FROM ${today.sql} LIMIT 0`;
  const answer = await unless(/^42P01$/, api.query({ sql, parameters: [], position }, signal));
  if (!answer) {
    return null;
  }
  const names = answer.columns.map((column) => column.name);
  return {
    ...today,
    columns: names.map((name) => columns.find((it) => it.name === name) ?? { name, kind: "other" }),
    key: key.every((part) => names.includes(part)) ? key : [],
  };
}

/**
 * The answer, or null if it is refused with such a code.
 * @param {RegExp} code
 * @param {Promise<api.Answer>} coming
 */
function unless(code, coming) {
  return coming.catch((error) => {
    if (error instanceof api.Refusal && code.test(error.code)) {
      return null;
    }
    throw error;
  });
}

/** @param {api.Table} table */
function unborn({ is }) {
  return box("empty", `The table ${is.name} had not been created at this position.`);
}

/**
 * The record that has just what was typed for its key, or else a list.
 * @param {View} view
 */
async function search(view) {
  const { table, place, moment, signal } = view;
  const shape = table.was;
  if (!shape) {
    return box("card", unborn(table));
  }
  const column = shape.columns.find(({ name }) => name === place.column);
  const isPart = place.match === CONTAINS;
  const text = tidied(column && !isPart ? column : { kind: "text" }, place.equals);
  if (!text) {
    return list(view, shape);
  }
  if (!column) {
    return box("card empty", `The table had no column ${place.column} at this position.`);
  }
  const wanted = await condition(column, text, isPart);
  const isWholeKey = shape.key.length === 1 && shape.key[0] === column.name;
  if (isWholeKey && !isPart && column.kind !== "time") {
    // A record that was deleted, or made later, has a timeline too.
    const key = wanted.parameters;
    const sql = `SELECT 1 FROM ${historyOf(table.is, { ...table, hasStart: true })} LIMIT 1`;
    const asked = api.query({ sql, parameters: key, position: moment.latest }, signal);
    const isKey = await asked.then(
      ({ rows }) => rows.length > 0,
      () => false,
    );
    if (isKey && !signal.aborted) {
      amend({ key });
      return record(view, key);
    }
  }
  return list(view, shape, wanted);
}

/**
 * @param {View} view
 * @param {api.Shape} shape
 * @param {import("./search.js").Condition} [wanted]
 */
async function list({ table, place, moment: { position }, signal }, shape, wanted) {
  const from = `FROM ${shape.sql}${wanted ? ` WHERE ${wanted.sql}` : ""}`;
  const question = { sql: `SELECT * ${from}`, parameters: wanted?.parameters ?? [], position };
  const skip = Math.max(0, Number.parseInt(place.skip, 10) || 0);
  const sql = `${question.sql} LIMIT ${PAGE_RECORDS + 1} OFFSET ${skip}`;
  const answer = await api.query({ ...question, sql }, signal);
  const rows = answer.rows.slice(0, PAGE_RECORDS);
  const hasMore = answer.hasMore || rows.length < answer.rows.length;

  const which = `${wanted ? ` where ${wanted.words},` : ""} at position ${grouped(position)}`;
  const note = el("span", {}, `Counting the records${which}…`);
  /** @param {string} text */
  const say = (text) => note.replaceChildren(...unmasked(text));
  // Counting a large table takes a while, so the rows do not wait for it.
  const total =
    hasMore || (skip > 0 && rows.length === 0)
      ? api
          .query({ ...question, sql: `SELECT count(*) ${from}` }, signal)
          .then((count) => Number(count.rows[0]?.[0]))
      : Promise.resolve(skip + rows.length);
  total.then(
    (total) => say(`${extent("record", skip, rows.length, total)}${which}`),
    () => say(`Records from ${grouped(skip + 1)}${which}; too many to count`),
  );

  /** @type {Parameters<typeof grid>[1]} */
  const linkOf = (row, name) => {
    const key = shape.key.map((part) => row[shape.columns.findIndex((c) => c.name === part)] ?? "");
    return shape.key.includes(name) ? { key, skip: "" } : undefined;
  };
  /** @param {number} first Every page is of one position, so that none misses or repeats a row. */
  const page = (first) => ({ at: position, asked: place.asked, skip: `${Math.max(0, first)}` });
  return box(
    "card",
    heading(shape.name, note, question, table.is.name),
    grid({ ...answer, rows }, linkOf),
    pager(
      ["Previous page", skip > 0 && page(skip - PAGE_RECORDS)],
      ["Next page", hasMore && page(skip + rows.length)],
    ),
    table.is.key.length === 0 && box("empty", "Without a primary key, records have no timelines."),
  );
}

/**
 * The record is read at the chosen position. Its timeline goes on to the latest.
 * @param {View} view
 * @param {string[]} key
 */
function record(view, key) {
  if (view.isNamesake) {
    return later(state(view, key));
  }
  return box(
    "record",
    later(state(view, key)),
    later(timelineCard(view, key)),
    readersCard(view, key),
  );
}

/**
 * @param {View} view
 * @param {string[]} key
 */
async function state({ table, moment: { position }, signal }, key) {
  const shape = table.was;
  if (!shape?.key.length) {
    const keyless = box("empty", "The table did not have this key yet at this position.");
    return box("card state", shape ? keyless : unborn(table));
  }
  const none = box("empty", "There is no such record at this position.");
  const sql = `SELECT * FROM ${shape.sql} WHERE ${matching(shape.key)}`;
  const question = { sql, parameters: key, position };
  // No record had a key that the column's type of that time cannot hold.
  const answer = await unless(/^22(003|007|008|P02)$/, api.query(question, signal));
  if (!answer) {
    return box("card state", none);
  }
  const { columns, rows } = answer;
  /** @param {api.Row} row */
  const lines = (row) =>
    columns.flatMap(({ name }, place) => [el("dt", {}, name), el("dd", {}, value(row[place]))]);
  const note = `${shape.name} at position ${grouped(position)}`;
  return box(
    "card state",
    heading(key.join(" · "), note, question, table.is.name),
    rows.length > 1 &&
      box("empty", "The table had no primary key yet, and several rows had this key."),
    ...(rows.length > 0 ? rows.map((row) => el("dl", {}, ...lines(row))) : [none]),
  );
}
