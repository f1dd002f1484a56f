// A browser on a cluster of the test file's own, and the steps that its tests share.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Page */

export const cluster = await startCluster();
after(() => cluster.stop());
export const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM,
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => browser.close());

/**
 * A test with a new tab, which must end with no script error and no breach of the page's policy.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} body
 */
export function inBrowser(name, body) {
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
export async function picture(page, name) {
  const folder = process.env.CONSOLE_SCREENSHOTS;
  if (folder) {
    await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
  }
}

/**
 * @param {Page} page
 * @param {string} role
 */
export async function logIn(page, role = "auditor", password = `${role}!`) {
  await page.getByLabel("Role").fill(role);
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Log in" }).click();
}

/**
 * @param {Page} page
 * @param {string} column
 * @param {string} equals
 * @param {"is" | "contains"} match
 */
export async function lookUp(page, column, equals, match = "is") {
  await page.locator("#match").selectOption(match);
  await page.locator("#column").selectOption(column);
  await page.locator("#equals").fill(equals);
  await page.getByRole("button", { name: "Look up" }).click();
}

/**
 * Logs in as the administrator, and opens one table.
 * @param {Page} page
 * @param {string} table
 */
export async function openTable(page, table) {
  await logIn(page, "admin", cluster.adminPassword);
  await page.locator("#table").selectOption(table);
  await sees(page, "h2", table);
}

/**
 * @param {Page} page
 * @param {string} text
 */
export async function enterTime(page, text) {
  await page.locator("#time").fill(text);
  await page.locator("#time").press("Enter");
}

/**
 * Runs each statement as an entry of its own, and returns the last one's last value.
 * @param {string[]} statements
 */
export function write(...statements) {
  const outputs = statements.map((sql) => cluster.run("sql", "--csv", sql));
  return outputs.at(-1)?.trim().split("\n").at(-1) ?? "";
}

/**
 * @param {Page} page
 * @param {string} sql
 */
export async function runQuery(page, sql) {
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
export function sees(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

/**
 * Clicks the first button of this name, and returns the path of the file that it gives.
 * @param {Page} page
 * @param {string} name
 */
export async function download(page, name) {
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
export function post(page, name, data, token) {
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  return page.request.post(`${cluster.url}api/${name}`, { data: JSON.stringify(data), headers });
}

/**
 * @param {Page} page
 * @param {string} position
 */
export async function enterPosition(page, position) {
  await page.locator("#position").fill(position);
  await page.locator("#position").press("Enter");
  await page.locator(".clock.past:not(.edited)").waitFor();
}

/**
 * The text of the file that a button of the timeline gives.
 * @param {Page} page
 * @param {string} name
 */
export async function timelineFile(page, name) {
  const coming = page.waitForEvent("download");
  await page.locator(".card:has(.timeline)").getByRole("button", { name }).click();
  return readFileSync(await (await coming).path(), "utf8");
}
