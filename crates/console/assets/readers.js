// Who saw a record, up to now.

import * as api from "./api.js";
import { box, el, field, form, grouped, later, problem, value } from "./dom.js";
import { forgetDrafts, keepDraft } from "./drafts.js";
import { go, link } from "./place.js";
import { extent, grid, heading, pager } from "./results.js";

const PAGE_READS = 100;
const WEEK_MS = 7 * 24 * 3600 * 1000;

/**
 * It goes through every read of the period, so it waits to be asked.
 * @param {import("./records.js").View} view
 * @param {string[]} key
 */
export function readersCard(view, key) {
  const { place, moment } = view;
  const day = Date.parse(moment.time.slice(0, 10));
  const weekBefore = new Date(day - WEEK_MS).toISOString().slice(0, 10);
  const since = el("input", { id: "since", value: place.since || weekBefore });
  keepDraft(since, place.since);
  const trouble = box("trouble");
  /** @param {string} typed */
  const ask = (typed) =>
    api.span(typed).then(
      ({ start }) => {
        forgetDrafts(since);
        go({ since: start, reader: "", through: "", skip: "" });
      },
      (error) => trouble.replaceChildren(problem(error, ask)),
    );
  const question = form(
    "search",
    () => ask(since.value),
    field("Reads since", since),
    el("button", {}, "Who saw this record?"),
    trouble,
  );
  if (!place.since) {
    return box("readers", question);
  }
  const parameters = [place.since, view.table.is.sql, ...key];
  const call = parameters.slice(1).map((_, place) => `$${place + 2}`);
  const from = `FROM daybook.readers(${call.join(", ")}) WHERE time >= $1`;
  const source = api
    .moment({ for: { sql: `SELECT 1 ${from}`, parameters, position: null, path: api.NO_PATH } })
    .then(({ position }) => ({ sql: from, parameters, position, path: api.NO_PATH }));
  return box(
    "readers",
    question,
    later(source.then((it) => summary(view, it))),
    place.reader && later(source.then((it) => reads(view, it)).then(broughtIntoView)),
  );
}

/**
 * Each step draws the page anew, from its top.
 * @param {HTMLElement} card
 */
function broughtIntoView(card) {
  requestAnimationFrame(() => card.scrollIntoView());
  return card;
}

/**
 * @param {import("./records.js").View} view
 * @param {api.Question} source Its text starts at FROM.
 */
async function summary({ place, signal, table }, source) {
  const sql = `SELECT role, person, count(*) FILTER (WHERE certainty = 'certain') AS certain,
  count(*) FILTER (WHERE certainty = 'possible') AS possible, min(time) AS first, max(time) AS last
${source.sql} GROUP BY role, person ORDER BY role, person`;
  const question = { ...source, sql };
  const answer = await api.query(question, signal);
  const note =
    `From ${place.since} up to position ${grouped(answer.position)}. A certain read asked for this ` +
    "record by its key. A possible one searched its table; choose a role to settle those." +
    (answer.rows.some(([role]) => role === null)
      ? " The row with no role is a gap: records of reads from that time may be missing."
      : "") +
    (answer.hasMore ? " The downloads have more readers." : "");
  /** @type {Parameters<typeof grid>[1]} */
  const linkOf = (row, name) =>
    name === "role" ? { reader: row[0] ?? "", through: "", skip: "" } : undefined;
  return box(
    "card",
    heading("Who saw it", note, question, `${table.is.name}-readers`),
    answer.rows.length > 0 ? grid(answer, linkOf) : box("empty", "Nobody, in that time."),
  );
}

const NOT_WORDS =
  /--.*|\/\*[\s\S]*?\*\/|\be'(?:[^'\\]|\\[\s\S])*'|'[^']*'|"[^"]*"|\$([a-z_]\w*|)\$[\s\S]*?\$\1\$/gi;

/**
 * Whether the Query page would run it: it neither writes nor locks.
 * @param {string} statement
 */
function isQuery(statement) {
  const words = statement.replace(NOT_WORDS, " ");
  return (
    /^[\s(]*(select|with|values|table)\b/i.test(words) &&
    !/\bfor\s+(no\s+key\s+|key\s+)?(update|share)\b|\)\s*(insert|update|delete)\s/i.test(words)
  );
}

/**
 * One role's reads, each with a link that asks the same at the same position.
 * @param {import("./records.js").View} view
 * @param {api.Question & {position: string}} source
 * @returns {Promise<HTMLElement>}
 */
async function reads(view, source) {
  const { place, moment, signal, table } = view;
  const parameters = [...source.parameters, place.reader];
  // Reads that arrive meanwhile would push others from one page to the next.
  const through = /^\d+$/.test(place.through) ? place.through : source.position;
  const rest = `${source.sql} AND role = $${parameters.length} AND entry <= ${through} ORDER BY time DESC`;
  const columns =
    "time, person, certainty, position, statement, to_jsonb(parameters) AS parameters, " +
    "to_jsonb(_types) AS types, _time_zone AS time_zone, _search_path AS search_path";
  const question = { ...source, sql: `SELECT ${columns} ${rest}`, parameters };
  const skip = Math.max(0, Number.parseInt(place.skip, 10) || 0);
  const sql = `SELECT ${columns}, count(*) OVER () ${rest} LIMIT ${PAGE_READS} OFFSET ${skip}`;
  const { rows } = await api.query({ ...question, sql }, signal);
  if (rows.length === 0 && skip > 0) {
    return reads({ ...view, place: { ...place, skip: "" } }, source);
  }
  const total = Number(rows[0]?.at(-1) ?? 0);
  const items = rows.map(([time, person, certainty, at, statement, given, types, zone, path]) => {
    /** @type {api.Row} */
    const values = JSON.parse(given ?? "[]");
    const parameter = values.map((text) => JSON.stringify(text));
    const again = {
      page: "query",
      sql: statement ?? "",
      parameter,
      at: at ?? "",
      askedBy: place.reader,
      zone: (types && zone) ?? "",
      path: path ?? "public",
      type: JSON.parse(types ?? "[]"),
    };
    const isRetained = at && BigInt(at) >= BigInt(moment.horizon);
    return el(
      "li",
      {},
      box(
        "what",
        el("span", {}, el("b", {}, certainty), person && ", for ", person && value(person)),
        isRetained && isQuery(statement ?? "") && link(again, "Ask the same again"),
      ),
      el("time", {}, time?.replace("+00", " UTC")),
      statement === null
        ? box(
            "note",
            "No statement is shown. None was recorded, or your role is under row security.",
          )
        : el("code", {}, value(statement)),
      values.length > 0 && box("note", `With ${parameter.join(", ")}`),
    );
  });
  /** @param {number} first */
  const page = (first) => ({ through, skip: `${Math.max(0, first)}` });
  const note = extent("read", skip, rows.length, total);
  return box(
    "card",
    heading(`Reads by ${place.reader}`, note, question, `${table.is.name}-reads`),
    el("ol", { className: "timeline" }, ...items),
    pager(
      ["Later reads", skip > 0 && page(skip - PAGE_READS)],
      ["Earlier reads", skip + rows.length < total && page(skip + rows.length)],
    ),
  );
}
