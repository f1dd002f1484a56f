// Every node's state and lag, asked for again each second.

import * as api from "./api.js";
import { box, el, grouped, problem } from "./dom.js";

/**
 * What `daybook status --json` gives for a node.
 * @typedef {object} Report
 * @property {string} name
 * @property {"log" | "projection"} role
 * @property {string | null} site
 * @property {string} state
 * @property {string | null} problem
 * @property {boolean} [leader]
 * @property {number | null} [commit_position]
 * @property {number | null} [replayed_position]
 * @property {number | null} [staleness_ms]
 */
/**
 * @typedef {object} Health
 * @property {Report[]} nodes
 * @property {{wrong: string, remedy: string}[]} advice
 * @property {string} all_clear
 * @property {{wrong: string, remedy: string}[]} site_warnings
 * @property {string | null} preference
 * @property {Server} server
 */
/**
 * The projection that serves this page.
 * @typedef {{name: string, start: string, others: {name: string, address: string}[]}} Server
 */

const POLL_MS = 1000;
/** Well beyond the time that a projection spends on nodes that do not answer it. */
const SILENCE_MS = 4000;

/** @param {AbortSignal} signal */
export function clusterPage(signal) {
  const page = box("page");
  /** @type {{commit: number, at: number} | undefined} */
  let last;
  let answered = new Date();
  /** @type {Server | undefined} */
  let server;
  /** @param {unknown} trouble */
  const warn = (trouble) => {
    // The links stay as they are, so that a poll cannot take one from under a click.
    if (page.querySelector(".silent")) {
      page.firstChild?.replaceWith(problem(trouble));
    } else {
      page.replaceChildren(problem(trouble), ...(server ? [wayOn(server)] : []));
    }
  };
  const poll = async () => {
    if (signal.aborted) {
      return;
    }
    const silence = setTimeout(() => warn(unheard(answered)), SILENCE_MS);
    const askedAt = performance.now();
    try {
      const health = await api.health();
      server = health.server;
      const commit = Math.max(0, ...health.nodes.map((node) => node.commit_position ?? 0));
      const at = performance.now();
      const rate = last?.commit
        ? (Math.max(0, commit - last.commit) * 1000) / (at - last.at)
        : null;
      last = { commit, at };
      // An answer that was held up may tell of the time before the delay.
      if (at - askedAt < SILENCE_MS) {
        answered = new Date();
        page.replaceChildren(
          ...overview(health, commit, rate),
          box("note", `Checked at ${utc(answered)}.`),
        );
      }
    } catch (error) {
      // Old figures must not pass for live ones.
      if (error instanceof api.Refusal) {
        page.replaceChildren(problem(error));
      } else {
        warn(error);
      }
    }
    clearTimeout(silence);
    setTimeout(poll, POLL_MS);
  };
  poll();
  return page;
}

/** @param {Date} time */
function utc(time) {
  return `${time.toISOString().slice(11, 19)} UTC`;
}

/** @param {Date} since */
function unheard(since) {
  return `This projection has not answered since ${utc(since)}, so the cluster's state is unknown.`;
}

/**
 * What can be done about a projection that does not answer, from the last that it said.
 * @param {Server} server
 */
function wayOn({ name, start, others }) {
  const links = others.map(({ name, address }) =>
    el("a", { href: `https://${address}/#page=cluster` }, name),
  );
  return box(
    "card silent",
    el("b", {}, `This page comes from ${name}.`),
    prose(`If it has stopped, start it again, as in \`${start}\`.`),
    links.length > 0 &&
      el(
        "p",
        {},
        "The same console is on",
        ...links.flatMap((it, at) => [at ? ", " : " ", it]),
        ".",
      ),
  );
}

/** @param {string} text With commands between backticks. */
function prose(text) {
  const parts = text.split("`").map((part, place) => (place % 2 ? el("code", {}, part) : part));
  return el("p", {}, ...parts);
}

/**
 * @param {Health} health
 * @param {number} commit
 * @param {number | null} rate
 */
function overview({ nodes, advice, all_clear, site_warnings, preference }, commit, rate) {
  const logs = nodes.filter(({ role }) => role === "log");
  const projections = nodes.filter(({ role }) => role === "projection");
  /** @param {Report[]} some */
  const serving = (some) =>
    `${some.filter(({ state }) => state === "serving").length} of ${some.length}`;
  /**
   * @param {string} label
   * @param {string} figure
   */
  const tile = (label, figure) => box("card tile", box("note", label), el("b", {}, figure));
  /** @param {{wrong: string, remedy: string}} advice */
  const warning = ({ wrong, remedy }) => box("advice", el("b", {}, wrong), prose(remedy));
  return [
    ...(advice.length > 0 ? advice.map(warning) : [box("advice well", all_clear)]),
    ...site_warnings.map(warning),
    box(
      "tiles",
      tile("Commit position", commit ? grouped(commit) : "unknown"),
      tile("Entries a second", rate === null ? "…" : grouped(Math.round(rate))),
      tile("Log replicas serving", serving(logs)),
      tile("Projections serving", serving(projections)),
    ),
    box("nodes", group("Log replicas", logs, commit), group("Projections", projections, commit)),
    ...(preference ? [box("note", preference)] : []),
  ];
}

/**
 * @param {string} title
 * @param {Report[]} nodes
 * @param {number} commit
 */
function group(title, nodes, commit) {
  /**
   * @param {"td" | "th"} tag
   * @param {string} text
   */
  const figure = (tag, text) => el(tag, { className: "number" }, text);
  const hasSites = nodes.some(({ site }) => site);
  const rows = nodes.map((node) => {
    const position = node.commit_position ?? node.replayed_position ?? null;
    const age = node.staleness_ms == null ? "" : `current ${grouped(node.staleness_ms)} ms ago`;
    return el(
      "tr",
      {},
      el("td", {}, el("b", {}, node.name)),
      hasSites && el("td", {}, node.site ?? ""),
      el("td", {}, el("span", { className: `badge ${node.state}` }, node.state)),
      figure("td", position === null ? "" : grouped(position)),
      figure("td", position === null || !commit ? "" : grouped(Math.max(0, commit - position))),
      el("td", { className: "note" }, node.problem ?? (node.leader ? "leader" : age)),
    );
  });
  const names = [el("th", {}, "Node"), hasSites && el("th", {}, "Site"), el("th", {}, "State")];
  const heading = [
    ...names,
    figure("th", "Position"),
    figure("th", "Behind"),
    el("th", {}, "Note"),
  ];
  const table = el(
    "table",
    {},
    el("thead", {}, el("tr", {}, ...heading)),
    el("tbody", {}, ...rows),
  );
  return box("card", box("heading", el("h2", {}, title)), box("grid", table));
}
