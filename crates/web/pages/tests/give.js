// Gives an order, and checks that every section that goes live was named in its preview.

import assert from "node:assert/strict";
import { find, lacks, larkspur } from "./browser.js";

/**
 * Selects and operates in one turn of the page, so that nothing changes in between. Returns the sections that the
 * plant then has live, of those that the page had dark. A slow controller can only make these fewer.
 */
export async function give({ page, folder, quiet }, id, label, isOver = () => {}) {
  await find(page, id);
  await quiet();
  const seen = await page.evaluate(async (label) => {
    const { network } = (await import("larkspur/live.js")).map;
    const offer = [...document.querySelectorAll("#actions button")].find((it) => it.textContent === label);
    if (!offer) return { preview: "", dark: [] };
    offer.click();
    const preview = document.querySelector("#confirm p").textContent;
    document.querySelector(".operate").click();
    return { preview, dark: network.darkSections().map((node) => network.nodes[node].id) };
  }, label);
  await lacks(page, ".receipt", "Waiting");
  await isOver();
  await quiet(700);
  const { dark } = JSON.parse(larkspur("cluster", "status", folder, "--json"));
  const energized = seen.dark.filter((section) => !dark.includes(section));
  const lists = [...seen.preview.matchAll(/energizes? ([^(]*) \(/g)];
  const named = lists.flatMap(([, list]) => list.split(/, | and /));
  const unnamed = energized.filter((section) => !named.includes(section));
  assert.deepEqual(unnamed, [], `${id}: ${label}. ${seen.preview}`);
  return { energized, named };
}

export const goesLive = (lab, section) => () => lacks(lab.page, "#outages", section);
