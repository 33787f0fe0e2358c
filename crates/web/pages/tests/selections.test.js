// A selection ends only what its user saw, and one press acts once. Each test leaves the grid as it found it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { lacks, press, shows, texts } from "./browser.js";
import { cluster } from "./cluster.js";

const { url, page, quiet, select, operate, strike, ask } = await cluster();
const isNormal = () => shows(page, "#off-normal", "Everything is normal.");
const isHeld = (id) => JSON.parse(ask("switch", id, "--json")).held;

// The page is reached through a relay, as through a tunnel, which can hold up an order or send it twice.
const directly = (pass) => pass();
let onPost = directly;
const relay = createServer(async (incoming, response) => {
  const { method, headers } = incoming;
  try {
    const body = await buffer(incoming);
    const pass = async () => {
      const [reply] = await once(request(new URL(incoming.url, url), { method, headers }).end(body), "response");
      return { reply, body: await buffer(reply) };
    };
    const passed = await (method === "POST" ? onPost : directly)(pass);
    response.writeHead(passed.reply.statusCode, passed.reply.headers).end(passed.body);
  } catch {
    response.destroy();
  }
}).listen(0, "127.0.0.1");
await once(relay, "listening");
after(() => relay.close().closeAllConnections());
await page.goto(Object.assign(new URL(url), { port: relay.address().port }).href);
await isNormal();

async function operateThrough(meddle, outcome) {
  onPost = meddle;
  await press(page, "Operate");
  await shows(page, ".receipt:first-child .said", outcome);
  onPost = directly;
  await quiet();
}

async function hasLapsed() {
  await quiet();
  assert.deepEqual(await texts(page, ".operate"), []);
  await shows(page, "#confirm", "Select again");
}

async function release(id) {
  await operate(id, "Release");
  await isNormal();
}

test("a selection lapses when a second crew holds a switch that was held already", async () => {
  ask("open", "N2");
  await select("N2", "Close");
  ask("open", "N2");
  await hasLapsed();
  await release("N2");
});

test("a selection that has lapsed stays so when its preview comes true again", async () => {
  await select("N1", "Open and hold");
  ask("open", "N2");
  await hasLapsed();
  ask("close", "N2");
  await isNormal();
  await hasLapsed();
});

test("a selection to lift a tag lapses when a second crew hangs one", async () => {
  for (const holder of ["N2", "N1"]) {
    ask("tag", "n2", "--at", "N1");
    await select("n2", "Lift the tag");
    ask("tag", "n2", "--at", holder);
    await hasLapsed();
    await operate("n2", "Lift the tag");
    await isNormal();
  }
});

test("an order that is held up on its way ends no hold that came meanwhile", async () => {
  ask("open", "N2");
  await select("N2", "Release");
  await operateThrough((pass) => {
    ask("open", "N2");
    return pass();
  }, /Refused|Not sent/);
  assert.ok(isHeld("N2"));
  await release("N2");
});

test("a close that is sent twice acts once", async () => {
  ask("open", "N2");
  await select("N2", "Close");
  await operateThrough(async (pass) => {
    await pass();
    ask("open", "N2");
    return pass();
  }, "N2: Close. Done.");
  assert.ok(isHeld("N2"));
  await release("N2");
});

test("the controller itself refuses a lift that was selected before the hold, whatever the picture says", async () => {
  const { origin, hash } = new URL(url);
  const headers = { authorization: `Bearer ${hash.slice(1)}`, "content-type": "application/json" };
  const picture = async () => (await fetch(`${origin}/api/changes/0`, { headers })).json();
  const selectedMs = (await picture()).pictureMs;
  ask("open", "N2");
  await quiet();
  const press = JSON.stringify({ id: 1, selectedMs, cursor: (await picture()).cursor });
  const body = JSON.stringify({ do: "release", switch: "N2" });
  const reply = await fetch(`${origin}/api/orders`, {
    method: "POST",
    headers: { ...headers, "larkspur-press": press },
    body,
  });
  assert.equal((await reply.json()).outcome, "refused");
  assert.ok(isHeld("N2"));
  await release("N2");
});

test("an order that is not answered as done says what was lifted or moved", async () => {
  const losingTheReply = async (pass) => {
    await pass();
    return { reply: { statusCode: 502, headers: {} }, body: "" };
  };
  ask("open", "N2");
  ask("tag", "n1", "--at", "N1");
  await select("n1", "Lift the tag");
  await operateThrough(losingTheReply, /Outcome unknown\..* Lifted at .*N1\.$/);
  await select("N2", "Close");
  await operateThrough(losingTheReply, /Outcome unknown\..* Meanwhile: N2 closes, restoring/);
  await isNormal();
});

test("a receipt outlasts a reload", async () => {
  await page.reload();
  await shows(page, ".receipt", "N2: Close. Outcome unknown.");
});

test("a tag can be lifted beside a dead controller that has none", async () => {
  ask("tag", "n2", "--at", "N1");
  strike({ do: "kill", switch: "N2", for_ms: 20_000 });
  await shows(page, "#off-normal", "controller dead");
  const warned = /Done\. Lifted at N1.* It is unknown whether n2 has tags at N2\./;
  await operate("n2", "Lift the tag", "", warned);
  await lacks(page, "#off-normal", "controller dead");
});

test("an order waits behind no question", async () => {
  strike({ do: "kill", switch: "T", for_ms: 12_000 });
  await shows(page, "#off-normal", "controller dead");
  const { origin, hash } = new URL(url);
  const headers = { authorization: `Bearer ${hash.slice(1)}`, "content-type": "application/json" };
  const asking = new AbortController();
  const { signal } = asking;
  let answered = 0;
  // Each takes a second, and the server asks 16 at a time.
  const questions = Array.from({ length: 320 }, () =>
    fetch(`${origin}/api/view/3`, { headers, signal }).then(() => answered++),
  );
  await Promise.race(questions);
  await fetch(`${origin}/api/orders`, {
    headers,
    method: "POST",
    body: JSON.stringify({ do: "release", switch: "N2" }),
  });
  assert.ok(answered < 200, `${answered} questions came first`);
  asking.abort();
  await Promise.allSettled(questions);
  await lacks(page, "#off-normal", "controller dead");
});

test("a repair report that is held up on its way clears no fault that came meanwhile", async () => {
  strike({ do: "fault", section: "s1" });
  await shows(page, "#lines", "s1 is confirmed as faulted");
  await select("s1", "Report the repair");
  await operateThrough(async (pass) => {
    strike({ do: "fault", section: "s1" });
    await quiet();
    return pass();
  }, "Not sent");
  await shows(page, "#outages .row", "faults1");
});
