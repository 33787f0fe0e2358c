// The console says what it knows, and keeps what a dispatcher has yet to settle.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { find, lacks, open, press, shows, texts } from "./browser.js";
import { cluster, desk, serveConsole } from "./cluster.js";
import { writeLongGrid } from "./fixture.js";

async function room() {
  const lab = await cluster(writeLongGrid);
  await lab.page.close();
  const url = await serveConsole(lab.folder);
  const page = await open(url);
  await shows(page, "#tiles", "7 / 7controllers up");
  return { ...lab, ...desk(page), page, url };
}

describe("with every controller running", async () => {
  const { page, url, operate, select, ask, strike, quiet } = await room();

  test("a hold's advice and its release name the tag behind it", async () => {
    await operate("N3", "Open and hold");
    ask("tag", "n4", "--holder", "Ana");
    await shows(page, "#outages .row", /^n5.*hot-line tag .*n4/);
    await select("N3", "Release");
    await shows(page, "#confirm p", /refuse.*tag on n4/);
    ask("untag", "n4", "--holder", "Ana");
    await operate("N3", "Close");
  });

  test("an unknown outcome stays until it is dismissed, and every page lists each order with its giver", async () => {
    await select("n5", "Hang a hot-line tag");
    await page.type("#holder", "Bo");
    await page.evaluate(() => {
      const realFetch = fetch;
      window.fetch = async (path, options) => {
        const response = await realFetch(path, options);
        if (options.method !== "POST") return response;
        window.fetch = realFetch;
        throw new Error("lost");
      };
    });
    await press(page, "Operate");
    await shows(page, ".receipt", "Outcome unknown.");
    await operate("T", "Close", "", "Refused.");
    assert.match((await texts(page, ".receipt"))[1], /n5: Hang a hot-line tag\. Outcome unknown\./);
    await press(page, "Dismiss");
    await lacks(page, ".receipt", "Outcome unknown.");

    const other = await open(url);
    await shows(other, "#lines", "Refused: close T");
    await other.select('[aria-label="Kind of event"]', "Orders");
    const lines = (await texts(other, "#lines .said")).slice(0, 4);
    assert.match(lines[0], /^Refused: close T, by "live page"\. \w/);
    assert.deepEqual(lines.slice(1), [
      '"live page" orders close T.',
      'Done: tag n5 for "Bo", by "live page".',
      '"live page" orders tag n5 for "Bo".',
    ]);
    await other.close();
    ask("untag", "n5", "--holder", "Bo");
  });

  test("a return to normal that a fault forbids promises no blink, and makes none", async () => {
    strike({ do: "fault", section: "n2" });
    await shows(page, "#lines", "T closes");
    await select("BN", "Return to normal");
    const [preview] = await texts(page, "#confirm .effect");
    assert.match(preview, /can't finish it, for the fault on n2\./);
    assert.doesNotMatch(preview, /blink/);
    await press(page, "Operate");
    await shows(page, ".receipt", "Refused.");
    await quiet();
    await lacks(page, "#lines", "T opens");
  });

  // The lab makes no parallel, so this tells the page of one.
  test("a parallel shows every feed", async () => {
    await page.evaluate(async () => {
      const { network } = (await import("larkspur/live.js")).map;
      const off = (state) => (id) => ({ t: 0, state, ...network.find(id), on: false });
      network.apply([
        ...["BN", "N1", "N2"].map(off("open")),
        ...["dark", "located", "faulted"].map((it) => off(it)("n2")),
      ]);
    });
    for (const section of ["n1", "n5", "s1"]) {
      await find(page, section);
      await shows(page, "#facts", "feeders BS from South and BN from North, in parallel");
    }
  });
});

describe("in a stop of all automation", async () => {
  const { page, url, ask, strike, quiet } = await room();

  async function forAll(label, effect) {
    await quiet();
    await press(page, label);
    await shows(page, "#confirm .effect", effect);
    await press(page, "Operate");
    await shows(page, ".receipt:first-child", "Done.");
  }

  test("every dark row says the next step, and the keyboard comes to it before the events", async () => {
    await forAll("Stop all automation", "No feeder will restore");
    strike({ do: "fault", section: "n2" });
    await shows(page, "#outages .row", /^n2.*Next: Have it repaired, and then report the repair\.$/);
    await shows(page, "#outages .row", /^n1 and 3 more.*Next: Find out whose/);
    await quiet(2000);
    await page.focus("#start");
    const isIn = (selector) => page.evaluate((it) => Boolean(document.activeElement.closest(it)), selector);
    for (let presses = 0; !(await isIn("#outages .row")); presses++) {
      assert.ok(presses < 10 && !(await isIn("#events")));
      await page.keyboard.press("Tab");
    }
    await page.keyboard.press("Enter");
    await shows(page, "#facts h3", "n2");
    assert.ok(await isIn("#inspector"));
  });

  test("an outcome is in view on a small screen, under whatever is selected", async () => {
    const small = await open(url, 1280, 600);
    await desk(small).operate("n2", "Hang a hot-line tag");
    await desk(small).select("n2", "Lift the tag");
    const isSeen = await small.$eval(".receipt strong", (it) => {
      const { left, top, height } = it.getClientRects()[0];
      return document.elementFromPoint(left + 2, top + height / 2) === it;
    });
    assert.ok(isSeen);
    await small.close();
    ask("untag", "n2");
  });

  test("starting again names what it may energize, and ends no stop that came after its select", async () => {
    await quiet(2000);
    const selectedMs = await page.evaluate(async () => (await import("larkspur/live.js")).feed.pictureMs);
    ask("automation", "off", "--all");
    const late = await page.evaluate(async (selectedMs) => {
      const [{ call }, { feed }] = await Promise.all([import("larkspur/api.js"), import("larkspur/live.js")]);
      const press = { id: 7, selectedMs, cursor: feed.cursor };
      return call("orders", { body: { do: "automation_on_everywhere" }, press, patienceMs: 45_000 });
    }, selectedMs);
    assert.notEqual(late.outcome, "done");
    await quiet(2000);
    await lacks(page, "#lines", "T closes");
    await forAll("Start again", /may energize .*n3/);
    await shows(page, "#lines", "T closes");
  });
});

describe("beside a dead controller", async () => {
  const { page, strike } = await room();

  test("a trip names the sections that may have the fault", async () => {
    strike({ do: "kill", switch: "N2" });
    await shows(page, "#tiles", "6 / 7controllers up");
    strike({ do: "fault", section: "n3" });
    await shows(page, "#outages .row", /^n2.*possible fault.*Have n2, n3 patrolled/);
    await shows(page, "#tiles", "2may be faulted");
    await lacks(page, "#tiles", "0faults");
  });
});

describe("after a bypass", async () => {
  const { page, strike, folder, quiet } = await room();

  test("the switch is listed as off normal", async () => {
    strike({ do: "kill", switch: "N2" });
    await shows(page, "#tiles", "6 / 7controllers up");
    await quiet(4000);
    strike({ do: "bypass", switch: "N2" });
    // As `ask bypass` does to a fleet's copy of the grid.
    const grid = JSON.parse(readFileSync(`${folder}/fleet.grid.json`, "utf8"));
    grid.switches.find(({ id }) => id === "N2").manual = true;
    const reloaded = new Promise((loaded) => page.once("load", loaded));
    writeFileSync(`${folder}/fleet.grid.json`, JSON.stringify(grid));
    await reloaded;
    await shows(page, "#off-normal", "N2 bypassed");
    await lacks(page, "#off-normal", "Everything is normal");
  });
});
