// What the page tells of orders at one switch or breaker, and whether its controls can be reached.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { find, lacks, press, shows, texts } from "./browser.js";
import { cluster, SPELL_MS } from "./cluster.js";
import { writeLongGrid } from "./fixture.js";

describe("at a switch", async () => {
  const { page, quiet, operate, strike, ask } = await cluster(writeLongGrid);

  test("Operate stays in view when the facts above it grow", async () => {
    await find(page, "BN");
    await press(page, "Open and hold");
    await page.$eval("#facts", (facts) => facts.style.setProperty("min-height", "200vh"));
    await page.waitForFunction(() => {
      const button = document.querySelector(".operate");
      const { left, bottom } = button.getBoundingClientRect();
      return document.elementFromPoint(left + 5, bottom - 2) === button;
    });
    await page.$eval("#facts", (facts) => facts.removeAttribute("style"));
    await press(page, "Cancel");
  });

  test("a handle that was raised is told, though the release was lost", async () => {
    strike({ do: "hand_open", switch: "N4" });
    strike({ do: "kill", switch: "N4", for_ms: SPELL_MS });
    await shows(page, "#off-normal .row", /^N4.*controller dead/);
    await operate("N4", "Raise the handle and release", "", "Outcome unknown.");
    assert.match((await texts(page, ".receipt"))[0], /The handle was raised\./);
    await lacks(page, "#off-normal", "controller dead");
    ask("close", "N4");
  });

  test("an open that lands late is the operator's own", async () => {
    strike({ do: "sluggish", switch: "N4", delay_ms: 4000, for_ms: SPELL_MS });
    await operate("N4", "Open and hold", "", "Outcome unknown.");
    // The line of the test before reads "N4 opens by hand".
    await shows(page, "#lines", "N4 opens, cutting off n5");
    await quiet();
    assert.doesNotMatch((await texts(page, "#off-normal")).join(), /opened elsewhere/);
  });

  test("the keyboard keeps its place, and Operate is in view on a small screen", async () => {
    await page.setViewport({ width: 1024, height: 640 });
    const focused = () => page.evaluate(() => document.activeElement.textContent);
    await find(page, "BN");
    await shows(page, "#answer", "Right about");
    await page.focus('::-p-xpath(//button[.="Open and hold"])');
    await page.keyboard.press("Enter");
    const isInView = await page.$eval(".operate", (button) => {
      const { left, bottom } = button.getBoundingClientRect();
      return document.elementFromPoint(left + 5, bottom - 2) === button;
    });
    assert.deepEqual([await focused(), isInView], ["Open and hold", true]);
    await page.focus('::-p-xpath(//button[.="Cancel"])');
    await page.keyboard.press("Enter");
    assert.ok(await page.evaluate(() => document.querySelector("#inspector").contains(document.activeElement)));
  });

  test("the map's heading is whole at 1280 px", async () => {
    await page.setViewport({ width: 1280, height: 720 });
    await find(page, "n2");
    await press(page, "One-line diagram of feeder BN");
    await shows(page, ".trail strong", "BN");
    const cut = await page.$$eval(".trail *", (all) => all.filter((it) => it.scrollWidth > it.clientWidth + 1).length);
    assert.equal(cut, 0);
  });
});

describe("on two feeders that only advise", async () => {
  const { page, quiet, select, operate, strike, ask } = await cluster(writeLongGrid);

  test("once one has approved, only the other is asked, and it is shown what it approves", async () => {
    for (const breaker of ["BN", "BS"]) ask("automation", "advise", breaker);
    strike({ do: "fault", section: "n2" });
    await shows(page, "#lines", "Approve at BS too");
    await operate("BN", "Approve");
    await shows(page, "#lines", "BN closes");
    await quiet(4000);
    await select("BS", "Approve");
    assert.match((await texts(page, "#confirm p"))[0], /last advised: close T\. That energizes n3, n4 and n5/);
    for (const section of ["n3", "n4", "n5"]) {
      await find(page, section);
      await shows(page, "#answer .why", "Approve at BS");
      assert.doesNotMatch((await texts(page, "#answer .why"))[0], /Approve at BN/);
    }
    await operate("BS", "Approve");
    await lacks(page, "#outages", "n5");
  });
});
