// The bar that chooses the position which the pages read at.

import * as api from "./api.js";
import { box, el, field, form, grouped, problem } from "./dom.js";
import { go, watchClock } from "./place.js";

/**
 * @param {api.Moment} moment
 * @param {import("./place.js").Place} place
 */
export function clock(moment, { at, asked }) {
  const [position, latest] = [BigInt(moment.position), BigInt(moment.latest)];
  const earliest = moment.horizon === "0" ? 1n : BigInt(moment.horizon);
  const trouble = box("trouble");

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
        onclick: () => go({ at: `${to}` }),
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
  };
  slider.onchange = () => go({ at: slider.value });

  /** The box that was typed in last. */
  let edited = time;
  const find = async () => {
    const text = edited.value;
    try {
      const when = edited === time ? { time: text } : { position: text.replace(/[,\s]/g, "") };
      const found = await api.moment(when);
      return { at: found.position, asked: found.asked ?? "" };
    } catch (error) {
      trouble.replaceChildren(problem(error, choose));
      return undefined;
    }
  };
  /** @param {HTMLInputElement} input */
  const enter = async (input) => {
    edited = input;
    const found = await find();
    found && go(found);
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
    el("button", { id: "now", onclick: () => go({ at: "" }) }, "Now"),
    asked && box("note reading", `Your time was read as ${asked}. This is the last entry by then.`),
    trouble,
  );
  for (const input of [number, time]) {
    input.oninput = () => {
      edited = input;
      bar.classList.add("edited");
    };
  }
  return bar;
}
