// What has been typed into a page and not yet sent. Each move builds the page anew, and must not
// lose it: the position bar sends it along, and any other move leaves it in its box.

import { LOGIN_CHANGED } from "./api.js";

/** @typedef {HTMLInputElement | HTMLTextAreaElement | HTMLSelectElement} Control */
/** @typedef {Partial<import("./place.js").Place>} Changes */

/** @type {Map<string, {over: string, text: string}>} By the id of its control. */
const drafts = new Map();
addEventListener(LOGIN_CHANGED, () => drafts.clear());

/** @type {() => Changes} */
let unsent = () => ({});

/**
 * Puts back what was typed into a control, and keeps what is typed from now on.
 * @param {Control} control
 * @param {string} over What the address says of it. A draft lapses when that changes.
 */
export function keepDraft(control, over) {
  const [draft, given] = [drafts.get(control.id), control.value];
  control.value = draft?.over === over ? draft.text : given;
  // A list may lack the choice at this position.
  if (draft?.over !== over || control.value !== draft.text) {
    control.value = given;
    drafts.delete(control.id);
  }
  control.addEventListener("input", () => drafts.set(control.id, { over, text: control.value }));
}

/** @param {Control[]} controls */
export function forgetDrafts(...controls) {
  for (const { id } of controls) {
    drafts.delete(id);
  }
}

/**
 * @param {Control} control One of the page's form.
 * @param {() => Changes} changes What sending the form would change, if it has been edited.
 */
export function watchForm(control, changes) {
  unsent = () => (control.isConnected ? changes() : {});
}

export function unsentForm() {
  return unsent();
}
