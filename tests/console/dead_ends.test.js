// A page shows what was asked for, or says what to do next.

import assert from "node:assert/strict";
import { cluster, inBrowser, logIn, lookUp, openTable, sees, write } from "./browser.js";

const LONG_NAME = "w".repeat(63);
const WIDE = Array.from({ length: 40 }, (_, place) => `c${place} INT`).join(", ");

write(
  ...["clerk", "partial"].map((it) => `CREATE ROLE ${it} LOGIN PASSWORD '${it}!'`),
  `CREATE TYPE standing AS ENUM ('active', 'inactive');
   CREATE TABLE rx (id INT PRIMARY KEY, state standing, ${LONG_NAME} TEXT, ${WIDE});
   INSERT INTO rx VALUES (1, 'active', 'warfarin'), (2, 'inactive', 'insulin');
   CREATE TABLE secrets (id INT PRIMARY KEY);
   GRANT SELECT ON rx TO clerk; GRANT SELECT (id) ON rx TO partial`,
);

inBrowser("an enum is searched by its whole label", async (page) => {
  await openTable(page, "rx");
  await lookUp(page, "state", "Active");
  await sees(page, ".note", /records? where state/);
  assert.deepEqual(await page.locator("td:first-child").allTextContents(), ["1"]);
});

inBrowser("a link to a table with no grant leads on to the role's own", async (page) => {
  await page.goto(`${cluster.url}#table=secrets`);
  await logIn(page, "clerk");
  await sees(page, ".empty", "no table named “secrets”");
  assert.equal(await page.locator(".empty a").count(), 1);
  await page.locator(".empty a").click();
  await sees(page, "h2", "rx");
});

inBrowser("a role with a grant on some columns is told where to read them", async (page) => {
  await logIn(page, "partial");
  assert.match((await page.locator(".empty").textContent()) ?? "", /Query page/);
});

inBrowser("a projection that does not answer is named", async (page) => {
  await openTable(page, "rx");
  await page.route("**/api/*", (route) => route.abort());
  await page.getByRole("button", { name: "Look up" }).click();
  const said = (await page.locator("[role=alert]").first().textContent()) ?? "";
  assert.ok(said.includes(new URL(cluster.url).host), said);
});

inBrowser("a role's reads come into view when it is chosen", async (page) => {
  cluster.runAs("clerk", "SELECT * FROM rx WHERE id = 1");
  await openTable(page, "rx");
  await lookUp(page, "id", "1");
  await page.getByRole("button", { name: "Who saw this record?" }).click();
  await page.locator(".readers").getByRole("link", { name: "clerk" }).click();
  await page.locator(".readers li").first().waitFor();
  await page.waitForFunction(
    () => {
      const top = document.querySelector(".readers li")?.getBoundingClientRect().top;
      return top !== undefined && top >= 0 && top < innerHeight;
    },
    undefined,
    { polling: 100 },
  );
});

inBrowser("a long column name leaves room for the values", async (page) => {
  await openTable(page, "rx");
  await lookUp(page, "id", "1");
  const room = await page.locator(".state dd", { hasText: "warfarin" }).boundingBox();
  assert.ok(room && room.width > 150, JSON.stringify(room));
});

inBrowser("a position that is refused is answered with the forms that work", async (page) => {
  await openTable(page, "rx");
  await page.locator("#position").fill("2.711");
  await page.locator("#position").press("Enter");
  assert.match((await page.locator(".clock [role=alert]").textContent()) ?? "", /2,711/);
});
