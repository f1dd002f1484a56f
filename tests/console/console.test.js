// The console as an auditor uses it, in a real browser on a real cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  browser,
  cluster,
  download,
  enterPosition,
  enterTime,
  inBrowser,
  logIn,
  lookUp,
  openTable,
  picture,
  post,
  runQuery,
  sees,
  timelineFile,
  write,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

const HTML = `<img src=x onerror="document.title='ran'"><script>document.title='ran'</script><b>x</b>`;
const FORMULA = "=SUM(A1:A9)";
const ODD_TABLE = `<i>Odd</i> "it's"`;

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

inBrowser("a record shows its timeline, and moves through positions and times", async (page) => {
  await picture(page, "login");
  await logIn(page);
  await sees(page, ".note", "1 to 100 of 1,502 records");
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
  await sees(page, "tr", /refusalauditornullSELECT \* FROM salaries.*42501/);
  await picture(page, "query");
});

inBrowser("a login needs TLS and the password, and ends when it should", async (page) => {
  await logIn(page, "auditor", "wrong");
  await sees(page, "[role=alert]", "password authentication failed");
  const question = { sql: "SELECT 1" };
  for (const name of [
    "query",
    "csv",
    "receipt",
    "tables",
    "moment",
    "span",
    "timeline",
    "timeline-csv",
    "health",
  ]) {
    assert.equal((await post(page, name, question, null)).status(), 401, name);
  }
  const plain = cluster.url.replace("https", "http");
  const data = { role: "auditor", password: "auditor!" };
  assert.equal((await page.request.post(`${plain}api/login`, { data })).status(), 403);
  assert.equal((await page.goto(plain))?.url(), cluster.url);
  const claim = { role: "admin", peer: null, expires: 2 ** 52 };
  const forged = { pass: { claim, tag: Array(32).fill(0) }, question };
  assert.equal((await post(page, "cosign", forged, null)).status(), 404);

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

inBrowser("a typed time means what it says, or is asked about", async (page) => {
  const first = write(
    "CREATE TABLE stock (id INTEGER PRIMARY KEY, n INTEGER)",
    "INSERT INTO stock VALUES (1, 111) RETURNING _position",
  );
  const inZone = (/** @type {string} */ hours) =>
    write(`SELECT to_char(_time + interval '${hours} h', 'YYYY-MM-DD HH24:MI:SS.US')
           FROM stock AS OF POSITION ${first}`);
  const [utc, paris] = [inZone("0"), inZone("1")];
  write("UPDATE stock SET n = 222");
  await openTable(page, "stock");
  await enterTime(page, `${paris} UTC+1`);
  await sees(page, "td", "111");
  await sees(page, ".reading", new RegExp(`read as ${utc.slice(0, 19)}[.\\d]* UTC`));
  await enterTime(page, "05/01/2020");
  await sees(page, "[role=alert]", "Which day is “05/01/2020”?5 January 20201 May 2020");
  await page.getByRole("button", { name: "5 January 2020" }).click();
  await sees(page, "[role=alert]", /2020-01-05 00:00:00 UTC is too early. The records begin at 2/);
  await enterTime(page, "00:00");
  const midnight = `${write("SELECT current_date")} 00:00:00 UTC`;
  await sees(page, "[role=alert], .reading", midnight);
  await page.locator("#position").fill("1");
  await page.locator("#position").press("Enter");
  await sees(page, ".empty", "The table stock had not been created at this position.");

  // What is typed counts without Enter too.
  await page.getByRole("button", { name: "Now" }).click();
  await sees(page, "td", "222");
  await page.locator("#time").fill(utc);
  await lookUp(page, "id", "1");
  await sees(page, ".state", "n111");
  await page.getByRole("button", { name: "Now" }).click();
  await sees(page, ".state", "n222");
  await page.locator("#position").fill(first);
  assert.equal(readFileSync(await download(page, "CSV"), "utf8"), "\ufeffid,n\n1,111\n");
  await page.locator("#time").fill("soon");
  await page.getByRole("button", { name: "Look up" }).click();
  await sees(page, ".clock [role=alert]", "“soon” cannot be read as a time");
});

inBrowser("a timeline keeps changes to dropped columns, apart from the schema's", async (page) => {
  write(
    "CREATE TABLE orders (id TEXT PRIMARY KEY, dose INTEGER, note TEXT)",
    "INSERT INTO orders VALUES ('a', 5, 'first')",
    "UPDATE orders SET dose = 50",
    "ALTER TABLE orders DROP COLUMN dose",
    "ALTER TABLE orders ADD COLUMN consented BOOLEAN DEFAULT true",
    "ALTER TABLE orders RENAME COLUMN id TO code",
    "ALTER TABLE orders RENAME TO orders_2",
    "UPDATE orders_2 SET note = 'second'",
  );
  await openTable(page, "orders_2");
  await lookUp(page, "code", "a");
  await sees(page, ".note", "3 versions");
  await picture(page, "schema");
  assert.deepEqual(await page.locator(".timeline li > :last-child").allTextContents(), [
    "notefirst → second",
    "The table orders was renamed orders_2.",
    "The column id was renamed code.",
    "The column consented was added, with t here.",
    "The column dose was dropped.",
    "dose5 → 50",
    "Its first valuesidadose5notefirst",
  ]);
  await page.locator(".timeline li.insert").getByRole("link").click();
  await sees(page, ".state", /orders at position.*idadose5notefirst/);
});

inBrowser("a search forgives spaces, and finds by a day or by part of a name", async (page) => {
  write(`CREATE TABLE visits (id BIGINT PRIMARY KEY, drug TEXT, day DATE, at TIMESTAMPTZ);
         INSERT INTO visits VALUES (12345, 'Warfarin 5%', '2026-03-04', '2026-03-04 23:59:59Z'),
                                   (2, 'aspirin', '2026-04-03', '2026-03-05 00:00Z')`);
  await logIn(page, "admin", cluster.adminPassword);
  await page.locator("#table").selectOption("prescriptions");
  await sees(page, "h2", "prescriptions");
  await lookUp(page, "rx_id", "\u00a088-4410 ");
  await sees(page, ".state", "warfarin");
  await page.locator("#table").selectOption("visits");
  await sees(page, "h2", "visits");
  /** @type {[column: string, typed: string, understood: string][]} */
  const searches = [
    ["drug", " WARF", "drug contains “WARF”"],
    ["drug", "%", "drug contains “%”"],
    ["at", "2026-03-04", "at is from 2026-03-04 00:00:00 UTC until 2026-03-05"],
    ["day", "4 March 2026", "day is 2026-03-04"],
  ];
  for (const [column, typed, understood] of searches) {
    await lookUp(page, column, typed, column === "drug" ? "contains" : "is");
    await sees(page, ".note", `1 record where ${understood}`);
    await sees(page, "td", "12345");
  }
  await lookUp(page, "day", "3/4/2026");
  await page.getByRole("button", { name: "3 April 2026" }).click();
  await sees(page, "td", "aspirin");
  await lookUp(page, "id", "12,345");
  await sees(page, ".state", "Warfarin");
  await lookUp(page, "id", "twelve");
  await sees(page, "[role=alert]", "That value does not suit the column.");
});

inBrowser("a link gives a colleague the same answer, and its sender moves on", async (page) => {
  write("CREATE TABLE tally (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO tally VALUES (1, 70)");
  await openTable(page, "tally");
  const links = [page.url(), await page.locator("td a").evaluate((a) => a.getAttribute("href"))];
  await runQuery(page, "SELECT n FROM tally");
  await sees(page, "td", "70");
  links.push(page.url());
  write("UPDATE tally SET n = 80", "ALTER TABLE tally RENAME TO tally_2");
  await page.getByRole("link", { name: "Records" }).click();
  await sees(page, "td", "80");
  for (const link of links) {
    const colleague = await browser.newPage({ ignoreHTTPSErrors: true });
    await colleague.goto(new URL(link ?? "", cluster.url).href);
    await logIn(colleague, "admin", cluster.adminPassword);
    await sees(colleague, "td, .state dd", /^70$/);
    await colleague.close();
  }
});

inBrowser("long lists and timelines have a total, and pages", async (page) => {
  write(`CREATE TABLE many (id INTEGER PRIMARY KEY, n INTEGER);
         INSERT INTO many SELECT n, 0 FROM generate_series(1, 130) n`);
  cluster.run("sql", "BEGIN; UPDATE many SET n = n + 1 WHERE id = 130; COMMIT;".repeat(250));
  await openTable(page, "many");
  await sees(page, ".note", "1 to 100 of 130 records");
  write("DELETE FROM many WHERE id = 1");
  await page.getByRole("link", { name: "Next page" }).click();
  await sees(page, ".note", "101 to 130 of 130 records");
  await page.getByRole("link", { name: "130", exact: true }).click();
  await sees(page, ".note", "1 to 200 of 251 versions");
  await sees(page, ".timeline li:last-child", "n50 → 51");
  await page.getByRole("link", { name: "Older versions" }).click();
  await sees(page, ".note", "201 to 251 of 251 versions");
  await sees(page, ".timeline li:first-child", "n49 → 50");
  assert.equal(await page.getByRole("link", { name: "Older versions" }).count(), 0);
  assert.equal((await timelineFile(page, "CSV")).match(/update/g)?.length, 250);
});

inBrowser("a record's page says who saw it, with a receipt", async (page) => {
  write(`SET daybook.person = 'clerk 2'; CREATE TABLE patients (id INTEGER PRIMARY KEY, name TEXT);
         INSERT INTO patients VALUES (1, 'Ada'), (2, 'Bo')`);
  const asked = new Map([
    ["by_key", "SET daybook.person = 'nurse 4'; SELECT * FROM patients WHERE id = 1"],
    ["by_name", "SELECT * FROM patients WHERE name = 'Ada'"],
    ["in_list", "SELECT * FROM patients"],
    ["joined", "SELECT name FROM patients JOIN (VALUES (1)) v (id) USING (id)"],
    ["other_key", "SELECT * FROM patients WHERE id = 2"],
  ]);
  for (const [role, sql] of asked) {
    write(`CREATE ROLE ${role} LOGIN PASSWORD '${role}!'; GRANT SELECT ON patients TO ${role};
           ALTER ROLE ${role} SET daybook.read_log = 'strict'`);
    cluster.runAs(role, sql);
  }
  write("UPDATE patients SET name = 'Ava' WHERE id = 1");
  await openTable(page, "patients");
  await lookUp(page, "id", "1");
  await sees(page, ".timeline", "Created by admin, for clerk 2");
  await page.getByRole("button", { name: "Who saw this record?" }).click();
  for (const row of ["by_keynurse 410", "by_namenull01", "in_listnull01", "joinednull01"]) {
    await sees(page, ".readers tr", row);
  }
  assert.equal(await page.getByRole("link", { name: "other_key" }).count(), 0);
  const coming = page.waitForEvent("download");
  await page.locator(".readers").getByRole("button", { name: "Receipt" }).click();
  const receipt = await (await coming).path();
  cluster.run("backup", "--to", "saved");
  const evidence = ["--keys", "daybook-data/cluster.toml", "--log", "saved"];
  assert.match(cluster.run("receipt", "verify", receipt, ...evidence), /by_name.*same answer/s);
  const stolen = "SELECT daybook.receipt('SELECT * FROM daybook.reads', '{}', NULL)";
  assert.throws(() => cluster.runAs("by_key", stolen), /42501/);

  await page.getByRole("link", { name: "by_name" }).click();
  await sees(page, ".readers .note", "1 read");
  await picture(page, "readers");
  await page.getByRole("link", { name: "Ask the same again" }).click();
  await sees(page, "td", "Ada");
});

inBrowser("a table in another schema has its own timeline and readers", async (page) => {
  write(`CREATE SCHEMA north; CREATE SCHEMA south;
         CREATE TABLE cots (id INTEGER PRIMARY KEY, who TEXT); INSERT INTO cots VALUES (1, 'Pat');
         CREATE TABLE north.cots (id INTEGER PRIMARY KEY, who TEXT);
         INSERT INTO north.cots VALUES (1, 'Nora'); CREATE ROLE porter LOGIN PASSWORD 'porter!';
         GRANT USAGE ON SCHEMA north TO porter; GRANT SELECT ON north.cots TO porter`);
  cluster.runAs("porter", "SET search_path = north; SELECT * FROM cots WHERE id = 1");
  write("ALTER TABLE north.cots SET SCHEMA south");
  write("UPDATE south.cots SET who = 'Sue'");
  await openTable(page, "south.cots");
  await lookUp(page, "id", "1");
  await sees(page, ".timeline", /Sue.*schema changed from north to south.*Nora/s);
  await page.getByRole("button", { name: "Who saw this record?" }).click();
  await page.getByRole("link", { name: "porter" }).click();
  await page.getByRole("link", { name: "Ask the same again" }).click();
  await sees(page, "td", "Nora");
});

/**
 * Looks a record up, and gives what each of its versions says, newest first.
 * @param {Page} page
 * @param {string} column
 * @param {string} key
 */
async function versionsOf(page, column, key) {
  await lookUp(page, column, key);
  await sees(page, ".state h2", new RegExp(`^${key}$`));
  await page.locator(".timeline").waitFor();
  const items = await page.locator(".timeline li:not(.schema)").all();
  const said = items.map(async (item) => {
    const verb = await item.locator("b").first().textContent();
    const fields = await item.locator(":scope > dl").allTextContents();
    const isCurrent = (await item.getAttribute("aria-current")) === "true";
    return [verb, ...fields, ...(isCurrent ? ["(in force)"] : [])].join(" ");
  });
  return Promise.all(said);
}

inBrowser("under a key that was added later, a timeline follows the key", async (page) => {
  write(
    "CREATE TABLE loaded (rx_id TEXT NOT NULL, drug TEXT, quantity INTEGER)",
    "INSERT INTO loaded VALUES ('R-1', 'warfarin 50 mg', 30), ('R-2', 'insulin', 1)",
    "ALTER TABLE loaded ADD PRIMARY KEY (rx_id)",
    `BEGIN; DELETE FROM loaded WHERE rx_id = 'R-1';
     INSERT INTO loaded VALUES ('R-1', 'warfarin 5 mg', 30); COMMIT`,
    "UPDATE loaded SET rx_id = 'R-22', quantity = 2 WHERE rx_id = 'R-2'",
  );
  await openTable(page, "loaded");
  assert.deepEqual(await versionsOf(page, "rx_id", "R-1"), [
    "Changed drugwarfarin 50 mg → warfarin 5 mg (in force)",
    "Created",
  ]);
  assert.deepEqual(await versionsOf(page, "rx_id", "R-2"), ["Deleted (in force)", "Created"]);
  assert.deepEqual(await versionsOf(page, "rx_id", "R-22"), ["Created (in force)"]);
});

inBrowser("before its key was added, a timeline follows the stored row", async (page) => {
  write(
    "CREATE TABLE numbered (n INTEGER); INSERT INTO numbered VALUES (10), (20), (30)",
    "UPDATE numbered SET n = n + 1",
    "ALTER TABLE numbered ADD id INTEGER",
    "UPDATE numbered SET id = n / 10",
    "UPDATE numbered SET id = 7 WHERE id = 2",
    "BEGIN; DELETE FROM numbered WHERE id = 3; INSERT INTO numbered VALUES (0, 3); COMMIT",
    "ALTER TABLE numbered ADD PRIMARY KEY (id)",
    "UPDATE numbered SET n = 12 WHERE id = 1",
  );
  await openTable(page, "numbered");
  assert.deepEqual(await versionsOf(page, "id", "1"), [
    "Changed n11 → 12 (in force)",
    "Changed idnull → 1",
    "Changed n10 → 11",
    "Created",
  ]);
  assert.equal((await versionsOf(page, "id", "2"))[0], "Changed id2 → 7 (in force)");
  const recreated = await versionsOf(page, "id", "3");
  assert.deepEqual(recreated.slice(0, 2), ["Created (in force)", "Deleted"]);
});

inBrowser("who saw a record goes up to now, wherever the bar is", async (page) => {
  const born = write(
    "CREATE ROLE ward LOGIN PASSWORD 'ward!'; CREATE TABLE beds (id INTEGER PRIMARY KEY, n INTEGER)",
    "GRANT ALL ON beds TO ward",
    "INSERT INTO beds VALUES (1, 1) RETURNING _position",
  );
  cluster.runAs("ward", "SELECT 'for update', n FROM beds WHERE id = 1;".repeat(103));
  cluster.runAs("ward", "SELECT n FROM beds WHERE id = 1 FOR UPDATE");
  cluster.runAs("ward", "UPDATE beds SET n = 2 WHERE id = 1 RETURNING n");
  write("ALTER TABLE beds RENAME TO beds_2");
  await openTable(page, "beds_2");
  await lookUp(page, "id", "1");
  await page.locator(".timeline li.insert").getByRole("link").click();
  await sees(page, ".state", "beds at position");
  await page.getByRole("button", { name: "Who saw this record?" }).click();
  await page.getByRole("link", { name: "ward" }).click();
  await sees(page, ".readers .note", /1 to 100 of 10\d reads/);
  const total = Number(
    (await page.locator(".readers").textContent())?.match(/of (\d+) reads/)?.[1],
  );
  const locking = page.locator(".readers li", { hasText: /FOR UPDATE|RETURNING/ });
  assert.ok((await locking.count()) >= 2);
  assert.equal(await locking.getByRole("link").count(), 0);
  await page.getByRole("link", { name: "Earlier reads" }).click();
  await sees(page, ".readers .note", `101 to ${total} of ${total} reads`);
  await enterPosition(page, `${Number(born) - 1}`);
  await sees(page, ".state", "no such record");
  await sees(page, ".readers .note", `101 to ${total} of ${total} reads`);
  await page.getByRole("link", { name: "Ask the same again" }).first().click();
  await sees(page, "td", "for update");
  await sees(page, ".note", "as ward asked it, in the zone UTC");
});

inBrowser("a read is asked again in its reader's zone, with its types", async (page) => {
  write(`CREATE TABLE rounds (id INTEGER PRIMARY KEY, at TIMESTAMPTZ, n INTEGER);
         INSERT INTO rounds VALUES (1, '2026-03-02 20:00Z', 45);
         CREATE ROLE delhi LOGIN PASSWORD 'delhi!'; GRANT SELECT ON rounds TO delhi`);
  cluster.runAs(
    "delhi",
    `SET TimeZone = 'Asia/Kolkata'; PREPARE q (numeric) AS
     SELECT 'on the third' FROM rounds WHERE extract(day FROM at) = 3 AND n / $1 > 1; EXECUTE q (30)`,
  );
  await openTable(page, "rounds");
  await lookUp(page, "id", "1");
  await page.getByRole("button", { name: "Who saw this record?" }).click();
  await page.getByRole("link", { name: "delhi" }).click();
  await page.getByRole("link", { name: "Ask the same again" }).click();
  await sees(page, "td", "on the third");
  assert.equal(await page.getByRole("button", { name: "Receipt" }).count(), 0);
});

inBrowser("a page, its CSV and its receipt agree, whatever the role's zone", async (page) => {
  write(`CREATE TABLE late (id INTEGER, at TIMESTAMPTZ);
         INSERT INTO late VALUES (1, '2026-03-02 20:00Z'), (2, '2026-03-03 20:00Z');
         CREATE ROLE east LOGIN PASSWORD 'east!'; GRANT SELECT ON late TO east;
         ALTER ROLE east SET TimeZone = 'Asia/Kolkata'`);
  await logIn(page, "east");
  await runQuery(page, "SELECT 'row ' || id AS found FROM late WHERE at::date = '2026-03-03'");
  await sees(page, "td", "row");
  const shown = (await page.locator("td").textContent()) ?? "";
  assert.ok(readFileSync(await download(page, "CSV"), "utf8").includes(shown));
  assert.ok(readFileSync(await download(page, "Receipt"), "utf8").includes(shown));
});

inBrowser("a timeline's downloads have what it shows", async (page) => {
  const changed = write(
    "CREATE TABLE doses (id INTEGER PRIMARY KEY, dose INTEGER); INSERT INTO doses VALUES (1, 5)",
    "SET daybook.person = 'nurse 9'; UPDATE doses SET dose = 5055 RETURNING _position",
  );
  write(
    "ALTER TABLE doses DROP COLUMN dose",
    "DELETE FROM doses",
    "ALTER TABLE doses ADD COLUMN consent BOOLEAN DEFAULT true",
  );
  await openTable(page, "doses");
  await lookUp(page, "id", "1");
  await sees(page, ".timeline li:first-child", "Deleted");
  const events = async () =>
    (await timelineFile(page, "CSV"))
      .replaceAll('"', "")
      .trim()
      .split("\n")
      .map((line) => line.split(",").slice(3).join());
  const early = ["nurse 9,,update,dose,5,5055", ",,insert,id,,1", ",,insert,dose,,5"];
  const [names, deleted, dropped, ...rest] = await events();
  assert.deepEqual(
    [names, deleted, rest],
    ["person,reason,op,field,old,new", ",,delete,,,", early],
  );
  assert.match(dropped ?? "", /drop column,dose/);
  await enterPosition(page, changed);
  await sees(
    page,
    ".note",
    `The downloads end at position ${Number(changed).toLocaleString("en")}`,
  );
  assert.deepEqual((await events()).slice(1), early);
  assert.match(await timelineFile(page, "Receipt"), /"5055".*nurse 9/s);
});

inBrowser("a link to a table that has been replaced shows its record", async (page) => {
  write("CREATE TABLE wards (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO wards VALUES (1, 70)");
  const links = [];
  await openTable(page, "wards");
  await lookUp(page, "id", "1");
  await sees(page, ".state", "n70");
  links.push(page.url());
  write("CREATE TABLE copy (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO copy VALUES (1, 80)");
  await page.reload();
  await sees(page, ".state", "n70");
  links.push(page.url());
  write("DROP TABLE wards; ALTER TABLE copy RENAME TO wards");
  for (const link of links) {
    const colleague = await browser.newPage({ ignoreHTTPSErrors: true });
    await colleague.goto(link);
    await logIn(colleague, "admin", cluster.adminPassword);
    await sees(colleague, ".state", "n70");
    await sees(colleague, ".empty", "wards was another table");
    await colleague.getByRole("button", { name: "Now" }).click();
    await sees(colleague, ".state", "n80");
    await colleague.close();
  }
});

inBrowser("a day in a zone finds that day's records", async (page) => {
  write(`CREATE TABLE shifts (name TEXT PRIMARY KEY, day DATE, at TIMESTAMPTZ);
         INSERT INTO shifts VALUES ('second', '2026-03-02', '2026-03-02 12:00Z'),
                                   ('third', '2026-03-03', '2026-03-03 12:00Z')`);
  await openTable(page, "shifts");
  await lookUp(page, "day", "2026-03-03 UTC+1");
  await sees(page, ".note", "1 record where day is 2026-03-03");
  await lookUp(page, "at", "2026-03-03 UTC+5:30");
  await sees(page, ".note", "1 record where at is from 2026-03-02 18:30:00 UTC until 2026-03-03");
  await sees(page, "td", "third");
});

inBrowser("a download is of the typed position, or does not come", async (page) => {
  const early = write(
    "CREATE TABLE bins (id INTEGER PRIMARY KEY)",
    "INSERT INTO bins VALUES (1) RETURNING _position",
  );
  write("ALTER TABLE bins RENAME TO bins_2", "INSERT INTO bins_2 VALUES (2)");
  await openTable(page, "bins_2");
  await page.locator("#position").fill(early);
  assert.equal(readFileSync(await download(page, "CSV"), "utf8"), "\ufeffid\n1\n");
  let asked = 0;
  page.on("request", (request) => {
    asked += Number(request.url().endsWith("/csv"));
  });
  await page.locator("#position").fill("1");
  await page.getByRole("button", { name: "CSV" }).click();
  await sees(page, ".empty", "had not been created");
  await page.getByRole("button", { name: "Now" }).click();
  await sees(page, ".note", "2 records");
  await download(page, "Receipt");
  assert.equal(asked, 0);
});

inBrowser("a key that its column could not yet hold names no record", async (page) => {
  const early = write(
    "CREATE TABLE wide (id INTEGER PRIMARY KEY)",
    "INSERT INTO wide VALUES (1) RETURNING _position",
  );
  write("ALTER TABLE wide ALTER id TYPE BIGINT", "INSERT INTO wide VALUES (5000000000)");
  await openTable(page, "wide");
  await lookUp(page, "id", "5000000000");
  await sees(page, ".state dd", "5000000000");
  await enterPosition(page, early);
  await sees(page, ".state", "There is no such record at this position.");
});

inBrowser("a duplicate's versions are not the record's", async (page) => {
  const shared = write(
    "CREATE TABLE twins (id INTEGER, n INTEGER); INSERT INTO twins VALUES (1, 10), (2, 20), (3, 30), (4, 40)",
    "INSERT INTO twins VALUES (1, 11), (2, 21), (3, 31) RETURNING _position",
  );
  write(
    "UPDATE twins SET n = 12 WHERE n = 11",
    "DELETE FROM twins WHERE n IN (12, 20)",
    "UPDATE twins SET id = 9 WHERE n = 31",
    "BEGIN; UPDATE twins SET id = 5 WHERE id = 4; INSERT INTO twins VALUES (4, 41); COMMIT",
    "DELETE FROM twins WHERE id = 5",
    "ALTER TABLE twins ADD PRIMARY KEY (id)",
  );
  await openTable(page, "twins");
  assert.deepEqual(await versionsOf(page, "id", "1"), [
    "Another row deleted",
    "Another row changed n11 → 12",
    "Another row created",
    "Created (in force)",
  ]);
  await picture(page, "duplicate");
  assert.match(await timelineFile(page, "CSV"), /^.*\n.*delete \(another row\)/);
  assert.match(await timelineFile(page, "Receipt"), /_stored_row/);
  /** @type {[key: string, versions: string[]][]} */
  const others = [
    ["2", ["Another row deleted", "Created (in force)", "Created"]],
    ["3", ["Another row changed id3 → 9", "Another row created", "Created (in force)"]],
    ["4", ["Another row deleted", "Created (in force)", "Changed id4 → 5", "Created"]],
    ["5", ["Deleted (in force)", "Changed id4 → 5", "Created"]],
  ];
  for (const [key, versions] of others) {
    assert.deepEqual(await versionsOf(page, "id", key), versions, key);
  }
  await lookUp(page, "id", "1");
  await sees(page, ".state h2", /^1$/);
  await enterPosition(page, shared);
  await sees(page, ".state", /several rows had this key.id1n1\did1n1\d/);
});

inBrowser("a timeline has the table's changes between a delete and an insert", async (page) => {
  const renamed = write(
    "CREATE TABLE gaps (id INTEGER PRIMARY KEY, dose INTEGER, note TEXT)",
    "INSERT INTO gaps VALUES (1, 5, 'x'), (2, 5, 'x')",
    "DELETE FROM gaps",
    "ALTER TABLE gaps RENAME COLUMN dose TO mg",
    "INSERT INTO gaps VALUES (2, 6, 'x') RETURNING _position",
  );
  write(
    "ALTER TABLE gaps DROP COLUMN note",
    "ALTER TABLE gaps ADD COLUMN ok BOOLEAN DEFAULT true",
    "BEGIN; ALTER TABLE gaps RENAME TO gaps_2; INSERT INTO gaps_2 VALUES (1, 7, false); COMMIT",
  );
  await openTable(page, "gaps_2");
  await lookUp(page, "id", "1");
  await sees(page, ".note", "3 versions");
  await picture(page, "gap");
  assert.deepEqual(await page.locator(".timeline li.schema > :last-child").allTextContents(), [
    "The table gaps was renamed gaps_2.",
    "The column ok was added.",
    "The column note was dropped.",
    "The column dose was renamed mg.",
  ]);
  assert.match(
    await timelineFile(page, "CSV"),
    /add column,ok,,\n.*drop column.*\n.*rename column/,
  );
  await enterPosition(page, renamed);
  await sees(page, ".state", "no such record");
  assert.match(await timelineFile(page, "CSV"), /^.*\n.*rename column.*\n.*delete/);
});

inBrowser("no line runs through an old value's minus sign", async (page) => {
  write(
    "CREATE TABLE owed (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO owed VALUES (1, -50)",
    "UPDATE owed SET n = 50",
  );
  await openTable(page, "owed");
  await lookUp(page, "id", "1");
  await sees(page, ".timeline del", "-50");
  await picture(page, "minus");
  const line = page.locator("del").evaluate((del) => getComputedStyle(del).textDecorationLine);
  assert.equal(await line, "none");
});

inBrowser("a position's digits are grouped in threes, or it is refused", async (page) => {
  await logIn(page);
  await sees(page, "h2", "prescriptions");
  for (const typed of ["6,2", "1 2", "0,012", "12,", ",12", "1.2", "1,000 000"]) {
    await page.getByRole("button", { name: "Now" }).click();
    await page.locator(".clock:not(.edited)").waitFor();
    await page.locator("#position").fill(typed);
    await page.locator("#position").press("Enter");
    await sees(page, ".clock [role=alert]", "A position is a whole number");
    await sees(page, ".unmoved", "The page still shows position");
  }
  await picture(page, "unmoved");
  await enterPosition(page, " 12 ");
  assert.match(page.url(), /at=12(&|$)/);
});

inBrowser("the bar takes a typed search or query along, and a link leaves it", async (page) => {
  const early = write(
    "CREATE TABLE lots (id INTEGER PRIMARY KEY, drug TEXT)",
    "INSERT INTO lots VALUES (1, 'aspirin'), (2, 'insulin') RETURNING _position",
  );
  write("UPDATE lots SET drug = 'saline'");
  await openTable(page, "lots");
  await page.locator("#column").selectOption("drug");
  await page.locator("#match").selectOption("contains");
  await page.locator("#equals").fill("insulin");
  await enterPosition(page, early);
  await sees(page, ".note", "1 record where drug contains “insulin”");
  await page.locator("#equals").fill("saline");
  await page.getByRole("button", { name: "Now" }).click();
  await sees(page, ".note", "2 records where drug contains “saline”");
  await page.locator("#equals").fill("half typed");
  await page.getByRole("link", { name: "2", exact: true }).click();
  await page.locator("#since").fill("2020-02-02");
  await page.locator(".timeline li.insert").getByRole("link").click();
  await sees(page, ".state", "insulin");
  assert.equal(await page.locator("#equals").inputValue(), "half typed");
  assert.equal(await page.locator("#since").inputValue(), "2020-02-02");

  await runQuery(page, "SELECT 'first'");
  await sees(page, "td", "first");
  await page.locator("#sql").fill("SELECT drug FROM lots WHERE id = 1");
  await page.locator("#position").press("Enter");
  await sees(page, "td", "aspirin");
  await page.locator("#sql").fill("SELECT upper(drug) FROM lots WHERE id = 1");
  await page.locator("#slider").press("End");
  await sees(page, "td", /^SALINE$/);
});

inBrowser("a paused node leaves no old record under a new position", async (page) => {
  const early = write(
    "CREATE TABLE held (id INTEGER PRIMARY KEY, n INTEGER)",
    "INSERT INTO held VALUES (1, 111) RETURNING _position",
  );
  write("UPDATE held SET n = 222");
  await openTable(page, "held");
  await lookUp(page, "id", "1");
  await sees(page, ".state", "n222");
  await sees(page, ".note", "2 versions");
  const pid = cluster.pid("proj1");
  process.kill(pid, "SIGSTOP");
  try {
    // Only the last counts, in whatever order the answers come.
    for (const typed of ["1", early]) {
      await page.locator("#position").fill(typed);
      await page.locator("#position").press("Enter");
    }
    await sees(page, ".waiting", "Waiting for this projection");
    await picture(page, "paused");
    assert.equal(await page.locator(".card:visible").count(), 0);
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await sees(page, ".state", "n111");
  await page.goBack();
  await sees(page, ".state", "n222");
});

inBrowser("a version that the horizon has passed is the row as it stood then", async (page) => {
  const horizon = write(
    "CREATE TABLE aged (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO aged VALUES (1, 1)",
    "UPDATE aged SET n = 2",
    "ALTER TABLE aged ADD COLUMN ok BOOLEAN DEFAULT true",
    "INSERT INTO aged VALUES (2, 0) RETURNING _position",
  );
  write(
    "CREATE INDEX ON aged (n)",
    "UPDATE aged SET n = 3",
    `CALL daybook.advance_horizon(${horizon})`,
  );
  await openTable(page, "aged");
  await lookUp(page, "id", "1");
  await sees(page, ".timeline li:first-child dl", /^n2 → 3$/);
  await sees(page, "li.initial", /^Written by.*expired.*earlier ones have expiredid1n2okt$/);
  await page.locator("summary").click();
  await picture(page, "initial");
  const lines = (await timelineFile(page, "CSV")).trim().split("\n").slice(1);
  assert.deepEqual(
    lines.map((line) => line.split(",").slice(5).join()),
    ["update,n,2,3", "initial,id,,1", "initial,n,,2", "initial,ok,,t"],
  );
  const coming = page.waitForEvent("download");
  await page.locator(".card:has(.timeline)").getByRole("button", { name: "Receipt" }).click();
  const [receipt, keys] = [await (await coming).path(), "daybook-data/cluster.toml"];
  assert.match(
    cluster.run("receipt", "verify", receipt, "--keys", keys),
    /update.*initial.*ok\n$/s,
  );
  assert.equal(await page.locator(".timeline a").count(), 1);
  await enterTime(page, "2020-01-01");
  await sees(page, "[role=alert]", `has expired. The records that are kept begin at`);
});

inBrowser("a timeline is found and signed although the horizon moves meanwhile", async (page) => {
  /** @param {string} sql */
  const entry = (sql) => write(sql, "SELECT position FROM daybook.applied");
  const moves = [
    "CREATE TABLE kept (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE loose (id INTEGER, n INTEGER)",
    "INSERT INTO kept VALUES (1, 1); INSERT INTO loose VALUES (1, 1)",
    "UPDATE kept SET n = 2; UPDATE loose SET n = 2",
  ].map(entry);
  const keyless = entry("UPDATE kept SET n = 3; UPDATE loose SET n = 3");
  write("ALTER TABLE loose ADD PRIMARY KEY (id)", "DELETE FROM kept");
  const advance = () => write(`CALL daybook.advance_horizon(${moves.shift()})`);
  const signed = async () => {
    advance();
    return JSON.parse(await timelineFile(page, "Receipt"));
  };

  await openTable(page, "kept");
  /** @param {import("playwright-core").Route} route */
  const advanceFirst = (route) => {
    advance();
    return route.continue();
  };
  await page.route("**/api/query", advanceFirst, { times: 1 });
  await lookUp(page, "id", "1");
  await sees(page, ".timeline li:first-child", "Deleted");
  const receipt = await signed();
  assert.equal(receipt.answer.rows.length, 4);
  // With a start, it could not be signed while a cluster is being upgraded.
  assert.match(receipt.statement, /history\('public\.kept'\)/);

  await page.locator("#table").selectOption("loose");
  await sees(page, "h2", "loose");
  await lookUp(page, "id", "1");
  await sees(page, ".note", "3 versions");
  await enterPosition(page, keyless);
  await sees(
    page,
    ".note",
    `The downloads end at position ${Number(keyless).toLocaleString("en")}`,
  );
  assert.equal((await signed()).answer.rows.length, 2);
});

inBrowser("the cluster's page shows nothing stale, and ends with its role", async (page) => {
  write("CREATE ROLE watcher LOGIN PASSWORD 'watcher!'");
  await logIn(page, "watcher");
  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, ".tile", "Projections serving3 of 3");
  const pid = cluster.pid("proj1");
  process.kill(pid, "SIGSTOP");
  try {
    await sees(page, "[role=alert]", "the cluster's state is unknown");
    assert.equal(await page.locator(".advice, .tile").count(), 0);
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await sees(page, ".tile", "Projections serving3 of 3");
  write("DROP ROLE watcher");
  await sees(page, ".login [role=alert]", "log in again");
});

inBrowser("the cluster's page follows a node's death, and receipts outlive it", async (page) => {
  await logIn(page);
  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, ".tile", "Projections serving3 of 3");
  await sees(page, "tr", /log1serving.*leader/);
  process.kill(cluster.pid("proj3"), "SIGKILL");
  await sees(page, "tr", /proj3down/);
  await sees(page, ".advice", "proj3");
  await picture(page, "cluster");

  await runQuery(page, "SELECT count(*) FROM prescriptions");
  const [receipt, keys] = [await download(page, "Receipt"), "daybook-data/cluster.toml"];
  assert.match(cluster.run("receipt", "verify", receipt, "--keys", keys), /proj1, proj2\n/);
  process.kill(cluster.pid("proj2"), "SIGKILL");
  await page.getByRole("button", { name: "Receipt" }).click();
  await sees(page, "[role=alert]", "no other projection would sign");
});

inBrowser("with the log down, a login is not sent to another projection", async (page) => {
  process.kill(cluster.pid("log1"), "SIGKILL");
  const alert = page.locator(".login [role=alert]");
  // A projection takes logins for a few seconds after it last heard from the log.
  const credentials = { role: "nobody", password: "" };
  while (!(await (await post(page, "login", credentials, null)).text()).includes("reach the log")) {
    await page.waitForTimeout(200);
  }
  await logIn(page);
  assert.match((await alert.textContent()) ?? "", /cannot reach the log.*whether the log is down/s);
});
