// An answer as a table, and as a file.

import * as api from "./api.js";
import { box, el, grouped, problem, value } from "./dom.js";
import { go, isClockEdited, link, MOVED } from "./place.js";

/** @typedef {Partial<import("./place.js").Place>} Changes */

/** A download that was asked for while the page still showed another position. */
let wanted = "";
/** The same, once the page has moved there. It lapses with the next step. */
let owed = "";
addEventListener(MOVED, () => {
  [owed, wanted] = [wanted, ""];
});
for (const name of ["popstate", api.LOGIN_CHANGED]) {
  addEventListener(name, () => {
    owed = "";
  });
}

/**
 * @param {api.Answer} answer
 * @param {(row: api.Row, column: string) => Changes | undefined} [linkOf]
 */
export function grid({ columns, rows }, linkOf) {
  /** @param {api.Column} column */
  const align = (column) => ({ className: column.isNumber ? "number" : "" });
  /** @param {api.Row} row */
  const cells = (row) =>
    columns.map((column, place) => {
      const [target, shown] = [linkOf?.(row, column.name), value(row[place])];
      return el("td", align(column), target ? link(target, shown) : shown);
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
 * Such as "101 to 130 of 130 records".
 * @param {string} noun
 * @param {number} earlier How many the earlier pages have.
 * @param {number} count
 * @param {number} total
 */
export function extent(noun, earlier, count, total) {
  return count === total || count === 0
    ? counted(total, noun)
    : `${grouped(earlier + 1)} to ${grouped(earlier + count)} of ${counted(total, noun)}`;
}

/** @param {[text: string, target: Changes | false][]} pages */
export function pager(...pages) {
  const links = pages.flatMap(([text, target]) => (target ? [link(target, text)] : []));
  return links.length > 0 && box("pager", ...links);
}

/**
 * A card's heading. Its downloads ask `question` again, which must name its position. One
 * with no text has no receipt.
 * @param {string} title
 * @param {string | Node} note
 * @param {api.Question} question
 * @param {string} name What the files' names start with. It is the same at every position.
 * @param {api.RecordPage} [timeline] If the card is one, this is what its CSV has.
 */
export function heading(title, note, question, name, timeline) {
  const trouble = box("trouble");
  /**
   * @param {string} label
   * @param {"csv" | "receipt"} kind
   * @param {string} ending
   */
  const download = (label, kind, ending) => {
    const button = el("button", {}, label);
    const save = async () => {
      button.disabled = true;
      trouble.replaceChildren();
      try {
        const file =
          timeline && kind === "csv"
            ? api.file("timeline-csv", timeline)
            : api.file(kind, question);
        const href = URL.createObjectURL(await file);
        el("a", { href, download: `${name}-at-${question.position}.${ending}` }).click();
        URL.revokeObjectURL(href);
      } catch (error) {
        trouble.append(problem(error));
      }
      button.disabled = false;
    };
    const id = `${name}.${ending}`;
    button.onclick = async () => {
      if (!isClockEdited()) {
        return save();
      }
      wanted = id;
      if (!(await go({}))) {
        wanted = "";
      }
    };
    if (owed === id) {
      owed = "";
      save();
    }
    return button;
  };
  return box(
    "heading",
    box("title", el("h2", {}, title), el("p", { className: "note" }, note)),
    download("CSV", "csv", "csv"),
    question.sql && !question.zone && download("Receipt", "receipt", "receipt.json"),
    trouble,
  );
}
