import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { clickOnMap, HOSTILE, larkspur, open, scratch, shows } from "./browser.js";
import { writeGrid } from "./fixture.js";

const path = scratch();
const events = [{ at_ms: 1000, do: "fault", section: "n1" }];
writeFileSync(path("scenario.json"), JSON.stringify({ format: 1, duration_ms: 9000, events }));
larkspur("sim", writeGrid(path("grid.json")), path("scenario.json"), "--out", path("out"));
const openReport = () => open(pathToFileURL(path("out/report.html")).href, { offline: true });

test("offline, the report gives the verdicts and each fault's timeline", async () => {
  const page = await openReport();
  await shows(page, "#verdict", "Every promise held");
  await shows(page, "#promises tr", /One source✓ held/);
  await page.locator("summary").click();
  await shows(page, ".told li", "BN trips");
  await shows(page, ".told li", "Tie T closes to feeder BS, restoring n2 (600 kW, 60 customers).");
  await shows(page, ".told li", /^Dark<b>.*2,000 kW.* kW short/);
});

test("the slider replays the outage, forwards and back", async () => {
  const page = await openReport();
  for (const [ms, dark] of [
    ["1200", "3,500 kW"],
    ["9000", "2,900 kW"],
    ["500", "0 kW"],
  ]) {
    await page.locator("#slider").fill(ms);
    await shows(page, "#tiles .tile", new RegExp(`^${dark}dark`));
  }
  await page.locator("#play").click();
  await shows(page, "#backups .row", /BS.*65%/);
});

test("a click on a dark section says why, and a double click opens its feeder", async () => {
  const page = await openReport();
  await shows(page, "#outages", HOSTILE);
  await clickOnMap(page, "report", HOSTILE, { clickCount: 2 });
  await shows(page, "#why", /said: .*kW/);
  await shows(page, ".trail", "Feeder BN");
});

test("the map is drawn again when a disputed mark comes or goes", async () => {
  const page = await openReport();
  const [before, marked, after] = await page.evaluate(async () => {
    const { map } = await import("larkspur/report.js");
    const pictures = [];
    for (const switches of [[], [0], []]) {
      map.dispute(new Set(switches));
      await new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn)));
      pictures.push(document.querySelector(".stage canvas").toDataURL());
    }
    return pictures;
  });
  assert.ok(marked !== before && after !== marked);
});

test("an id that looks like markup stays text", async () => {
  const page = await openReport();
  await page.getByRole("searchbox").fill(HOSTILE);
  await page.keyboard.press("Enter");
  assert.equal(await page.locator("#facts h3").textContent(), HOSTILE);
  assert.equal(await page.locator("#name").textContent(), HOSTILE);
  assert.equal(await page.locator("img, b:not(.key b)").count(), 0);
});

test("a run on real processes leaves a report and a sequence of events too", async () => {
  larkspur("run", path("grid.json"), path("scenario.json"), "--out", path("real"));
  const page = await open(pathToFileURL(path("real/report.html")).href, { offline: true });
  await shows(page, "#verdict", "Every promise held");
  await shows(page, "summary", /600 kW back in .* 2,000 kW of healthy load still dark/);
  for (const out of ["out", "real"]) {
    assert.match(readFileSync(path(`${out}/events.csv`), "utf8"), /,trip,BN,.*,located,n1,.*,closed,T,/s);
  }
});
