// What the pages say of a grid, on reports of simulated runs.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { find, larkspur, open, scratch, shows, texts, type } from "./browser.js";
import { writeCrowdedGrid } from "./fixture.js";

async function reportOf(events, write = writeCrowdedGrid) {
  const path = scratch();
  writeFileSync(path("scenario.json"), JSON.stringify({ duration_ms: 20_000, events }));
  larkspur("sim", write(path("grid.json")), path("scenario.json"), "--out", path("out"));
  return open(`file://${path("out")}/report.html`);
}

/** One feeder of six sections, whose ids clash with its switches'. */
function writeLine(path) {
  const ids = ["S1", "1", "2", "3", "4", "5", "tail"];
  const switches = ["S1F1-B", "2", "2-3", "3-4", "4-5", "last"].map((id, at) => ({
    id,
    ends: ids.slice(at, at + 2),
    normal: "closed",
    ...(at ? { kind: "switch" } : { kind: "breaker", rating_kw: 1000 }),
  }));
  const sections = ids.slice(1).map((id) => ({ id, load_kw: 10 }));
  writeFileSync(path, JSON.stringify({ format: 1, name: "Line", sources: [{ id: "S1" }], sections, switches }));
  return path;
}

const line = await reportOf([{ at_ms: 1000, do: "open", switch: "S1F1-B" }], writeLine);

test("Find prefers a whole id, and goes on to another item that has the same", async () => {
  const found = [];
  for (const text of ["5 ", "s1", "2", "2"]) {
    await type(line, "Find by id", text);
    await line.keyboard.press("Enter");
    found.push((await texts(line, "#facts :is(h2, h3)")).join(""));
  }
  assert.deepEqual(found, ["section×5", "source×S1", "switch×2", "section×2"]);
});

test("the filter finds an id that a line only counts", async () => {
  await type(line, "Filter events", "tail");
  await shows(line, "#lines .row", "cutting off 1, 2, 3 and 3 more");
});

test("with no customers in the grid file, an outage is counted in sections", async () => {
  await shows(line, "#tiles", "6sections out");
});

test("no script runs but the page's own", async () => {
  const page = await open(line.url());
  // Firefox reports each script that it blocks.
  page.removeAllListeners("pageerror");
  const ran = await page.evaluate(async () => {
    const inline = Object.assign(document.createElement("script"), { text: "window.ran = true" });
    const linked = Object.assign(document.createElement("script"), { src: "data:text/javascript,window.ran = true" });
    await new Promise((end) => document.head.append(inline, Object.assign(linked, { onload: end, onerror: end })));
    return Boolean(window.ran);
  });
  assert.equal(ran, false);
});

test("a breaker's loading follows the load that is really drawn", async () => {
  const page = await reportOf([{ at_ms: 1000, do: "load", section: "s2", kw: 1500 }]);
  await find(page, "BS");
  await shows(page, "#facts dd", "1,800 kW of 2,700 kW, 67%");
});

test("a feeder is wholly in its mode beside a neighbour in the other", async () => {
  const page = await reportOf([
    { at_ms: 1000, do: "advise_only", switch: "BN" },
    { at_ms: 4000, do: "automation_off", switch: "BS" },
  ]);
  assert.deepEqual(await texts(page, "#off-normal .row"), ["BNautomation advise only", "BSautomation off"]);
});

test("load that waits for room after a repair is told its way back", async () => {
  const page = await reportOf([
    { at_ms: 1000, do: "fault", section: "n1" },
    { at_ms: 13_000, do: "repair", section: "n1" },
  ]);
  await find(page, "n3");
  await shows(page, "#facts dd", "Return to normal at BN");
});

test("what an approval has left dark is told its shortfall, and not to approve again", async () => {
  const events = [
    { at_ms: 500, do: "advise_only", switch: "BN" },
    { at_ms: 2000, do: "fault", section: "n1" },
    { at_ms: 8000, do: "approve", switch: "BN" },
  ];
  // The way to n4 is through n3, which is live again and so has no outage that the approval covers.
  const page = await reportOf(events, (path) => {
    const grid = JSON.parse(readFileSync(writeCrowdedGrid(path), "utf8"));
    grid.sections.find(({ id }) => id === "n3").load_kw = 100;
    grid.sections.push({ id: "n4", load_kw: 1000 });
    grid.switches.push({ id: "N3", ends: ["n3", "n4"], kind: "switch", normal: "closed" });
    writeFileSync(path, JSON.stringify(grid));
    return path;
  });
  await find(page, "n4");
  await shows(page, "#why", "kW short");
});

test("one fault is not called faults", async () => {
  const page = await reportOf([{ at_ms: 1000, do: "fault", section: "n3" }]);
  assert.ok((await texts(page, "#figures .tile")).includes("1fault"));
});
