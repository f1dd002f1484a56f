// Requests to the projection, and the login that they are made under.

/** @typedef {{sql: string, parameters: (string | null)[], position: string | null}} Question */
/** @typedef {{name: string, isNumber: boolean}} Column */
/** @typedef {(string | null)[]} Row */
/** @typedef {{columns: Column[], rows: Row[], hasMore: boolean, position: string}} Answer */
/** @typedef {{name: string, columns: string[], key: string[]}} Table */
/** @typedef {{position: string, time: string, horizon: string, latest: string}} Moment */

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
    throw new Error("This projection does not answer. Every other one serves the same console.");
  });
  if (response.ok) {
    return response;
  }
  /** @type {{code: string, message: string, hint?: string}} */
  const refusal = await response
    .json()
    .catch(() => ({ code: `HTTP ${response.status}`, message: response.statusText }));
  const message = `${refusal.message} (${refusal.code})${refusal.hint ? `\n${refusal.hint}` : ""}`;
  if (response.status === 401 && token !== null && token === sessionStorage.getItem("token")) {
    forgetLogin(message);
  }
  throw new Error(message);
}

/**
 * @param {string} role
 * @param {string} password
 */
export async function logIn(role, password) {
  /** @type {{token: string}} */
  const { token } = await (await post("login", { role, password })).json();
  sessionStorage.setItem("token", token);
  sessionStorage.setItem("role", role);
  dispatchEvent(new CustomEvent(LOGIN_CHANGED));
}

export function logOut() {
  // A projection that does not answer forgets the token when it restarts, or once it is idle.
  post("logout", null).catch(() => {});
  history.replaceState(null, "", location.pathname);
  forgetLogin("");
}

/** @returns {Promise<Table[]>} */
export async function tables() {
  return (await post("tables", null)).json();
}

/**
 * @param {"now" | {position: string} | {time: string}} when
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
 * @param {"csv" | "receipt"} kind
 * @param {Question} question
 */
export async function file(kind, question) {
  return (await post(kind, question)).blob();
}

/** @returns {Promise<import("./cluster.js").Health>} */
export async function health() {
  return (await post("health", null)).json();
}
