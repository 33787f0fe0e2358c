// Every section that goes live after an order was named in its preview.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { shows } from "./browser.js";
import { cluster, SETTLES_IN_MS } from "./cluster.js";
import { writeCrowdedGrid } from "./fixture.js";
import { give, goesLive } from "./give.js";

describe("behind a hold", async () => {
  const lab = await cluster(writeCrowdedGrid);

  test("a release names the line that its close will feed, even with automation off", async () => {
    lab.ask("automation", "off", "BN");
    lab.ask("open", "BN");
    const { named } = await give(lab, "BN", "Release", goesLive(lab, "n2"));
    assert.deepEqual(named, ["n1", "n2", "n3"]);
  });

  // The lab makes no parallel, so this draws its own.
  test("an open cuts off nothing that a parallel or a loop still feeds", async () => {
    const cutOff = await lab.page.evaluate(async () => {
      const [{ Network }, { open }] = await Promise.all([import("larkspur/network.js"), import("larkspur/effects.js")]);
      const nodes = ["North", "South", "n1", "n2", "spur", "s1"].map((id, at) => ({ id, source: at < 2, kw: 100 }));
      const ends = { BN: [0, 2], N1: [2, 3], N2: [3, 4], BS: [1, 5], T: [3, 5], L: [2, 3] };
      const switches = Object.entries(ends).map(([id, ends], at) => ({ id, ends, kind: "switch", tie: at > 3 }));
      return [4, 5].map((tie) => {
        const network = new Network({ edition: 0, name: "", nodes, switches });
        network.apply([{ t: 0, state: "open", kind: "switch", at: tie, on: false }]);
        return switches.map((_, at) => open(network, at).match(/cuts off (.*?)( \(|\.)/)[1]);
      });
    });
    assert.deepEqual(cutOff, [
      ["nothing", "nothing", "spur", "nothing", "nothing", "nothing"],
      ["n1, n2 and spur", "nothing", "spur", "s1", "nothing", "nothing"],
    ]);
  });
});

describe("with two holders' tags on a dark section", async () => {
  const lab = await cluster(writeCrowdedGrid);

  test("a lift says that it takes the last one to energize it", async () => {
    const previews = await lab.page.evaluate(async () => {
      const [{ Network }, { untag }] = await Promise.all([
        import("larkspur/network.js"),
        import("larkspur/effects.js"),
      ]);
      const nodes = ["North", "n1"].map((id, at) => ({ id, source: at < 1, kw: 100, customers: 1 }));
      const network = new Network({
        edition: 0,
        name: "",
        nodes,
        switches: [{ id: "BN", ends: [0, 1], kind: "breaker" }],
      });
      const set = (state, kind, at) => ({ t: 0, state, kind, at, on: true });
      network.apply([set("open", "switch", 0), set("dark", "node", 1), set("tagged", "node", 1)]);
      return [["Ana"], ["Ana", "Bo"]].map((holders) => {
        network.tags = () => holders.map((holder) => ({ whose: "named", holder }));
        return untag(network, 1);
      });
    });
    assert.match(previews[0], /no other\. The controllers may then energize n1/);
    assert.match(
      previews[1],
      /stays blocked until the last is lifted\. After that lift, the controllers may energize n1/,
    );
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
