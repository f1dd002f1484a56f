// A page shows exactly what is there, and its address gives away nothing else.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import {
  cluster,
  download,
  inBrowser,
  logIn,
  lookUp,
  openTable,
  runQuery,
  sees,
  write,
} from "./browser.js";

const OVERRIDE = "\u202e";

write(
  `CREATE TABLE rx (id INT PRIMARY KEY, patient TEXT, tags TEXT[]);
   INSERT INTO rx VALUES (1, 'P12', '{a}'), (2, 'P123', '{a,b}'), (3, 'XP12', NULL), (4, 'p12', NULL)`,
);

inBrowser("text is searched exactly, unless a part is asked for", async (page) => {
  await openTable(page, "rx");
  await lookUp(page, "patient", "P12");
  await sees(page, ".note", "1 record where patient is “P12”");
  assert.match(readFileSync(await download(page, "CSV"), "utf8"), /tags\n1,P12,\{a\}\n$/);
  await lookUp(page, "tags", "{a}");
  await sees(page, ".note", "1 record where tags is “{a}”");
  await lookUp(page, "patient", "P12", "contains");
  await sees(page, ".note", "4 records where patient contains “P12”");
  await page.reload();
  await sees(page, ".note", "4 records where patient contains “P12”");
  assert.equal(await page.locator("#match").inputValue(), "contains");
});

inBrowser("an address holds only its own page, and the tab keeps the others", async (page) => {
  await openTable(page, "rx");
  await lookUp(page, "patient", "P123");
  await sees(page, ".note", "1 record where patient is “P123”");
  await runQuery(page, "SELECT 'marker'");
  await sees(page, "td", "marker");
  assert.doesNotMatch(page.url(), /P123|patient|table=/);
  const tab = page.getByRole("link", { name: "Cluster" });
  assert.doesNotMatch((await tab.getAttribute("href")) ?? "", /P123|marker/);
  await page.reload();
  await page.getByRole("link", { name: "Records" }).click();
  await sees(page, ".note", "1 record where patient is “P123”");
  assert.doesNotMatch(page.url(), /marker/);
  await page.goBack();
  await sees(page, "td", "marker");
});

inBrowser("a character that reorders text is shown as its code", async (page) => {
  write(`CREATE TABLE doses (id INT PRIMARY KEY, "a${OVERRIDE}b" TEXT);
         INSERT INTO doses VALUES (1, '${OVERRIDE}gm 05')`);
  const isUnmasked = async () =>
    assert.ok(!(await page.locator("body").textContent())?.includes(OVERRIDE));
  await openTable(page, "doses");
  await sees(page, "td", "⟨U+202E⟩gm 05");
  await isUnmasked();
  await lookUp(page, `a${OVERRIDE}b`, `${OVERRIDE}gm 05`);
  await sees(page, ".note", "1 record where a⟨U+202E⟩b is “⟨U+202E⟩gm 05”");
  assert.ok(readFileSync(await download(page, "CSV"), "utf8").includes(`${OVERRIDE}gm 05`));
  await lookUp(page, "id", "1");
  await sees(page, ".timeline", "⟨U+202E⟩gm 05");
  await isUnmasked();
  await runQuery(page, `SELECT '${OVERRIDE}x'`);
  await sees(page, ".note code", "SELECT '⟨U+202E⟩x'");
});

inBrowser("a table whose name has a dot is not taken for one in a schema", async (page) => {
  write(
    `CREATE SCHEMA north; CREATE TABLE north.stock (id INT PRIMARY KEY);
     CREATE TABLE "north.stock" (id INT PRIMARY KEY)`,
    `INSERT INTO north.stock VALUES (1); INSERT INTO "north.stock" VALUES (1)`,
    `ALTER TABLE north.stock ADD in_schema INT; ALTER TABLE "north.stock" ADD in_public INT`,
  );
  await openTable(page, "rx");
  /** @type {[table: string, column: string][]} */
  const tables = [
    ["north.stock", "in_schema"],
    ['public."north.stock"', "in_public"],
  ];
  for (const [table, column] of tables) {
    await page.locator("#table").selectOption(table);
    await sees(page, "h2", table);
    await lookUp(page, "id", "1");
    await sees(page, ".timeline", `The column ${column} was added`);
    await page.getByRole("button", { name: "Who saw this record?" }).click();
    await sees(page, ".readers h2", "Who saw it");
  }
});

inBrowser("a timeline's file says that a grant was revoked", async (page) => {
  write("CREATE ROLE leaver LOGIN PASSWORD 'leaver!'; GRANT SELECT ON rx TO leaver");
  await logIn(page, "leaver");
  await lookUp(page, "id", "1");
  await sees(page, ".timeline", "Created");
  write("REVOKE SELECT ON rx FROM leaver");
  await page.locator(".card:has(.timeline)").getByRole("button", { name: "CSV" }).click();
  assert.match((await page.locator("[role=alert]").textContent()) ?? "", /may not see.*42501/s);
});

inBrowser("a change of the table is told in words, and changes no field", async (page) => {
  write(
    `CREATE TYPE phase AS ENUM ('new');
     CREATE TABLE lots (id INT PRIMARY KEY, kept INT, moved INT, state phase)`,
    "INSERT INTO lots VALUES (1, 5, 6, 'new')",
    "ALTER TABLE lots ADD note TEXT DEFAULT ''",
    "ALTER TABLE lots ALTER state TYPE TEXT; DROP TYPE phase",
    `BEGIN; ALTER TABLE lots ALTER kept TYPE NUMERIC(12, 2), ALTER moved TYPE NUMERIC(12, 2);
     UPDATE lots SET moved = 7; COMMIT`,
  );
  await openTable(page, "lots");
  await lookUp(page, "id", "1");
  await sees(page, ".timeline", "The column note was added, with empty text here.");
  await sees(page, ".timeline", "The column state was changed from phase to text.");
  assert.equal(await page.locator(".timeline .update dl").textContent(), "moved6 → 7.00");
});

inBrowser("the cluster's page leads on when its own projection dies", async (page) => {
  await logIn(page, "admin", cluster.adminPassword);
  await page.getByRole("link", { name: "Cluster" }).click();
  await sees(page, ".tile", "Projections serving3 of 3");
  process.kill(cluster.pid("proj1"), "SIGKILL");
  await sees(page, ".silent code", "daybook node --config cluster.toml --name proj1");
  assert.deepEqual(await page.locator(".silent a").allTextContents(), ["proj2", "proj3"]);
  await page.getByRole("link", { name: "proj2" }).click();
  await logIn(page, "admin", cluster.adminPassword);
  await sees(page, "tr", /proj1down/);
});
