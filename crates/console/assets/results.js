// An answer as a table, and as a file.

import * as api from "./api.js";
import { box, el, grouped, problem, value } from "./dom.js";

/**
 * @param {api.Answer} answer
 * @param {(row: api.Row, column: string) => string | undefined} [linkOf]
 */
export function grid({ columns, rows }, linkOf) {
  /** @param {api.Column} column */
  const align = (column) => ({ className: column.isNumber ? "number" : "" });
  /** @param {api.Row} row */
  const cells = (row) =>
    columns.map((column, place) => {
      const [href, shown] = [linkOf?.(row, column.name), value(row[place])];
      return el("td", align(column), href ? el("a", { href }, shown) : shown);
    });
  const heading = columns.map((column) => el("th", align(column), column.name));
  return box(
    "grid",
    el(
      "table",
      {},
      el("thead", {}, el("tr", {}, ...heading)),
      el("tbody", {}, ...rows.map((row) => el("tr", {}, ...cells(row)))),
    ),
  );
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function counted(count, noun) {
  return `${grouped(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * A card's heading. Its downloads ask `question` again, which must name its position.
 * @param {string} title
 * @param {string} note
 * @param {api.Question} question
 * @param {string} name What the files' names start with.
 */
export function heading(title, note, question, name) {
  const trouble = box("trouble");
  /**
   * @param {string} label
   * @param {"csv" | "receipt"} kind
   * @param {string} ending
   */
  const download = (label, kind, ending) => {
    const button = el("button", {}, label);
    button.onclick = async () => {
      button.disabled = true;
      trouble.replaceChildren();
      try {
        const href = URL.createObjectURL(await api.file(kind, question));
        el("a", { href, download: `${name}-at-${question.position}.${ending}` }).click();
        URL.revokeObjectURL(href);
      } catch (error) {
        trouble.append(problem(error));
      }
      button.disabled = false;
    };
    return button;
  };
  return box(
    "heading",
    box("title", el("h2", {}, title), el("p", { className: "note" }, note)),
    download("CSV", "csv", "csv"),
    download("Receipt", "receipt", "receipt.json"),
    trouble,
  );
}
