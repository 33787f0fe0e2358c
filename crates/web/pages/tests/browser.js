// What the browser tests share. LARKSPUR names the built command, and BROWSER is `chromium` or `firefox-esr`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer from "puppeteer-core";

export const HOSTILE = "<b>=1+1</script><img src=x>";

export const larkspur = (...args) => execFileSync(process.env.LARKSPUR, args, { encoding: "utf8" });

export function scratch() {
  const folder = mkdtempSync(join(tmpdir(), "larkspur-pages-"));
  process.on("exit", () => rmSync(folder, { recursive: true, force: true }));
  return (name) => join(folder, name);
}

const name = process.env.BROWSER ?? "chromium";
const browser = await puppeteer.launch({
  executablePath: execFileSync("which", [name], { encoding: "utf8" }).trim(),
  // The console's test makes its own certificate.
  acceptInsecureCerts: true,
  // Chromium has no sandbox for root, as in a container. It is shown only the project's own pages.
  ...(name.includes("firefox")
    ? { browser: "firefox" }
    : { args: ["--no-sandbox", "--disable-background-networking"] }),
});
const errors = [];
after(async () => {
  await browser.close();
  assert.deepEqual(errors, []);
});

/** Each page has a window of its own, since one in the background is not drawn. */
export async function open(url, width = 1920, height = 1080) {
  const page = await (await browser.createBrowserContext()).newPage();
  await page.setViewport({ width, height });
  page.on("pageerror", (error) => errors.push(error.stack));
  await page.goto(url);
  return page;
}

export const texts = (page, selector) => page.$$eval(selector, (all) => all.map((it) => it.textContent));

/** Waits far longer than anything takes, so that a slow machine fails nothing. */
async function until(page, selector, wanted, pattern) {
  const matches = (text) => (pattern instanceof RegExp ? pattern.test(text) : text.includes(pattern));
  for (const deadline = Date.now() + 40_000; ; await sleep(50)) {
    const found = await texts(page, selector);
    if (found.some(matches) === wanted) return;
    assert.ok(Date.now() < deadline, `${selector} ${wanted ? "lacks" : "has"} ${pattern}: ${JSON.stringify(found)}`);
  }
}

export const shows = (page, selector, pattern) => until(page, selector, true, pattern);
export const lacks = (page, selector, pattern) => until(page, selector, false, pattern);

export async function press(page, label, options) {
  await page.bringToFront();
  await shows(page, "button", new RegExp(`^${label}$`));
  await page.click(`::-p-xpath(//button[.="${label}"])`, options);
}

/** Replaces what is in a text box. */
export async function type(page, label, text) {
  await page.$eval(`[aria-label="${label}"]`, (input) => input.select() ?? input.focus());
  await page.keyboard.press("Backspace");
  await page.keyboard.type(text);
}

export async function find(page, id) {
  await type(page, "Find by id", id);
  await page.keyboard.press("Enter");
  await shows(page, "#facts h3", id);
}

/** Clicks the canvas where the item with this id is drawn. */
export async function clickOnMap(page, module, id, options) {
  await page.bringToFront();
  const [x, y] = await page.evaluate(
    async ([module, id]) => {
      const { map } = await import(`larkspur/${module}.js`);
      const { kind, at } = map.network.find(id);
      const [x, y] = map.camera.toScreen(map.scene[kind === "node" ? "spots" : "gear"].find((it) => it.at === at));
      const { left, top } = document.querySelector(".stage canvas").getBoundingClientRect();
      return [left + x * map.camera.magnification, top + y * map.camera.magnification];
    },
    [module, id],
  );
  await page.mouse.click(x, y, options);
}

/** The controls that overlap another or run off the side of the page. */
export const crowdedControls = (page) =>
  page.$$eval(":is(button, input, select):not(.row)", (all) => {
    const boxes = all.map((it) => [it.outerHTML, it.getBoundingClientRect()]).filter(([, box]) => box.width);
    const overlap = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
    return boxes.filter(([, a]) => a.right > innerWidth || boxes.some(([, b]) => overlap(a, b))).map(([html]) => html);
  });
