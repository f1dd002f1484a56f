// Building elements. Text only ever becomes a text node, so no value can become markup.

import { Refusal } from "./api.js";

/** @typedef {Node | string | false | null | undefined} Child */

/** How long the old view stays while the next is coming. */
export const PATIENCE_MS = 300;

/** The characters that reorder the text around them, and are not drawn themselves. */
const REORDERING = /(\p{Bidi_Control})/u;

/**
 * A text in pieces, with each character that would reorder it written out as its code.
 * @param {string} text
 * @returns {(string | HTMLElement)[]}
 */
export function unmasked(text) {
  return text.split(REORDERING).map((piece, place) => {
    if (place % 2 === 0) {
      return piece;
    }
    const code = piece.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0");
    const title = "An invisible character that reorders text";
    return el("span", { className: "control", title }, `⟨U+${code}⟩`);
  });
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  for (const child of children) {
    if (child) {
      element.append(...(typeof child === "string" ? unmasked(child) : [child]));
    }
  }
  return element;
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function box(className, ...children) {
  return el("div", { className }, ...children);
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 */
export function field(label, control) {
  control.ariaLabel = label;
  return el("label", { className: "field" }, el("span", {}, label), control);
}

/**
 * @param {string} className
 * @param {() => void} submit
 * @param {Child[]} children
 */
export function form(className, submit, ...children) {
  const element = el("form", { className }, ...children);
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    submit();
  });
  return element;
}

/**
 * A cell's value. NULL and the empty text must not look like each other, or like the word.
 * @param {string | null | undefined} text
 */
export function value(text) {
  return text
    ? el("bdi", {}, text)
    : el("span", { className: "absent" }, text === "" ? "empty" : "null");
}

/** @param {string | number} number */
export function grouped(number) {
  return BigInt(number).toLocaleString("en-US");
}

/**
 * @param {unknown} error
 * @param {(choice: string) => void} [choose] Takes the answer, if the error is a question.
 */
export function problem(error, choose) {
  const message = error instanceof Error ? error.message : String(error);
  const choices = error instanceof Refusal && choose ? error.choices : [];
  const buttons = choices.map((choice) =>
    el("button", { type: "button", onclick: () => choose?.(choice) }, choice),
  );
  return el("p", { className: "problem", role: "alert" }, message, ...buttons);
}

/**
 * A box that fills when `content` arrives, or says why it did not.
 * @param {Promise<Node>} content
 */
export function later(content) {
  const holder = el("div", { className: "later", ariaBusy: "true" });
  content.catch(problem).then((node) => {
    holder.replaceChildren(node);
    holder.ariaBusy = "false";
  });
  return holder;
}
