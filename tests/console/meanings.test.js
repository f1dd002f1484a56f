// Every page keeps its meaning with one name in two schemas, under other paths and under policies.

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
  timelineFile,
  write,
} from "./browser.js";

/** @typedef {import("playwright-core").Page} Page */

/**
 * @param {Page} page
 * @param {string} role
 * @param {string} table
 */
async function openFirstRecord(page, role, table) {
  await logIn(page, role);
  await page.locator("#table").selectOption(table);
  await sees(page, "h2", table);
  await lookUp(page, "id", "1");
  await page.locator(".timeline li").first().waitFor();
}

/**
 * The timeline's CSV, from each line's actor on.
 * @param {Page} page
 */
async function timelineLines(page) {
  const lines = (await timelineFile(page, "CSV")).trim().split("\n").slice(1);
  return lines.map((line) => line.split(",").slice(2).join(","));
}

write(
  ...["north", "south", "clerk", "night"].map((it) => `CREATE ROLE ${it} LOGIN PASSWORD '${it}!'`),
  `CREATE SCHEMA north; GRANT USAGE ON SCHEMA north TO north, south;
   CREATE TABLE rx (id INT PRIMARY KEY, drug TEXT); INSERT INTO rx VALUES (1, 'aspirin');
   CREATE TABLE north.rx (id INT PRIMARY KEY, drug TEXT); INSERT INTO north.rx VALUES (1, 'insulin');
   GRANT SELECT ON rx, north.rx TO PUBLIC; GRANT SELECT ON daybook.reads TO north`,
);

inBrowser("who saw a record is asked of its own table, whatever the path", async (page) => {
  cluster.runAs("clerk", "SELECT * FROM public.rx WHERE id = 1");
  cluster.runAs("south", "SELECT * FROM north.rx WHERE id = 1");
  await openFirstRecord(page, "north", "rx");
  await page.getByRole("button", { name: "Who saw this record?" }).click();
  await sees(page, ".readers h2", "Who saw it");
  const roles = await page.locator(".readers td:first-child").allTextContents();
  assert.deepEqual(roles, ["clerk", "north"]);
});

inBrowser("a query's link means the same tables to every role, or is refused", async (page) => {
  await logIn(page, "north");
  await runQuery(page, "SELECT drug FROM rx");
  await sees(page, "td", "insulin");
  const link = page.url();
  /** @param {string} role */
  const openAs = async (role) => {
    await page.getByRole("button", { name: "Log out" }).click();
    await page.goto(link);
    await logIn(page, role);
    return page.locator("td, [role=alert]").textContent();
  };
  assert.equal(await openAs("south"), "insulin");
  const receipt = JSON.parse(readFileSync(await download(page, "Receipt"), "utf8"));
  assert.deepEqual(receipt.answer.rows, [["insulin"]]);
  assert.match((await openAs("clerk")) ?? "", /permission denied for schema north/);
  await runQuery(page, "SELECT drug, id FROM rx");
  await sees(page, "td", "aspirin");
});

inBrowser("a timeline takes an added column's value from its own table", async (page) => {
  write(
    "CREATE TABLE bins (id INT, qty INT); CREATE TABLE north.bins (id INT, qty INT)",
    "INSERT INTO bins VALUES (1, 10); INSERT INTO north.bins VALUES (1, 500)",
    "ALTER TABLE bins ADD site TEXT DEFAULT 'public site'",
    "ALTER TABLE north.bins ADD site TEXT DEFAULT 'north site'",
    "UPDATE north.bins SET qty = 501",
    "ALTER TABLE north.bins ADD PRIMARY KEY (id)",
  );
  await openTable(page, "north.bins");
  await lookUp(page, "id", "1");
  const updates = (await timelineLines(page)).filter((line) => line.includes(",update,"));
  assert.deepEqual(updates, ["admin,,,update,qty,500,501"]);
});

inBrowser("a timeline blames nobody for a change that a policy hides", async (page) => {
  write(`CREATE TABLE orders (id INT PRIMARY KEY, shop INT, qty INT);
    ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON orders USING (shop = 1);
    GRANT ALL ON orders TO clerk, night; ALTER ROLE night BYPASSRLS`);
  write("INSERT INTO orders VALUES (1, 1, 10)");
  cluster.runAs("night", "UPDATE orders SET shop = 2");
  cluster.runAs("night", "UPDATE orders SET qty = 999");
  write("UPDATE orders SET shop = 1", "UPDATE orders SET qty = 5", "UPDATE orders SET shop = 3");
  await openFirstRecord(page, "clerk", "orders");
  assert.deepEqual(
    (await timelineLines(page)).filter((line) => !/,(id|shop),/.test(line)),
    [
      ",,,left sight,,,",
      "admin,,,update,qty,999,5",
      "admin,,,came into sight,qty,,999",
      ",,,left sight,,,",
      "admin,,,insert,qty,,10",
    ],
  );
  assert.match(
    (await page.locator("li[aria-current=true]").textContent()) ?? "",
    /^It left this role's sight/,
  );
  assert.deepEqual(await page.locator(".timeline del").allTextContents(), ["999"]);
});

inBrowser("history that a policy cannot judge is not called expired", async (page) => {
  write(
    "CREATE TABLE lots (id INT PRIMARY KEY, qty INT); GRANT SELECT ON lots TO clerk",
    "INSERT INTO lots VALUES (1, 1)",
    "UPDATE lots SET qty = 2",
    "ALTER TABLE lots ADD shop INT DEFAULT 1",
    "ALTER TABLE lots ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON lots USING (shop = 1)",
    "UPDATE lots SET qty = 3",
    "UPDATE lots SET shop = 2",
  );
  await openFirstRecord(page, "clerk", "lots");
  const text = (await page.locator(".card:has(.timeline)").textContent()) ?? "";
  assert.match(text, /2 versions, open to this role from position [1-9].*are closed to this role/);
  assert.doesNotMatch(text, /expired/);
  assert.equal(JSON.parse(await timelineFile(page, "Receipt")).answer.rows.length, 2);
});

inBrowser("a timeline has every one of many rows that shared its key", async (page) => {
  write(
    "CREATE TABLE twins (id INT, n INT)",
    "INSERT INTO twins SELECT 1, n FROM generate_series(1, 250) n",
    "UPDATE twins SET id = n WHERE n > 1",
    "ALTER TABLE twins ADD PRIMARY KEY (id)",
  );
  await openTable(page, "twins");
  await lookUp(page, "id", "1");
  const lines = (await timelineLines(page)).filter((line) => line.includes(",id,"));
  const counts = ["insert", "update"].map((op) => lines.filter((it) => it.includes(op)).length);
  assert.deepEqual(counts, [250, 249]);
});
