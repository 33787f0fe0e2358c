// What has been ordered or reported and is not yet over, and what the controllers can't confirm.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { describe, test } from "node:test";
import { find, lacks, shows, texts } from "./browser.js";
import { cluster, SPELL_MS } from "./cluster.js";
import { writeLongGrid } from "./fixture.js";

describe("with orders and reports under way", async () => {
  const { page, folder, select, operate, strike, ask } = await cluster(writeLongGrid);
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
    // It is the last news until N4 is back.
    await shows(page, "#lines", "leaves n4 dark: The controller of N4 does not answer.");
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
    await shows(page, "#lines", /leaves n5 dark: .*crew has patrolled it/);
    await find(page, "n5");
    assert.ok((await texts(page, "#actions button")).includes("Report the repair"));
    await operate("n4", "Report the repair");
    await operate("n5", "Report the repair");
    await shows(page, "#outages", "Every section is live.");
  });
});
