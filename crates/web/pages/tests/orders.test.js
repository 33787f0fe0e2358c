// Each test but the last leaves the grid as it found it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { find, HOSTILE, lacks, press, shows, texts } from "./browser.js";
import { cluster, SETTLES_IN_MS, SPELL_MS } from "./cluster.js";

const { page, quiet, select, operate, strike, ask } = await cluster();
const isNormal = () => shows(page, "#off-normal", "Everything is normal.");

async function whileDead(id, steps) {
  strike({ do: "kill", switch: id, for_ms: 30_000 });
  await shows(page, "#off-normal .row", new RegExp(`^${id}.*controller dead`));
  await steps();
  await lacks(page, "#off-normal", "controller dead");
}

test("an open says whom it cuts off, and a close whom it energizes", async () => {
  await operate("N2", "Open and hold", `It cuts off ${HOSTILE} (2,000 kW, 1 customer).`);
  await shows(page, "#off-normal .row", "N2open, off normalheld open");
  await shows(page, "#tiles", "1customer out");
  await operate("N2", "Close", `It energizes ${HOSTILE} (2,000 kW, 1 customer).`);
  await shows(page, "#lines", `N2 closes, restoring ${HOSTILE} (2,000 kW, 1 customer)`);
  await isNormal();
});

test("a refused close shows the controller's reason beside the button", async () => {
  await operate("T", "Close", "Both sides are live", /Refused\. \w+.*\.$/);
});

test("double clicks hang one tag, and don't lift it", async () => {
  await find(page, "s1");
  await press(page, "Hang a hot-line tag", { count: 2 });
  await shows(page, "#confirm", "this section is LIVE");
  assert.doesNotMatch(ask("why", "s1"), /tag/);
  await press(page, "Operate", { count: 2, delay: 300 });
  await shows(page, "#off-normal .row", "s1hot-line tag");
  await shows(page, "#lines", /asks \w+ to hang a hot-line tag on s1/);
  assert.deepEqual(await texts(page, "#confirm"), [""]);
  await operate("s1", "Lift the tag");
  await isNormal();
});

test("a selection lapses when the grid changes under it", async () => {
  await find(page, "N1");
  await press(page, "Open and hold");
  await shows(page, "#confirm", "2,600 kW");
  ask("open", "N2");
  await shows(page, "#confirm", "Select again");
  assert.deepEqual(await texts(page, ".operate"), []);
  await operate("N2", "Release", `may then energize ${HOSTILE}`);
  await isNormal();
});

test("every tag on a section is lifted and named, or none is", async () => {
  for (const holder of ["N1", "N2", "T"]) ask("tag", "n2", "--at", holder);
  await find(page, "n2");
  await shows(page, "#facts dd", "N1, N2 and T");
  await whileDead("N2", async () => {
    await operate("n2", "Lift the tag", "", "Not sent. The controller of N2 is dead.");
    await quiet();
    await shows(page, "#facts dd", "N1, N2 and T");
    await shows(page, "#off-normal .row", "n2hot-line tag");
  });
  await operate("n2", "Lift the tag", "lifts the tag at N1, N2 and T", "Done. Lifted at N1, N2 and T.");
  await isNormal();
  assert.doesNotMatch(ask("why", "n2"), /tag/);
});

test("an order to a dead controller ends visibly, and a section's goes to one that is up", async () => {
  await whileDead("BS", async () => {
    await operate("BS", "Open and hold", "", "Not sent. The controller of BS is dead.");
    await shows(page, "#answer .why", /^The controller of BS does not answer\.$/);
    await operate("s1", "Hang a hot-line tag", "", "Outcome unknown.");
    await shows(page, "#facts .chip", "tag not confirmed");
    await shows(page, "#lines", "asks T to hang a hot-line tag on s1");
  });
  await operate("s1", "Hang a hot-line tag");
  await shows(page, "#facts .chip", "hot-line tag");
  ask("untag", "s1");
  await isNormal();
});

test("automation follows the latches, and can be partly off", async () => {
  await operate("BN", "Automation off");
  await shows(page, "#off-normal .row", /^BNautomation off$/);
  assert.equal((await texts(page, "#off-normal .row")).length, 1, "the feeder across the tie is not off");
  await whileDead("N2", async () => {
    // The breaker is no neighbour of N2, and may not have heard that it is silent.
    const said = /Outcome unknown\. The (controller of N2 does not answer|controllers lack .* from N2)/;
    await operate("BN", "Automation on", "", said);
    await shows(page, "#facts dd", /^partly off, at .*N2/);
  });
  ask("automation", "on", "BN");
  await isNormal();
});

test("a pulled handle, another scheme's trip and local mode are each named", async () => {
  strike({ do: "hand_open", switch: "N2" });
  await shows(page, "#off-normal .row", /^N2.*held openhandle down$/);
  await operate("N2", "Raise the handle and release", "the crew is clear");
  await isNormal();
  strike({ do: "trip", switch: "N2" });
  await shows(page, "#off-normal .row", /^N2.*held openmaybe opened elsewhere$/);
  await operate("N2", "Close");
  strike({ do: "local", switch: "N2", for_ms: SPELL_MS });
  await shows(page, "#off-normal .row", /^N2.*local mode$/);
  await isNormal();
});

test("a return to normal says whose supply will blink", async () => {
  for (const order of ["open N2", "open N1", "close T", "release N1"]) ask(...order.split(" "));
  await shows(page, "#backups .row", "BS");
  await select("BN", "Return to normal");
  await shows(page, "#confirm", "supply blinks on n2 (600 kW, 60 customers)");
  await press(page, "Cancel");
  for (const order of ["open T", "close N1", "release T", "close N2"]) ask(...order.split(" "));
  await isNormal();
});

test("a repair says what it will energize, and a double click strikes no new fault", async () => {
  await operate("n1", "Strike a fault", "BN will trip. It cuts off n1, n2 and");
  await shows(page, "#lines", "kW short");
  await quiet(SETTLES_IN_MS);
  await press(page, "Report the repair", { count: 2 });
  await shows(page, "#confirm", /every crew is clear of n1\. .* may then energize n1.*within a second/);
  await press(page, "Operate", { count: 2, delay: 300 });
  await shows(page, ".receipt", "n1: Report the repair. Done.");
  await shows(page, "#lines", "BN closes, restoring n1");
  await operate("BN", "Return to normal", `may then energize ${HOSTILE}`);
  await shows(page, "#outages", "Every section is live.");
  await isNormal();
  assert.equal((await texts(page, "#lines .fault")).length, 1);
});

test("a feeder that only advises restores once its moves are approved", async () => {
  await operate("BN", "Advise only");
  await shows(page, "#off-normal .row", /^BNautomation advise only$/);
  await operate("n1", "Strike a fault");
  await find(page, "n2");
  await shows(page, "#answer .why", /advis|approv/i);
  await shows(page, "#lines", "Its controllers would");
  await operate("BN", "Approve", /advised: open N1 and N2, then close T\. That energizes n2 \(600 kW/);
  await lacks(page, "#outages", "n2");
});
