// What has been ordered or reported and is not yet over, and what the controllers can't confirm.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { describe, test } from "node:test";
import { find, lacks, press, shows, texts } from "./browser.js";
import { cluster, SPELL_MS } from "./cluster.js";
import { writeLongGrid } from "./fixture.js";

describe("with orders and reports under way", async () => {
  const { page, folder, quiet, select, operate, strike, ask } = await cluster(writeLongGrid);
  const isNormal = () => shows(page, "#off-normal", "Everything is normal.");

  test("a preview counts an order that is still pending, whoever gave it", async () => {
    for (const id of ["N4", "N3", "T"]) ask("open", id);
    await select("N4", "Close");
    await shows(page, "#confirm", "It energizes nothing now.");
    // The page's own turn sees the order come and selects afresh, so a slow machine can't miss the wait.
    const previews = page.evaluate(async () => {
      const { feed } = await import("larkspur/live.js");
      while (!feed.lines.some(({ text }) => text === "An operator asks N3 to close")) {
        await new Promise((wake) => setTimeout(wake, 10));
      }
      const lapsed = document.querySelector("#confirm").textContent;
      [...document.querySelectorAll("#actions button")].find((it) => it.textContent === "Close").click();
      return [lapsed, document.querySelector("#confirm p").textContent];
    });
    // A close waits for capacity that has to pass this controller.
    strike({ do: "kill", switch: "N1", for_ms: 6000 });
    execFile(process.env.LARKSPUR, ["ask", folder, "close", "N3"]);
    const [lapsed, fresh] = await previews;
    assert.match(lapsed, /Select again/);
    assert.match(fresh, /energize n4 and n5 .* pending at N3/);
    await lacks(page, "#off-normal", "controller dead");
    for (const order of ["close N3", "close N4", "release T"]) ask(...order.split(" "));
    await isNormal();
  });

  test("a repair that no controller has taken is pending, and its outcome unknown", async () => {
    strike({ do: "kill", switch: "N4", for_ms: 2 * SPELL_MS });
    await shows(page, "#off-normal", "controller dead");
    strike({ do: "fault", section: "n5" });
    await shows(page, "#lines", "trips");
    await quiet(6000);
    await operate("n5", "Report the repair", "", /Outcome unknown\. .*may go live at any time/);
    await shows(page, "#outages .row", /^repair pendingn5/);
    await shows(page, "#outages", "Every section is live.");
  });
});

describe("with faults that the controllers can't see", async () => {
  const { page, quiet, select, operate, strike, ask } = await cluster(writeLongGrid);

  test("a selection lapses when a fault shows on what it would energize", async () => {
    ask("open", "N4");
    await select("N4", "Close");
    strike({ do: "fault", section: "n5" });
    await shows(page, "#outages", "▲ fault");
    assert.deepEqual(await texts(page, ".operate"), []);
    await select("N4", "Close");
    await shows(page, "#confirm p", "The map shows a fault on n5");
    strike({ do: "repair", section: "n5" });
    ask("close", "N4");
    await shows(page, "#outages", "Every section is live.");
  });

  test("a section that waits for a crew's report can be given one, though it has no fault", async () => {
    strike({ do: "blind", switch: "N4", known: true });
    await quiet(1000);
    strike({ do: "fault", section: "n4" });
    await shows(page, "#lines", /leaves n5 dark: .*crew reports/);
    await find(page, "n5");
    assert.ok((await texts(page, "#actions button")).includes("Report the repair"));
    await operate("n4", "Report the repair");
    await operate("n5", "Report the repair");
    await shows(page, "#outages", "Every section is live.");
  });
});

describe("at a switch", async () => {
  const { page, quiet, operate, strike, ask } = await cluster(writeLongGrid);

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
    await shows(page, "#lines", "N4 opens");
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
