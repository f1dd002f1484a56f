// From what someone typed to a condition on a table.

import * as api from "./api.js";
import { el, field, form } from "./dom.js";
import { forgetDrafts, keepDraft, watchForm } from "./drafts.js";
import { go } from "./place.js";

/** @typedef {{sql: string, parameters: string[], words: string}} Condition */

export const CONTAINS = "contains";

/** @param {string} name */
function quoted(name) {
  return `"${name.replaceAll('"', '""')}"`;
}

/** @param {string[]} columns */
export function matching(columns) {
  return columns.map((column, place) => `${quoted(column)} = $${place + 1}`).join(" AND ");
}

/**
 * All the versions of one key that are retained when it is asked. The horizon may have moved by then.
 * @param {api.Shape} shape
 * @param {{hasStart: boolean, readableSince: string}} form Without a start, only a listing is answered past a horizon.
 */
export function historyOf({ sql, key }, { hasStart, readableSince }) {
  const retained = hasStart ? ", daybook.horizon()" : "";
  const start =
    readableSince === "0" ? retained : `, greatest(daybook.horizon(), ${readableSince})`;
  return `history('${sql.replaceAll("'", "''")}'${start}) WHERE ${matching(key)}`;
}

/**
 * A number may be typed in groups of three, and anything with spaces around it.
 * @param {Pick<api.Field, "kind">} column
 * @param {string} typed
 */
export function tidied({ kind }, typed) {
  const text = typed.replace(/[\u200b-\u200f\ufeff]/g, "").trim();
  const isGrouped =
    kind === "number" && /^-?[1-9]\d{0,2}([,\s])\d{3}(\1\d{3})*(\.\d+)?$/.test(text);
  return isGrouped ? text.replace(/[,\s]/g, "") : text;
}

/**
 * Text is found exactly, an enum by its label in any case, and a time by its day or minute.
 * @param {api.Field} column
 * @param {string} text
 * @param {boolean} isPart Any value is found by any part of its text, in any case.
 * @returns {Promise<Condition>}
 */
export async function condition({ name, kind }, text, isPart) {
  const column = quoted(name);
  if (isPart) {
    const sql = `strpos(lower(${column}::text), lower($1)) > 0`;
    return { sql, parameters: [text], words: `${name} contains “${text}”` };
  }
  if (kind === "text" || kind === "other") {
    const sql = `${column}${kind === "other" ? "::text" : ""} = $1`;
    return { sql, parameters: [text], words: `${name} is “${text}”` };
  }
  if (kind === "label") {
    const sql = `lower(${column}::text) = lower($1)`;
    return { sql, parameters: [text], words: `${name} is “${text}”` };
  }
  if (kind === "time") {
    const { start, end } = await api.span(text);
    const sql = `${column} >= $1 AND ${column} < $2`;
    return { sql, parameters: [start, end], words: `${name} is from ${start} until ${end}` };
  }
  const exact = kind === "date" ? (await api.span(text)).day : text;
  return { sql: `${column} = $1`, parameters: [exact], words: `${name} is ${exact}` };
}

/**
 * @param {api.Table[]} tables
 * @param {api.Table} table
 * @param {import("./place.js").Place} place
 */
export function searchForm(tables, table, place) {
  /**
   * @param {string} id
   * @param {string[]} names
   * @param {string | undefined} chosen
   */
  const choice = (id, names, chosen) =>
    el(
      "select",
      { id },
      ...names.map((name) => el("option", { value: name, selected: name === chosen }, name)),
    );
  const { columns, key } = table.was ?? table.is;
  const which = choice(
    "table",
    tables.map(({ is }) => is.name),
    table.is.name,
  );
  const column = choice(
    "column",
    columns.map(({ name }) => name),
    place.column || key[0],
  );
  const match = choice("match", ["is", CONTAINS], place.match);
  const equals = el("input", { id: "equals", value: place.equals, autocomplete: "off" });
  /**
   * @param {string} column
   * @param {string} equals
   */
  const search = (column, equals) => ({
    table: which.value,
    id: tables[which.selectedIndex]?.id ?? "",
    column,
    match: equals && match.value === CONTAINS ? CONTAINS : "",
    equals,
    key: [],
    skip: "",
    before: "",
    since: "",
    reader: "",
    through: "",
  });
  const [shownColumn, shownMatch] = [column.value, match.value];
  keepDraft(match, `${table.id} ${place.match}`);
  keepDraft(column, `${table.id} ${place.column}`);
  keepDraft(equals, `${table.id} ${place.equals}`);
  watchForm(equals, () => {
    const isAskedAnew = column.value !== shownColumn || match.value !== shownMatch;
    const isNew = equals.value !== place.equals || (equals.value !== "" && isAskedAnew);
    return isNew ? search(column.value, equals.value) : {};
  });
  which.onchange = () => {
    forgetDrafts(column, match, equals);
    go(search("", ""));
  };
  return form(
    "search",
    () => go(search(column.value, equals.value)),
    field("Table", which),
    field("Where", column),
    field("Match", match),
    field("Value", equals),
    el("button", { className: "primary" }, "Look up"),
  );
}
