// Running a query of one's own.

import * as api from "./api.js";
import { box, el, form, grouped, later, unmasked, value } from "./dom.js";
import { forgetDrafts, keepDraft, watchForm } from "./drafts.js";
import { amend, go } from "./place.js";
import { counted, grid, heading } from "./results.js";

const EXAMPLES = new Map([
  [
    "Who looked",
    "SELECT time, kind, role, person, statement, parameters, position, sqlstate\nFROM daybook.reads\n" +
      "WHERE time > now() - interval '1 hour'\nORDER BY time DESC",
  ],
  ["Legal holds", "SELECT * FROM daybook.holds"],
  ["Signed checkpoint", "SELECT * FROM daybook.checkpoint()"],
]);

/**
 * @param {import("./place.js").Place} place
 * @param {string | null} position
 * @returns {api.Question}
 */
export function questionOf({ sql, parameter, zone, path, type }, position) {
  const parameters = parameter.map((json) => JSON.parse(json));
  return { sql, parameters, position, ...(path && { path }), ...(zone && { zone, types: type }) };
}

/**
 * The query runs again at each position that is chosen.
 * @param {import("./place.js").Place} place
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 */
export async function queryPage(place, moment, signal) {
  const { sql, parameter, askedBy, zone } = place;
  const own = moment.path || api.NO_PATH;
  const path = place.path || own;
  if (sql) {
    amend({ path });
  }
  const question = questionOf({ ...place, path }, moment.position);
  const { parameters } = question;
  /** @param {string} text */
  const asking = (text) => ({
    sql: text,
    ...(text !== sql && { askedBy: "", zone: "", path: "", type: [] }),
    parameter: /\$\d/.test(text) ? parameter : [],
  });
  /** @param {string} text */
  const run = (text) => {
    forgetDrafts(editor);
    go(asking(text));
  };
  const editor = el("textarea", {
    id: "sql",
    ariaLabel: "Query",
    placeholder: "SELECT …",
    value: sql,
    rows: 6,
    spellcheck: false,
  });
  const shown = editor.value;
  keepDraft(editor, sql);
  watchForm(editor, () => (editor.value === shown ? {} : asking(editor.value)));
  editor.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
      run(editor.value);
    }
  };
  const examples = [...EXAMPLES].map(([name, text]) =>
    el("button", { type: "button", onclick: () => run(text) }, name),
  );
  const tools = box(
    "tools",
    el("button", { className: "primary" }, "Run"),
    el("span", { className: "note" }, "Ctrl+Enter. Only queries run here."),
    ...examples,
  );
  /**
   * @param {string | null} text
   * @param {number} place
   */
  const given = (text, place) => [el("dt", {}, `$${place + 1}`), el("dd", {}, value(text))];
  return box(
    "page",
    form("editor", () => run(editor.value), editor, tools),
    unmasked(sql).length > 1 &&
      box("note", "The query has characters that reorder its text. It is: ", el("code", {}, sql)),
    askedBy &&
      box(
        "note",
        zone
          ? `This runs as ${askedBy} asked it, in the zone ${zone}, but under your role: if it or a view goes by current_user or a setting, they may have been shown other rows. Edit it to run it in UTC, or for a receipt.`
          : `This runs in UTC. The record has neither the zone that ${askedBy} worked in nor the parameters' types, so they may have been shown other rows.`,
      ),
    parameters.length > 0 && el("dl", {}, ...parameters.flatMap(given)),
    sql.trim() && later(result(question, signal)),
  );
}

/**
 * @param {api.Question} question
 * @param {AbortSignal} signal
 */
async function result(question, signal) {
  const answer = await api.query(question, signal);
  const { position, hasMore, rows } = answer;
  const count = `${hasMore ? "The first " : ""}${counted(rows.length, "row")}`;
  const note = `${count} at position ${grouped(position)}${hasMore ? "; the downloads have them all" : ""}`;
  return box("card", heading("Answer", note, { ...question, position }, "answer"), grid(answer));
}
