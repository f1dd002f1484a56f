// The bar that chooses the position which the pages read at.

import * as api from "./api.js";
import { box, el, field, form, grouped, PATIENCE_MS, problem } from "./dom.js";
import { unsentForm } from "./drafts.js";
import { go, watchClock } from "./place.js";
import { tidied } from "./search.js";

/**
 * @param {api.Moment} moment
 * @param {import("./place.js").Place} place
 * @param {AbortSignal} signal
 */
export function clock(moment, { at, asked }, signal) {
  const [position, latest] = [BigInt(moment.position), BigInt(moment.latest)];
  const earliest = moment.horizon === "0" ? 1n : BigInt(moment.horizon);
  const trouble = box("trouble");
  /** @param {{at: string, asked?: string}} to A search or a query that has been typed comes along. */
  const move = (to) => go({ ...unsentForm(), ...to });

  /**
   * @param {string} text
   * @param {string} label
   * @param {bigint} to
   */
  const step = (text, label, to) =>
    el(
      "button",
      {
        id: label.toLowerCase().replace(" ", "-"),
        ariaLabel: label,
        title: label,
        disabled: to < earliest || to > latest,
        onclick: () => move({ at: `${to}` }),
      },
      text,
    );

  const number = el("input", { id: "position", value: grouped(moment.position), size: 13 });
  const time = el("input", { id: "time", value: moment.time, size: 28 });
  const slider = el("input", {
    id: "slider",
    type: "range",
    min: `${earliest}`,
    max: `${latest}`,
    value: `${position}`,
    ariaLabel: "Move through positions",
  });
  slider.oninput = () => {
    number.value = grouped(slider.value);
    edit(number);
  };
  slider.onchange = () => move({ at: slider.value });

  /** The box that was typed in last. */
  let edited = time;
  /** @param {HTMLInputElement} input */
  const edit = (input) => {
    edited = input;
    bar.classList.add("edited");
  };
  let searches = 0;
  /** An answer counts only if nothing else has been asked for since. */
  const find = async () => {
    const [text, own] = [edited.value, ++searches];
    const isLatest = () => own === searches && !signal.aborted;
    const when = edited === time ? { time: text } : { position: tidied({ kind: "number" }, text) };
    const slow = setTimeout(() => isLatest() && bar.classList.add("finding"), PATIENCE_MS);
    trouble.replaceChildren();
    try {
      const found = await api.moment(when);
      return isLatest() ? { at: found.position, asked: found.asked ?? "" } : undefined;
    } catch (error) {
      if (isLatest()) {
        trouble.replaceChildren(problem(error, choose));
        bar.classList.remove("finding");
      }
      return undefined;
    } finally {
      clearTimeout(slow);
    }
  };
  /** @param {HTMLInputElement} input */
  const enter = async (input) => {
    edited = input;
    const found = await find();
    found && move(found);
  };
  /** @param {string} choice */
  const choose = (choice) => {
    time.value = choice;
    enter(time);
  };
  watchClock(find);

  const bar = box(
    at ? "clock past" : "clock",
    el("strong", {}, at ? "The past" : "The present"),
    form("", () => enter(number), field("Position", number)),
    form("", () => enter(time), field("Time, in UTC unless you give a zone", time)),
    step("‹", "Previous position", position - 1n),
    slider,
    step("›", "Next position", position + 1n),
    el("button", { id: "now", onclick: () => move({ at: "" }) }, "Now"),
    asked && box("note reading", `Your time was read as ${asked}. This is the last entry by then.`),
    box("note unmoved", `The page still shows position ${grouped(moment.position)}.`),
    box("note waiting", "Waiting for this projection. Every other one serves the same console."),
    trouble,
  );
  for (const input of [number, time]) {
    input.oninput = () => edit(input);
  }
  return bar;
}
