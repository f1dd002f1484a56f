// The bar that chooses the position which the pages read at.

import * as api from "./api.js";
import { box, el, field, form, grouped, problem } from "./dom.js";
import { go } from "./place.js";

/**
 * @param {api.Moment} moment
 * @param {boolean} isPast
 */
export function clock(moment, isPast) {
  const [position, latest] = [BigInt(moment.position), BigInt(moment.latest)];
  const earliest = moment.horizon === "0" ? 1n : BigInt(moment.horizon);
  const trouble = box("trouble");

  /** @param {Parameters<typeof api.moment>[0]} when */
  const travel = (when) =>
    api.moment(when).then(
      (found) => go({ at: found.position }),
      (error) => trouble.replaceChildren(problem(error)),
    );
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

  return box(
    isPast ? "clock past" : "clock",
    el("strong", {}, isPast ? "The past" : "The present"),
    form(
      "",
      () => travel({ position: number.value.replace(/[, ]/g, "") }),
      field("Position", number),
    ),
    form("", () => travel({ time: time.value }), field("Time", time)),
    step("‹", "Previous position", position - 1n),
    slider,
    step("›", "Next position", position + 1n),
    el("button", { id: "now", onclick: () => go({ at: "" }) }, "Now"),
    trouble,
  );
}
