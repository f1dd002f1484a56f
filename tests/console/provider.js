// An OpenID provider on loopback, for the tests of the console and of the SQL clients.
//
// It is `oidc-provider`, with a login page that loads nothing from elsewhere. Run as a program, it
// takes a port and its settings as JSON, and serves until its input ends.

import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Provider } from "oidc-provider";

/**
 * @typedef {object} Settings
 * @property {import("oidc-provider").JWK[]} keys Private keys. The first one signs.
 * @property {Record<string, string[]>} people The groups of each. Each is also a client, whose
 *   secret is its name, so that it can get a token without a browser.
 * @property {string[]} consoles The addresses that browsers may be sent back to.
 */

const LOGIN_PAGE = `<!doctype html><link rel="icon" href="data:,">
<form method="post"><label>Account <input name="account"></label>
<button>Continue</button><button name="cancel" value="1">Cancel</button></form>`;

/**
 * @param {string} issuer
 * @param {Settings} settings
 */
function configured(issuer, { keys, people, consoles }) {
  const machines = Object.keys(people).map((name) => ({
    client_id: name,
    client_secret: name,
    grant_types: ["client_credentials"],
    response_types: [],
  }));
  /** @type {import("oidc-provider").ClientMetadata} */
  const browser = {
    client_id: "daybook-console",
    token_endpoint_auth_method: "none",
    redirect_uris: consoles,
  };
  return new Provider(issuer, {
    jwks: { keys },
    clients: [...machines, browser],
    cookies: { keys: ["for tests only"] },
    claims: { openid: ["sub"], groups: ["groups"] },
    conformIdTokenClaims: false,
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, groups: people[sub] }) }),
    extraTokenClaims: (_, token) => ({ groups: people[token.clientId ?? ""] }),
    renderError: (context, error) => {
      context.body = JSON.stringify(error);
    },
    features: {
      devInteractions: { enabled: false },
      clientCredentials: { enabled: true },
      resourceIndicators: {
        getResourceServerInfo: () => ({ scope: "", audience: "daybook", accessTokenFormat: "jwt" }),
      },
    },
  });
}

/**
 * @param {Provider} provider
 * @param {import("node:http").IncomingMessage} request
 * @param {import("node:http").ServerResponse} response
 */
async function logIn(provider, request, response) {
  if (request.method === "GET") {
    response.setHeader("content-type", "text/html").end(LOGIN_PAGE);
    return;
  }
  const form = new URLSearchParams(await text(request));
  const accountId = form.get("account") ?? "";
  const grant = new provider.Grant({ accountId, clientId: "daybook-console" });
  grant.addOIDCScope("openid groups");
  const agreed = { login: { accountId }, consent: { grantId: await grant.save() } };
  const result = form.has("cancel") ? { error: "access_denied" } : agreed;
  await provider.interactionFinished(request, response, result);
}

/**
 * @param {number} port 0 for any.
 * @param {Settings} settings
 */
export async function startProvider(port, settings) {
  const server = createServer().listen(port, "127.0.0.1");
  await once(server, "listening");
  const address = /** @type {import("node:net").AddressInfo} */ (server.address());
  const issuer = `http://127.0.0.1:${address.port}`;
  let provider = configured(issuer, settings);
  server.on("request", (request, response) =>
    request.url?.startsWith("/interaction/")
      ? logIn(provider, request, response)
      : provider.callback()(request, response),
  );
  return {
    issuer,
    /** @param {Settings["keys"]} keys */
    rotate(keys) {
      provider = configured(issuer, { ...settings, keys });
    },
    stop() {
      server.close().closeAllConnections();
    },
  };
}

if (process.argv[1] === import.meta.filename) {
  const [port, settings] = process.argv.slice(2);
  const { stop } = await startProvider(Number(port), JSON.parse(settings ?? ""));
  console.log("ready");
  process.stdin.on("end", stop).resume();
}
