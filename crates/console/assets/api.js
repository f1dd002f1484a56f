// Requests to the projection, and the login that they are made under.

/** @typedef {{sql: string, parameters: (string | null)[], position: string | null, types?: string[], zone?: string, path?: string}} Question */
/** @typedef {{table: string, key: string[], before: string | null}} RecordPage */
/** @typedef {{name: string, isNumber: boolean}} Column */
/** @typedef {(string | null)[]} Row */
/** @typedef {{columns: Column[], rows: Row[], hasMore: boolean, position: string}} Answer */
/** @typedef {{name: string, kind: "text" | "other" | "label" | "number" | "date" | "time" | "boolean"}} Field */
/**
 * @typedef {object} Shape
 * @property {string} name For people to read. No statement may have it.
 * @property {string} sql Its name for a statement, with its schema.
 * @property {Field[]} columns
 * @property {string[]} key The columns of today's primary key.
 * @property {boolean} [isKeyed] They were its primary key then too.
 * @property {boolean} [hasStoredRows]
 */
/**
 * @typedef {object} Table
 * @property {string} id
 * @property {Shape} is As of today.
 * @property {Shape | null} was As of a position.
 * @property {string} readableSince Where it got the last column that the role's policies use, or "0".
 */
/**
 * @typedef {object} Moment
 * @property {string} position
 * @property {string} time
 * @property {string | null} asked How a typed time was read.
 * @property {string} path The role's `search_path` there, as a link carries it.
 * @property {string} horizon
 * @property {string} latest
 */

/** Under this `search_path`, a `Shape`'s `sql` can be the exact name of no other table. */
export const NO_PATH = '""';

/** A request that was refused. If it was unclear, `choices` are what may have been meant. */
export class Refusal extends Error {
  /** @param {{message: string, code?: string, plain?: string, hint?: string, choices?: string[]}} why */
  constructor({ message, code, plain, hint, choices }) {
    super([plain, code ? `${message} (${code})` : message, hint].filter(Boolean).join("\n"));
    this.code = code ?? "";
    this.choices = choices ?? [];
  }
}

/** Tells the pages that the login has begun or ended. Its detail says why, if it was cut short. */
export const LOGIN_CHANGED = "daybook-login";

/** @returns {string | null} */
export function currentRole() {
  return sessionStorage.getItem("role");
}

/** @param {string} reason */
function forgetLogin(reason) {
  sessionStorage.clear();
  dispatchEvent(new CustomEvent(LOGIN_CHANGED, { detail: reason }));
}

/**
 * @param {string} name
 * @param {unknown} body
 * @param {AbortSignal} [signal]
 */
async function post(name, body, signal) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/${name}`, {
    method: "POST",
    headers: { "content-type": "application/json", authorization: `Bearer ${token}` },
    body: JSON.stringify(body),
    signal,
  }).catch(() => {
    throw new Error(
      `The projection at ${location.host} does not answer. Every other one serves the same console.`,
    );
  });
  if (response.ok) {
    return response;
  }
  const unexplained = { code: `HTTP ${response.status}`, message: response.statusText };
  const refusal = new Refusal(await response.json().catch(() => unexplained));
  if (response.status === 401 && token !== null && token === sessionStorage.getItem("token")) {
    forgetLogin(refusal.message);
  }
  throw refusal;
}

/**
 * @param {string} role
 * @param {string} password
 */
export async function logIn(role, password) {
  await keepLogin(role, await post("login", { role, password }));
  dispatchEvent(new CustomEvent(LOGIN_CHANGED));
}

/**
 * @param {string} role
 * @param {Response} response
 */
async function keepLogin(role, response) {
  /** @type {{token: string, person: string | null}} */
  const { token, person } = await response.json();
  sessionStorage.setItem("token", token);
  sessionStorage.setItem("role", role);
  sessionStorage.setItem("person", person ?? "");
}

/** Whom the identity provider has named, or "" after a login by password. */
export function currentPerson() {
  return sessionStorage.getItem("person") ?? "";
}

/** @returns {Promise<boolean>} */
export async function offersSignOn() {
  return (await post("sign-on/offered", null)).json();
}

/**
 * Sends the tab to the identity provider. The page that it was opened at stays here meanwhile.
 * @param {string} role
 */
export async function beginSignOn(role) {
  const back = location.origin + location.pathname;
  const { url, state, secret } = await (await post("sign-on/begin", back)).json();
  const away = { role, back, state, secret, address: location.href };
  sessionStorage.setItem("sign-on", JSON.stringify(away));
  location.assign(url);
}

/** Logs in, if the tab has just come back from the identity provider. */
export async function finishSignOn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) {
    return;
  }
  const { role, back, state, secret, address } = JSON.parse(
    sessionStorage.getItem("sign-on") ?? "{}",
  );
  sessionStorage.removeItem("sign-on");
  history.replaceState(null, "", address ?? location.pathname);
  if (answer.get("state") !== state) {
    throw new Error("This tab did not begin that sign-on. Sign on again.");
  }
  const code = answer.get("code");
  if (code === null) {
    throw new Error(`The identity provider refused the sign-on (${answer.get("error")}).`);
  }
  await keepLogin(role, await post("sign-on/finish", { role, back, code, secret }));
}

export function logOut() {
  // A projection that does not answer forgets the token when it restarts, or once it is idle.
  post("logout", null).catch(() => {});
  history.replaceState(null, "", location.pathname);
  forgetLogin("");
}

/**
 * @param {string} position
 * @returns {Promise<Table[]>}
 */
export async function tables(position) {
  return (await post("tables", position)).json();
}

/**
 * The day, minute or second that a text names, and its date in the zone that it gives.
 * @param {string} typed
 * @returns {Promise<{start: string, end: string, day: string}>}
 */
export async function span(typed) {
  return (await post("span", typed)).json();
}

/**
 * @param {RecordPage} record
 * @param {AbortSignal} signal
 * @returns {Promise<import("./timeline.js").Timeline>}
 */
export async function timeline(record, signal) {
  return (await post("timeline", record, signal)).json();
}

/**
 * @param {"now" | {for: Question} | {position: string} | {time: string}} when
 * @returns {Promise<Moment>}
 */
export async function moment(when) {
  return (await post("moment", when)).json();
}

/**
 * @param {Question} question
 * @param {AbortSignal} signal Hanging up stops the query.
 * @returns {Promise<Answer>}
 */
export async function query(question, signal) {
  return (await post("query", question, signal)).json();
}

/**
 * @param {"csv" | "receipt" | "timeline-csv"} kind
 * @param {Question | RecordPage} question
 */
export async function file(kind, question) {
  return (await post(kind, question)).blob();
}

/** @returns {Promise<import("./cluster.js").Health>} */
export async function health() {
  return (await post("health", null)).json();
}
