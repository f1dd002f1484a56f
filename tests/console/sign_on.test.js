// Signing on through a real OpenID provider.

import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { appendFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { cluster, inBrowser, logIn, post, runQuery, sees, write } from "./browser.js";
import { startProvider } from "./provider.js";

/** @typedef {import("playwright-core").Page} Page */

function newKey() {
  return generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
}

const people = { ana: ["auditors", "clerk"], bo: ["visitors"] };
const provider = await startProvider(0, { keys: [newKey()], people, consoles: [cluster.url] });
after(provider.stop);
appendFileSync(
  join(cluster.config),
  `\n[oidc]\nissuer = "${provider.issuer}"\naudience = "daybook"\nrole_claim = "groups"
console_client_id = "daybook-console"\nscope = "groups"\n`,
);
write(
  `CREATE ROLE auditors LOGIN PASSWORD 'auditors!'; ALTER ROLE auditors SET daybook.login = 'oauth';
   CREATE ROLE clerk LOGIN PASSWORD 'clerk!';
   CREATE TABLE rx (id INT PRIMARY KEY); INSERT INTO rx VALUES (4410); GRANT SELECT ON rx TO auditors`,
);

/**
 * Goes as far as the provider's page.
 * @param {Page} page
 * @param {string} role
 */
async function depart(page, role) {
  // The projection reads its file every two seconds.
  while (!(await (await post(page, "sign-on/offered", null, null)).json())) {
    await page.waitForTimeout(200);
  }
  await page.reload();
  await page.getByLabel("Role").fill(role);
  await page.getByRole("button", { name: "Use single sign-on" }).click();
  await page.getByLabel("Account").waitFor();
}

/**
 * @param {Page} page
 * @param {string} role
 * @param {string} account
 */
async function signOn(page, role, account) {
  await depart(page, role);
  await page.getByLabel("Account").fill(account);
  await page.getByRole("button", { name: "Continue" }).click();
}

inBrowser(
  "a person signs on, comes back to her page, and reads under her own name",
  async (page) => {
    await page.goto(`${cluster.url}#page=query`);
    await signOn(page, "auditors", "ana");
    await sees(page, "header", "ana as auditors");
    assert.match(page.url(), /\/#.*page=query/);
    await runQuery(page, "SELECT id FROM rx");
    await sees(page, "td", "4410");
    const recorded = "SELECT DISTINCT person FROM daybook.reads WHERE role = 'auditors'";
    assert.equal(cluster.run("sql", "--csv", recorded).trim(), "person\nana");

    // Another projection signs the receipt too, and must accept her pass.
    const token = await page.evaluate(() => sessionStorage.getItem("token"));
    const question = { sql: "SELECT id FROM rx", parameters: [], position: null };
    const receipt = await post(page, "receipt", question, token);
    assert.equal(receipt.status(), 200, await receipt.text());
  },
);

inBrowser("the provider's new key works", async (page) => {
  provider.rotate([newKey()]);
  // On a slow machine, the fetch of the key may not end in time.
  do {
    await signOn(page, "auditors", "ana");
    await page.locator("header, .trouble > *").first().waitFor();
  } while (await page.locator(".trouble", { hasText: "does not answer" }).isVisible());
  await sees(page, "header", "ana as auditors");
});

inBrowser("the token must name the role", async (page) => {
  await signOn(page, "auditors", "bo");
  await sees(page, ".trouble", "does not name this role");
  await logIn(page, "auditors");
  await sees(page, ".trouble", "The role or the password is wrong");
});

inBrowser("a role that has a password takes no token", async (page) => {
  await signOn(page, "clerk", "ana");
  await sees(page, ".trouble", "may log in that way");
  await logIn(page, "clerk");
  await sees(page, "header", "clerk at");
});

inBrowser("a sign-on that is cancelled says so", async (page) => {
  await depart(page, "auditors");
  await page.getByRole("button", { name: "Cancel" }).click();
  await sees(page, ".trouble", "access_denied");
});

inBrowser("a code is good only in its own tab, and with its own secret", async (page) => {
  await page.route("**/api/sign-on/finish", (route) =>
    route.continue({ postData: { ...route.request().postDataJSON(), secret: "s".repeat(43) } }),
  );
  await signOn(page, "auditors", "ana");
  await sees(page, ".trouble", "gave no token");
  await page.goto(`${cluster.url}?code=theirs&state=theirs`);
  await sees(page, ".trouble", "did not begin that sign-on");
  assert.equal(page.url(), cluster.url);
});
