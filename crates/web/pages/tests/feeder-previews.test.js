// The preview of an order to a whole feeder names all that it energizes, cuts off or blinks.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { shows } from "./browser.js";
import { cluster, SETTLES_IN_MS } from "./cluster.js";
import { writeChainedGrid, writeCrowdedGrid, writeLoopedGrid } from "./fixture.js";
import { give, goesLive } from "./give.js";

describe("after a repair that leaves a section waiting for room", async () => {
  const lab = await cluster(writeCrowdedGrid);

  test("a return to normal at the backup names what waits on the other feeder", async () => {
    lab.strike({ do: "fault", section: "n1" });
    await shows(lab.page, "#lines .row", /leaves n3 dark.*short/);
    await lab.quiet(SETTLES_IN_MS);
    await lab.operate("n1", "Report the repair");
    await shows(lab.page, "#lines", "BN closes");
    const { named } = await give(lab, "BS", "Return to normal", goesLive(lab, "n3"));
    assert.deepEqual(named, ["n3"]);
  });
});

describe("on an overloaded backup that only advises", async () => {
  const lab = await cluster(writeCrowdedGrid);

  test("each order that lets it give up load names that load", async () => {
    lab.strike({ do: "fault", section: "n1" });
    await shows(lab.page, "#lines .row", /leaves n3 dark.*short/);
    await lab.operate("BS", "Advise only");
    await lab.quiet(3000);
    for (const label of ["Approve", "Automation on", "Automation off"]) {
      await lab.select("BS", label);
      await shows(lab.page, "#confirm p", "may cut off n2 (1,000 kW");
    }
    lab.strike({ do: "load", section: "s1", kw: 1200 });
    await lab.operate("BS", "Automation off");
    await shows(lab.page, "#outages", "n2");
  });
});

describe("with load on a tie within its own feeder, and another feeder's behind it", async () => {
  const lab = await cluster(writeLoopedGrid);

  test("a return to normal names all that it blinks", async () => {
    lab.strike({ do: "fault", section: "s1" });
    await shows(lab.page, "#lines", "T closes");
    lab.strike({ do: "fault", section: "n2" });
    await shows(lab.page, "#lines", "L closes");
    await lab.quiet(SETTLES_IN_MS);
    for (const section of ["s1", "n2"]) await lab.operate(section, "Report the repair");
    await lab.select("BN", "Return to normal");
    await shows(lab.page, "#confirm p", "supply blinks on n3 and s2 (");
  });
});

describe("with a third feeder's load on the feeder that load must go back to", async () => {
  const lab = await cluster(writeChainedGrid);

  test("a return to normal names that load too", async () => {
    for (const [section, tie] of Object.entries({ n2: "T", e1: "U" })) {
      lab.strike({ do: "fault", section });
      await shows(lab.page, "#lines", `${tie} closes`);
    }
    await lab.quiet(SETTLES_IN_MS);
    for (const section of ["n2", "e1"]) await lab.operate(section, "Report the repair");
    await lab.select("BS", "Return to normal");
    await shows(lab.page, "#confirm p", /blinks on n3 \(.*may go back too, and blink: e2 \(/);
  });
});
