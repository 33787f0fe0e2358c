// Every section that goes live after an order was named in its preview.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { find, lacks, larkspur, shows } from "./browser.js";
import { cluster, SETTLES_IN_MS } from "./cluster.js";
import { writeCrowdedGrid, writeLoopedGrid } from "./fixture.js";

/**
 * Selects and operates in one turn of the page, so that nothing changes in between. Returns the sections that the
 * plant then has live, of those that the page had dark. A slow controller can only make these fewer.
 */
async function give({ page, folder, quiet }, id, label, isOver = () => {}) {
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

const goesLive = (lab, section) => () => lacks(lab.page, "#outages", section);

describe("behind a hold and a tag", async () => {
  const lab = await cluster(writeCrowdedGrid);

  test("a release names what a tie will feed beyond a tag, and not the tagged section", async () => {
    lab.ask("open", "BN");
    lab.ask("tag", "n1");
    const { named } = await give(lab, "BN", "Release", goesLive(lab, "n2"));
    assert.deepEqual(named, ["n2", "n3"]);
  });
});

describe("with a tag on the backup, and a hold beside the fault", async () => {
  const lab = await cluster(writeCrowdedGrid);

  test("lifting the tag names what waited for it on the other feeder", async () => {
    lab.ask("tag", "s1");
    lab.strike({ do: "fault", section: "n1" });
    await shows(lab.page, "#lines", "N1 opens");
    lab.ask("open", "BN");
    await lab.quiet(SETTLES_IN_MS);
    const { energized } = await give(lab, "s1", "Lift the tag", goesLive(lab, "n2"));
    assert.deepEqual(energized, ["n2"]);
  });
});

describe("on a backup with room for one more section", async () => {
  const lab = await cluster(writeCrowdedGrid);

  test("an open names what may go live in the room that it frees", async () => {
    lab.strike({ do: "fault", section: "n1" });
    await shows(lab.page, "#lines .row", /leaves n3 dark.*short/);
    const { named } = await give(lab, "S1", "Open and hold", goesLive(lab, "n3"));
    assert.deepEqual(named, ["n3"]);
  });
});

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
    await lab.select("BN", "Return to normal");
    await shows(lab.page, "#confirm p", "supply blinks on n3 and s2 (");
  });
});

/** Park and Miller's generator. */
const dice = (seed) => (choices) => {
  seed = (seed * 48271) % 2147483647;
  return choices[seed % choices.length];
};

// Each round keeps to one feeder and lifts by steps, so a restoration that comes late is due in the next preview too.
describe("on random layouts", async () => {
  const lab = await cluster((path) => larkspur("generate", "utility", "--controllers", "100", "--out", path) && path);
  const { page, ask, strike, quiet } = lab;
  const pick = dice(Number(process.env.SEED ?? 20270106));
  const feeders = await page.evaluate(async () => {
    const { network } = (await import("larkspur/live.js")).map;
    return network.breakers().map((breaker) => ({
      switches: network.switchesOf(breaker).flatMap((at) => (network.switches[at].tie ? [] : network.switches[at].id)),
      sections: network.nodes.filter((_, node) => network.normal.breaker[node] === breaker).map(({ id }) => id),
    }));
  });

  /** Holds and tags in any order, so that some lie behind others. Returns the orders that end them. */
  function protect({ switches, sections }) {
    const lifts = [];
    for (const kind of ["open", ...[1, 2, 3, 4].map(() => pick(["open", "tag"]))]) {
      const id = pick(kind === "open" ? switches.slice(0, 12) : sections.slice(0, 12));
      try {
        ask(kind, id);
      } catch (error) {
        // A refusal only makes for another layout.
        if (!error.status) throw error;
      }
      const lift =
        kind === "tag"
          ? [[id, "Lift the tag"]]
          : [
              pick([
                [id, "Release"],
                [id, "Close"],
              ]),
              [id, "Release"],
            ];
      lifts.splice(pick([...lifts.keys(), lifts.length]), 0, lift);
    }
    return lifts.flat();
  }

  test("nested holds, tags and faults are lifted with no section going live unnamed", async () => {
    let energized = 0;
    for (let round = 0; round < Number(process.env.ROUNDS ?? 3); round++) {
      const feeder = feeders[round % feeders.length];
      const faulted = round % 2 ? pick(feeder.sections) : null;
      if (faulted) strike({ do: "fault", section: faulted });
      await quiet();
      const lifts = [...protect(feeder), ...(faulted ? [[faulted, "Report the repair"]] : [])];
      for (const [id, label] of lifts) energized += (await give(lab, id, label)).energized.length;
    }
    assert.ok(energized > 0);
  });
});
