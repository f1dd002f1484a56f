// Running a query of one's own.

import * as api from "./api.js";
import { box, el, form, grouped, later, value } from "./dom.js";
import { go } from "./place.js";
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
 * The query runs again at each position that is chosen.
 * @param {import("./place.js").Place} place
 * @param {api.Moment} moment
 * @param {AbortSignal} signal
 */
export async function queryPage({ sql, parameter, askedBy }, { position }, signal) {
  /** @type {api.Row} */
  const parameters = parameter.map((json) => JSON.parse(json));
  /** @param {string} text */
  const run = (text) =>
    go({ sql: text, askedBy: "", parameter: /\$\d/.test(text) ? parameter : [] });
  const editor = el("textarea", {
    id: "sql",
    ariaLabel: "Query",
    placeholder: "SELECT …",
    value: sql,
    rows: 6,
    spellcheck: false,
  });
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
    askedBy &&
      box(
        "note",
        `This runs in UTC. If ${askedBy} worked in another zone, which is not recorded, a condition on a day or a time may have shown them other rows.`,
      ),
    parameters.length > 0 && el("dl", {}, ...parameters.flatMap(given)),
    sql.trim() && later(result({ sql, parameters, position }, signal)),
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
