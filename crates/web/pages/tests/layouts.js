// Random layouts of holds, tags and faults. The rounds are dealt out to several files, which run side by side.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { larkspur } from "./browser.js";
import { cluster } from "./cluster.js";
import { give } from "./give.js";

const FILES = 3;

/** Park and Miller's generator. */
const dice = (seed) => (choices) => {
  seed = (seed * 48271) % 2147483647;
  return choices[seed % choices.length];
};

/** Holds and tags in any order, so that some lie behind others, and the orders that end them. */
function draw(pick, { switches, sections }, hasFault) {
  const faulted = hasFault ? pick(sections) : null;
  const [protections, lifts] = [[], []];
  for (const kind of ["open", ...[1, 2, 3, 4].map(() => pick(["open", "tag"]))]) {
    const id = pick(kind === "open" ? switches.slice(0, 12) : sections.slice(0, 12));
    protections.push([kind, id]);
    const labels = kind === "tag" ? ["Lift the tag"] : [pick(["Release", "Close"]), "Release"];
    lifts.splice(
      pick([...lifts.keys(), lifts.length]),
      0,
      labels.map((label) => [id, label]),
    );
  }
  const repair = faulted ? [[faulted, "Report the repair"]] : [];
  // A release that met a tag was refused, and held line comes back only by an order.
  const closes = protections.flatMap(([kind, id]) => (kind === "open" ? [[id, "Close"]] : []));
  return { faulted, protections, lifts: [...lifts.flat(), ...repair, ...closes] };
}

const writeUtility = (path) => larkspur("generate", "utility", "--controllers", "100", "--out", path) && path;

/** Each round keeps to one feeder and lifts by steps, so a restoration that comes late is due in the next preview too. */
export const playShare = (file) =>
  describe(`on random layouts, share ${file + 1} of ${FILES}`, async () => {
    const lab = await cluster(writeUtility);
    const { page, ask, strike, quiet } = lab;
    const pick = dice(Number(process.env.SEED ?? 20270106));
    const feeders = await page.evaluate(async () => {
      const { network } = (await import("larkspur/live.js")).map;
      return network.breakers().map((breaker) => ({
        switches: network
          .switchesOf(breaker)
          .flatMap((at) => (network.switches[at].tie ? [] : network.switches[at].id)),
        sections: network.nodes.filter((_, node) => network.normal.breaker[node] === breaker).map(({ id }) => id),
      }));
    });

    const rounds = Array.from({ length: Number(process.env.ROUNDS ?? FILES) }, (_, round) =>
      draw(pick, feeders[round % feeders.length], round % 2),
    );

    test("nested holds, tags and faults are lifted with no section going live unnamed", async () => {
      let energized = 0;
      for (const { faulted, protections, lifts } of rounds.filter((_, round) => round % FILES === file)) {
        if (faulted) strike({ do: "fault", section: faulted });
        await quiet();
        for (const [kind, id] of protections) {
          try {
            ask(kind, id);
          } catch (error) {
            // A refusal only makes for another layout.
            if (!error.status) throw error;
          }
        }
        for (const [id, label] of lifts) energized += (await give(lab, id, label)).energized.length;
      }
      assert.ok(energized > 0);
    });
  });
