// The login form, and the frame around the pages.

import * as api from "./api.js";
import { clock } from "./clock.js";
import { clusterPage } from "./cluster.js";
import { box, el, field, form, later, PATIENCE_MS, problem } from "./dom.js";
import { here, link, MOVED, pin } from "./place.js";
import { queryPage, questionOf } from "./query.js";
import { recordsPage } from "./records.js";

const PAGES = new Map([
  ["records", "Records"],
  ["query", "Query"],
  ["cluster", "Cluster"],
]);

/** Ends the requests of the view that is shown. */
let view = new AbortController();

function brand() {
  return el("h1", {}, el("img", { src: "icon.svg", alt: "" }), "Daybook");
}

/** @param {string} reason Why the last login ended. */
function showLogin(reason) {
  const role = el("input", { autocomplete: "username", autocapitalize: "none", required: true });
  const password = el("input", { type: "password", autocomplete: "current-password" });
  const trouble = box("trouble", reason && problem(reason));
  const submit = () => {
    trouble.replaceChildren();
    api.logIn(role.value, password.value).catch((error) => trouble.replaceChildren(problem(error)));
  };
  const signOn = () => {
    if (role.reportValidity()) {
      api.beginSignOn(role.value).catch((error) => trouble.replaceChildren(problem(error)));
    }
  };
  const logIn = el("button", { className: "primary" }, "Log in");
  const other = el("button", { type: "button", onclick: signOn }, "Use single sign-on");
  // If the projection does not answer, an attempt to log in will say so.
  api.offersSignOn().then(
    (isOffered) => isOffered && logIn.after(other),
    () => {},
  );
  document.body.replaceChildren(
    form(
      "card login",
      submit,
      brand(),
      field("Role", role),
      field("Password", password),
      logIn,
      trouble,
      el("p", { className: "note" }, "Logins and reads are recorded."),
    ),
  );
  role.focus();
}

/**
 * @param {string} role
 * @param {string} current
 */
function banner(role, current) {
  const tabs = [...PAGES].map(([page, title]) =>
    Object.assign(link({ page, skip: "" }, title), {
      ariaCurrent: page === current ? "page" : null,
    }),
  );
  const who = api.currentPerson() ? `${api.currentPerson()} as ${role}` : role;
  return el(
    "header",
    {},
    brand(),
    el("nav", {}, ...tabs),
    el("span", { className: "note" }, `${who} at ${location.host}`),
    el("button", { onclick: api.logOut }, "Log out"),
  );
}

/**
 * @param {import("./place.js").Place} place
 * @param {AbortSignal} signal
 */
async function content(place, signal) {
  if (place.page === "cluster") {
    return clusterPage(signal);
  }
  try {
    const now = place.page === "query" && place.sql ? { for: questionOf(place, null) } : "now";
    const moment = await api.moment(place.at ? { position: place.at } : now);
    signal.throwIfAborted();
    pin(moment.position);
    const page = place.page === "query" ? queryPage : recordsPage;
    return box("page", clock(moment, place, signal), await page(place, moment, signal));
  } catch (error) {
    const present = place.at && link({ at: "" }, "Go to the present");
    return box("page", problem(error), present);
  }
}

/** @param {Event} [event] */
async function show(event) {
  view.abort();
  view = new AbortController();
  const [{ signal }, role, place] = [view, api.currentRole(), here()];
  if (role === null) {
    showLogin((event instanceof CustomEvent && event.detail) || "");
    return;
  }
  // The old view stays for a moment, so that a quick answer does not make the page flicker.
  const coming = content(place, signal);
  const ready = await Promise.race([coming, new Promise((done) => setTimeout(done, PATIENCE_MS))]);
  if (!signal.aborted) {
    const focused = document.activeElement?.id ?? "";
    const main = el("main", {}, ready instanceof Node ? ready : later(coming));
    document.body.replaceChildren(banner(role, place.page), main);
    document.getElementById(focused)?.focus();
  }
}

// Steps that differ only in following the present have the same address, and no hashchange.
addEventListener("popstate", show);
addEventListener(MOVED, show);
addEventListener(api.LOGIN_CHANGED, show);
api.finishSignOn().then(
  () => show(),
  (error) => show(new CustomEvent(api.LOGIN_CHANGED, { detail: error.message })),
);
