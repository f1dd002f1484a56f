// The console as an auditor uses it, in a real browser on a real cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Page */

const HTML = `<img src=x onerror="document.title='ran'"><script>document.title='ran'</script><b>x</b>`;
const FORMULA = "=SUM(A1:A9)";
const ODD_TABLE = `<i>Odd</i> "it's"`;

const cluster = await startCluster();
after(() => cluster.stop());
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM,
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => browser.close());

cluster.run(
  "sql",
  `CREATE TABLE prescriptions (rx_id TEXT PRIMARY KEY, patient_id BIGINT, prescriber TEXT,
     drug TEXT, quantity NUMERIC(8,2), fills INTEGER, status TEXT, directions TEXT);
   CREATE TABLE "${ODD_TABLE.replaceAll('"', '""')}" ("<b>a" TEXT, n INTEGER, PRIMARY KEY ("<b>a", n));
   INSERT INTO "${ODD_TABLE.replaceAll('"', '""')}" VALUES ('a&key=b #', -1);
   CREATE TABLE salaries (id INTEGER PRIMARY KEY);
   CREATE ROLE auditor LOGIN PASSWORD 'auditor!';
   CREATE ROLE clinic_7 LOGIN PASSWORD 'clinic_7!';
   CREATE ROLE pharmacy_88 LOGIN PASSWORD 'pharmacy_88!';
   GRANT SELECT ON prescriptions TO auditor;
   GRANT ALL ON prescriptions TO clinic_7, pharmacy_88;
   INSERT INTO prescriptions SELECT 'bulk-' || n, 2000 + n % 50, 'clinic 3', 'metformin 500 mg',
     60, n % 4, 'active', 'twice a day' FROM generate_series(1000, 2499) n`,
);
/** @type {[role: string, reason: string, sql: string][]} */
const WRITES = [
  [
    "clinic_7",
    "new prescription",
    `INSERT INTO prescriptions VALUES
       ('88-4410', 1042, 'clinic 7', 'warfarin 5 mg', 300, 0, 'active', 'once a day')`,
  ],
  ["pharmacy_88", "quantity was mistyped; confirmed with the prescriber", "SET quantity = 30"],
  ["pharmacy_88", "dispensed", "SET fills = fills + 1"],
  ["clinic_7", "INR above range", "SET drug = 'warfarin 2.5 mg', directions = 'each evening'"],
  [
    "clinic_7",
    HTML,
    `INSERT INTO prescriptions (rx_id, patient_id, drug, quantity, directions)
       VALUES ($$${HTML}$$, 666, $$${HTML}$$, -5, '${FORMULA}')`,
  ],
];
for (const [role, reason, change] of WRITES) {
  const isUpdate = change.startsWith("SET");
  const sql = isUpdate ? `UPDATE prescriptions ${change} WHERE rx_id = '88-4410'` : change;
  cluster.runAs(role, `SET daybook.reason = $$${reason}$$; ${sql}`);
}

/**
 * A test with a new tab, which must end with no script error and no breach of the page's policy.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} body
 */
function inBrowser(name, body) {
  test(name, async () => {
    const viewport = { width: 1280, height: 720 };
    const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport });
    page.setDefaultTimeout(60_000);
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => errors.push(message.text()));
    await page.goto(cluster.url);
    await body(page);
    await page.close();
    assert.deepEqual(
      errors.filter((text) => !text.startsWith("Failed to load resource")),
      [],
    );
  });
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function picture(page, name) {
  const folder = process.env.CONSOLE_SCREENSHOTS;
  if (folder) {
    await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
  }
}

/**
 * @param {Page} page
 * @param {string} role
 */
async function logIn(page, role = "auditor", password = `${role}!`) {
  await page.getByLabel("Role").fill(role);
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Log in" }).click();
}

/**
 * @param {Page} page
 * @param {string} column
 * @param {string} equals
 */
async function lookUp(page, column, equals) {
  await page.locator("#column").selectOption(column);
  await page.locator("#equals").fill(equals);
  await page.getByRole("button", { name: "Look up" }).click();
}

/**
 * @param {Page} page
 * @param {string} sql
 */
async function runQuery(page, sql) {
  if (!page.url().includes("page=query")) {
    await page.getByRole("link", { name: "Query" }).click();
  }
  await page.locator("#sql").fill(sql);
  await page.getByRole("button", { name: "Run" }).click();
}

/**
 * Waits for an element with this text.
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
function sees(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/**
 * Clicks the first button of this name, and returns the path of the file that it gives.
 * @param {Page} page
 * @param {string} name
 */
async function download(page, name) {
  const coming = page.waitForEvent("download");
  await page.getByRole("button", { name }).first().click();
  return (await coming).path();
}

/**
 * @param {Page} page
 * @param {string} name
 * @param {unknown} data
 * @param {string | null} token
 */
function post(page, name, data, token) {
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  return page.request.post(`${cluster.url}api/${name}`, { data: JSON.stringify(data), headers });
}

inBrowser("a record shows its timeline, and moves through positions and times", async (page) => {
  await picture(page, "login");
  await logIn(page);
  await sees(page, ".note", "The first 100 records");
  await picture(page, "list");
  await lookUp(page, "rx_id", "88-4410");
  await sees(page, ".state", "warfarin 2.5 mg");
  await sees(page, ".note", "4 versions");
  const correction = page.locator(".timeline li").nth(2);
  assert.match(
    (await correction.textContent()) ?? "",
    /^Changed by pharmacy_88position \d+\d{4}-.*quantity was mistyped.*quantity300.00 → 30.00$/,
  );
  assert.equal(await correction.locator("dt").count(), 1);

  const time = (await correction.locator("time").textContent()) ?? "";
  await correction.getByRole("link").click();
  await sees(page, ".state", /warfarin 5 mgquantity30.00fills0/);
  await sees(page, "li[aria-current=true]", "mistyped");
  await picture(page, "record");
  await page.getByRole("button", { name: "Previous position" }).click();
  await sees(page, ".state", "300.00");
  await page.getByRole("button", { name: "Now" }).click();
  await sees(page, ".state", "warfarin 2.5 mg");
  await page.locator("#time").fill(time);
  await page.locator("#time").press("Enter");
  await sees(page, ".state", /quantity30.00fills0/);
  await page.locator("#slider").press("End");
  await sees(page, ".state", "warfarin 2.5 mg");
  await page.goBack();
  await sees(page, ".state", /quantity30.00fills0/);
  await page.locator("#position").fill("9,000,000,000");
  await page.locator("#position").press("Enter");
  await sees(page, "[role=alert]", "YD001");
});

inBrowser("text that is HTML stays text, and a formula is not one in a download", async (page) => {
  await logIn(page);
  await lookUp(page, "patient_id", "666");
  await page.getByRole("link", { name: HTML }).click();
  await sees(page, ".state dd", HTML);
  await sees(page, ".timeline q", HTML);
  await picture(page, "html");
  assert.equal(await page.locator("main img, main script, main bdi b").count(), 0);
  assert.equal(await page.title(), "Daybook");
  const csv = readFileSync(await download(page, "CSV"), "utf8");
  assert.ok(csv.endsWith(`,-5.00,,,"'${FORMULA}"\n`), csv);
});

test("the page's policy lets no script parse text as HTML", async () => {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(cluster.url);
  const parse = page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b>"));
  await assert.rejects(parse, /TrustedHTML/);
  await page.close();
});

inBrowser("awkward names and keys of several columns work", async (page) => {
  await logIn(page, "admin", cluster.adminPassword);
  await page.getByRole("link", { name: "a&key=b #" }).click();
  await sees(page, ".state", `${ODD_TABLE} at position`);
  await sees(page, ".timeline", "Created by admin");
});

inBrowser("a query shows its first rows, and downloads all of them", async (page) => {
  await logIn(page);
  await runQuery(page, "SELECT rx_id FROM prescriptions WHERE rx_id LIKE 'bulk%'");
  await sees(page, ".note", "The first 1,000 rows");
  cluster.run("sql", "INSERT INTO prescriptions (rx_id) VALUES ('bulk-later')");
  const lines = readFileSync(await download(page, "CSV"), "utf8").split("\n");
  assert.deepEqual([lines.length, lines[0], lines.at(-2)], [1502, "\ufeffrx_id", "bulk-2499"]);
  await runQuery(page, "SELEC 1");
  await sees(page, "[role=alert]", "42601");
});

inBrowser("a receipt for the past is signed by three projections, and verifies", async (page) => {
  await logIn(page);
  await lookUp(page, "rx_id", "88-4410");
  await page.locator(".timeline li.insert").getByRole("link").click();
  await sees(page, ".state", "300.00");
  const [receipt, keys] = [await download(page, "Receipt"), "daybook-data/cluster.toml"];
  const verdict = cluster.run("receipt", "verify", receipt, "--keys", keys, "--signers", "3");
  assert.match(verdict, /asked by +"auditor".*300\.00.*ok\n$/s);
});

inBrowser("a role sees only what it may read, and nobody can write", async (page) => {
  await logIn(page);
  await sees(page, "h2", "prescriptions");
  assert.deepEqual(await page.locator("#table option").allTextContents(), ["prescriptions"]);
  await runQuery(page, "SELECT * FROM salaries");
  await sees(page, "[role=alert]", "permission denied for table salaries");
  await page.getByRole("button", { name: "Who looked" }).click();
  await sees(page, "[role=alert]", "permission denied for table daybook.reads");

  await page.getByRole("button", { name: "Log out" }).click();
  await logIn(page, "admin", cluster.adminPassword);
  await runQuery(page, "DELETE FROM prescriptions");
  await sees(page, "[role=alert]", "only a query");
  // A strict role's own record commits first, and so do all before it on this projection.
  cluster.run("sql", "ALTER ROLE admin SET daybook.read_log = 'strict'");
  await runQuery(page, "SELECT 'flushed'");
  await sees(page, "td", "flushed");
  await page.getByRole("button", { name: "Who looked" }).click();
  await sees(page, "tr", /refusalauditorSELECT \* FROM salaries.*42501/);
  await picture(page, "query");
});

inBrowser("a login needs TLS and the password, and ends when it should", async (page) => {
  await logIn(page, "auditor", "wrong");
  await sees(page, "[role=alert]", "password authentication failed");
  const question = { sql: "SELECT 1" };
  for (const name of ["query", "csv", "receipt", "tables", "moment", "health"]) {
    assert.equal((await post(page, name, question, null)).status(), 401, name);
  }
  const plain = cluster.url.replace("https", "http");
  const data = { role: "auditor", password: "auditor!" };
  assert.equal((await page.request.post(`${plain}api/login`, { data })).status(), 403);
  assert.equal((await page.goto(plain))?.url(), cluster.url);
  const claim = { role: "admin", peer: null, expires: 2 ** 52 };
  const forged = { pass: { claim, tag: Array(32).fill(0) }, question };
  assert.equal((await post(page, "cosign", forged, null)).status(), 401);

  await logIn(page, "clinic_7");
  await sees(page, "h2", "prescriptions");
  const token = await page.evaluate(() => sessionStorage.getItem("token"));
  assert.equal((await post(page, "query", question, token)).status(), 200);
  assert.equal((await post(page, "query", { sql: "x".repeat(2 << 20) }, token)).status(), 413);
  const ended = page.waitForResponse("**/api/logout");
  await page.getByRole("button", { name: "Log out" }).click();
  await ended;
  assert.equal((await post(page, "query", question, token)).status(), 401);

  await logIn(page, "clinic_7");
  await sees(page, "td", "88-4410");
  cluster.run("sql", "ALTER ROLE clinic_7 PASSWORD 'another'");
  await page.getByRole("link", { name: "Query" }).click();
  await sees(page, ".login [role=alert]", "log in again");
});

inBrowser("the cluster's page follows a node's death, and receipts outlive it", async (page) => {
  await logIn(page);
  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, ".tile", "Projections serving3 of 3");
  await sees(page, "tr", /log1serving.*leader/);
  cluster.kill("proj3");
  await sees(page, "tr", /proj3down/);
  await sees(page, ".advice", "proj3");
  await picture(page, "cluster");

  await runQuery(page, "SELECT count(*) FROM prescriptions");
  const [receipt, keys] = [await download(page, "Receipt"), "daybook-data/cluster.toml"];
  assert.match(cluster.run("receipt", "verify", receipt, "--keys", keys), /proj1, proj2\n/);
  cluster.kill("proj2");
  await page.getByRole("button", { name: "Receipt" }).click();
  await sees(page, "[role=alert]", "no other projection would sign");
});
