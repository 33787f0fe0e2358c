// A cluster of real processes, and its live page.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { after } from "node:test";
import { find, larkspur, open, press, scratch, shows } from "./browser.js";
import { writeGrid } from "./fixture.js";

/** Load that has been on a backup for this long is moved back only on an order. */
export const SETTLES_IN_MS = 12_000;

/** How long a passing trouble lasts: long enough for a slow machine to see it. */
export const SPELL_MS = 15_000;

/** How a person gives orders on a page. */
export function desk(page) {
  /** Waits until the page has shown no news for a while, as a person would before giving an order. */
  const quiet = (ms = 400) =>
    page.evaluate(async (ms) => {
      const { feed } = await import("larkspur/live.js");
      for (let cursor = -1; cursor !== feed.cursor; ) {
        cursor = feed.cursor;
        await new Promise((wake) => setTimeout(wake, ms));
        if (!(await feed.catchUp())) cursor = -1;
      }
    }, ms);

  async function select(id, label) {
    await find(page, id);
    await shows(page, "button", new RegExp(`^${label}$`));
    await quiet();
    await press(page, label);
    await shows(page, "#confirm", "Operate");
  }

  /** Selects, checks what the page says will happen, operates, and checks the outcome. */
  async function operate(id, label, effect = "", outcome = "Done.") {
    await select(id, label);
    await shows(page, "#confirm p", effect);
    await press(page, "Operate");
    await shows(page, ".receipt:first-child", `${id}: ${label}.`);
    await shows(page, ".receipt:first-child .said", outcome);
  }
  return { quiet, select, operate };
}

/** Returns the console's address. */
export async function serveConsole(folder, ...options) {
  const words = ["console", folder, "--listen", "127.0.0.1:0", ...options];
  const server = spawn(process.env.LARKSPUR, words, { stdio: ["ignore", "pipe", "ignore"] });
  after(() => server.kill());
  return String(await once(server.stdout, "data")).match(/http\S+/)[0];
}

export async function cluster(write = writeGrid) {
  const path = scratch();
  const folder = path("cluster");
  const [url] = larkspur("cluster", "up", write(path("grid.json")), folder).match(/http:\S+/);
  let stopped = false;
  function stop() {
    if (!stopped) larkspur("cluster", "down", folder);
    stopped = true;
  }
  after(stop);
  const page = await open(url);
  await shows(page, "#tiles", "controllers up");

  const strike = (event) => larkspur("cluster", "event", folder, JSON.stringify(event));
  return {
    url,
    folder,
    page,
    stop,
    ...desk(page),
    strike,
    ask: (...args) => larkspur("ask", folder, ...args),
  };
}
