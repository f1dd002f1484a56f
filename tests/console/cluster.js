// A cluster for the tests: one log replica and three projections, in a temporary folder.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";

const DAYBOOK = resolve(process.env.DAYBOOK ?? "target/debug/daybook");
const PORTS = 200;

/**
 * @param {number} port
 * @returns {Promise<boolean>}
 */
function isFree(port) {
  return new Promise((answer) => {
    const server = createServer().on("error", () => answer(false));
    server.listen(port, "127.0.0.1", () => server.close(() => answer(true)));
  });
}

/** Above the ports that the other suites claim, and below those that the system hands out. */
async function freePorts() {
  for (let base = 32000; base + PORTS <= 32768; base += PORTS) {
    const ports = Array.from({ length: PORTS }, (_, offset) => isFree(base + offset));
    if ((await Promise.all(ports)).every(Boolean)) {
      return base;
    }
  }
  throw new Error("no free ports");
}

export async function startCluster() {
  const folder = mkdtempSync(join(tmpdir(), "daybook-console-"));
  const { DAYBOOK_URL: _url, DAYBOOK_CONFIG: _config, ...inherited } = process.env;
  const options = { cwd: folder, env: { ...inherited, DAYBOOK_THREADS: "2" } };
  const flags = `up --logs 1 --projections 3 --base-port ${await freePorts()}`.split(" ");
  const up = spawn(DAYBOOK, flags, { ...options, stdio: ["ignore", "pipe", "inherit"] });
  let printed;
  for await (const line of createInterface(up.stdout)) {
    printed = line.match(/console: +(\S+) as admin, with the password in (.+)/);
    if (printed) {
      break;
    }
  }
  const [, url, passwordFile] = printed ?? [];
  if (!url || !passwordFile) {
    throw new Error("`up` ended without printing the console's address");
  }
  up.stdout.resume();

  /** @param {string[]} words */
  const run = (...words) =>
    execFileSync(DAYBOOK, words, { ...options, encoding: "utf8", stdio: "pipe" });
  return {
    url,
    folder,
    config: resolve(folder, passwordFile, "../../../cluster.toml"),
    adminPassword: readFileSync(resolve(folder, passwordFile), "utf8").trim(),
    run,
    /** @param {string} name */
    pid(name) {
      /** @type {{nodes: {name: string, pid: number}[]}} */
      const { nodes } = JSON.parse(run("status", "--json"));
      const pid = nodes.find((node) => node.name === name)?.pid;
      if (!pid) {
        throw new Error(`${name} does not run`);
      }
      return pid;
    },
    /**
     * Runs SQL as a role whose password is its name with a "!".
     * @param {string} role
     * @param {string} sql
     */
    runAs: (role, sql) =>
      run("sql", "--url", `postgresql://${role}:${role}!@${new URL(url).host}/daybook`, sql),
    async stop() {
      up.kill("SIGTERM");
      await once(up, "exit");
      rmSync(folder, { recursive: true });
    },
  };
}
