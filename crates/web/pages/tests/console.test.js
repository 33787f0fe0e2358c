// A dispatcher works a storm from the console, which hears only the controllers.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { renameSync, utimesSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { find, lacks, open, press, scratch, shows, texts, type } from "./browser.js";
import { cluster, desk, serveConsole } from "./cluster.js";

const FAR = "<b>n3</b>";
const section = (id) => ({ id, load_kw: 500, customers: 50 });
const line = (id, ends, more) => ({ id, ends, kind: "switch", normal: "closed", ...more });
const breaker = { kind: "breaker", rating_kw: 4000 };

const lab = await cluster((path) => {
  const switches = [
    line("BN", ["North", "n1"], breaker),
    line("A", ["n1", "n2"]),
    line("B", ["n2", FAR]),
    line("T", ["n2", "s1"], { normal: "open" }),
    line("BS", ["South", "s1"], breaker),
  ];
  const [sources, sections] = [[{ id: "North" }, { id: "South" }], ["n1", "n2", FAR, "s1"].map(section)];
  writeFileSync(path, JSON.stringify({ format: 1, name: "console", sources, sections, switches }));
  return path;
});
await lab.page.close();

const nextLoad = (page) => new Promise((loaded) => page.once("load", loaded));

const serve = (...options) => serveConsole(lab.folder, ...options);

const page = await open(await serve());
const { operate, quiet, select } = desk(page);

/** Selects an order at BN as a script would. Returns the function that operates it, and gives its outcome. */
async function selectByScript(deed) {
  await quiet();
  const selectedMs = await page.evaluate(async () => (await import("larkspur/live.js")).feed.pictureMs);
  const send = async ([deed, selectedMs]) => {
    const [{ call }, { feed }] = [await import("larkspur/api.js"), await import("larkspur/live.js")];
    const press = { id: selectedMs, selectedMs, cursor: feed.cursor };
    return (await call("orders", { body: { do: deed, switch: "BN" }, press })).outcome;
  };
  return () => quiet().then(() => page.evaluate(send, [deed, selectedMs]));
}

test("advice is approved, the fault tagged and repaired, and the feeder returned to normal", async () => {
  await shows(page, "#tiles", "2 / 2ready to heal");
  await operate("BN", "Advise only");
  await shows(page, "#unready", "Automation only advises at every switch.");
  lab.strike({ do: "fault", section: "n1" });
  await shows(page, "#advice", "close T");
  await operate("BN", "Approve", "last advised");
  await shows(page, "#tiles", /dark50customers out/);
  await shows(page, "#outages", "n1500 kW, 50 customersfaulted");
  await operate("BN", "Automation on");
  await operate("n1", "Hang a hot-line tag", "this section is dark");
  await shows(page, "#off-normal", "hot-line tag");
  await press(page, "Hang a hot-line tag");
  await page.type("#holder", "<b>Ana</b>");
  await page.type("#reference", "WO-7");
  await press(page, "Operate");
  await shows(page, "#facts", /an unnamed holder.*"<b>Ana<\/b>" at \w+, reference "WO-7"/);
  await operate("n1", "Lift the tag", "", /Done\. It is STILL TAGGED by "<b>Ana<\/b>"/);
  await shows(page, "#facts", 'tagged by "<b>Ana</b>"');
  await press(page, "Lift the tag");
  await page.type("#holder", "<b>Ana</b>");
  await press(page, "Operate");
  await shows(page, "#receipts", "Done. Lifted at");
  await operate("n1", "Report the repair", "every crew is clear of n1");
  // No crew has mended the lab's fault, so the report leads to a second trip.
  await shows(page, "#lines", /BN opens.*BN closes/);
  await quiet();
  lab.strike({ do: "repair", section: "n1" });
  await shows(page, "#outages", "Every section is live.");
  await shows(page, "#lines", "n1 has supply again");
  await operate("BN", "Return to normal");
  await shows(page, "#off-normal", "Everything is normal.");
});

test("a switch is opened, closed and released, and names stay text", async () => {
  for (const label of ["Close", "Release"]) {
    await operate("B", "Open and hold", `It cuts off ${FAR}`);
    await shows(page, "#outages", FAR);
    await operate("B", label, FAR);
    await shows(page, "#outages", "Every section is live.");
  }
  assert.deepEqual(await texts(page, "main b"), []);
});

test("a setting outlasts every other that was selected before it stood", async () => {
  for (const [setting, other] of [
    ["advise_only", "automation_off"],
    ["automation_off", "advise_only"],
  ]) {
    const older = await selectByScript(other);
    const set = await selectByScript(setting);
    const between = await selectByScript("automation_on");
    assert.deepEqual([await set(), await older(), await between()], ["done", "refused", "refused"]);
    await operate("BN", "Automation on");
  }
});

const tagFor = (holder, ...more) => lab.ask("tag", "s1", "--at", "BS", "--holder", holder, ...more);

test("a selected lift knows of other holders, and lapses when a tag is renewed", async () => {
  tagFor("Ana", "--ref", "WO-8");
  tagFor("Bo");
  await select("s1", "Lift the tag");
  const [preview] = await texts(page, "#confirm .effect");
  tagFor("Ana", "--ref", "WO-8");
  await shows(page, "#confirm", "Select again");
  assert.match(preview, /tags of 2 holders, and stays blocked/);
  await shows(page, "#facts", /since \d+ \w+ \d{4}(,| at) [\d:]{8} \w+/);
});

test("a selection lapses when its tag or mode is given again word for word", async () => {
  await select("s1", "Lift the tag");
  tagFor("Bo");
  await shows(page, "#confirm", "Select again");
  await operate("BN", "Automation off");
  await select("BN", "Automation on");
  lab.ask("automation", "off", "BN");
  await shows(page, "#confirm", "Select again");
  await operate("BN", "Automation on");
});

test("a stop has a holder, and only that holder lifts it", async () => {
  await select("BN", "Automation off");
  await page.click("#no-reclose");
  await press(page, "Operate");
  await shows(page, "#receipts", "Name the holder of that stop.");
  await select("BN", "Automation off");
  await page.type("#holder", "<b>Fire</b>");
  await page.click("#no-reclose");
  await press(page, "Operate");
  await shows(page, "#facts", /stopped by "<b>Fire<\/b>".*with no reclosing/);
  await operate("BN", "Automation on", "of the holder that you name", /nothing was lifted.*stopped by "<b>Fire/);
  await select("BN", "Automation on");
  await page.type("#holder", "<b>Fire</b>");
  await press(page, "Operate");
  await lacks(page, "#facts", "stopped by");
});

test("a lift whose answer is lost is not told as having lifted nothing", async () => {
  await select("s1", "Lift the tag");
  await page.type("#holder", "Ana");
  await page.evaluate(() => {
    const realFetch = fetch;
    window.fetch = async (path, options) => {
      const response = await realFetch(path, options);
      if (options.method !== "POST") return response;
      window.fetch = realFetch;
      throw new Error("lost");
    };
  });
  await press(page, "Operate");
  await shows(page, ".receipt", /Outcome unknown\..* not known whether the tag still hangs at BS/);
  lab.ask("untag", "s1", "--holder", "Bo");
});

test("the page has nothing below its lists, in a wide window or a narrow one", async () => {
  for (const width of [820, 1100, 1920]) {
    await page.setViewport({ width, height: 1080 });
    const [below, listWidth] = await page.$eval("#alarms", (list) => [
      document.documentElement.scrollHeight - innerHeight,
      list.clientWidth,
    ]);
    assert.ok(below <= 0 && listWidth > 250, `at ${width} px: ${below} px below, and lists of ${listWidth} px`);
  }
});

test("off loopback it needs TLS and a login, and then an order is logged under the user's name", async () => {
  const path = scratch();
  const users = ["--users", path("users")];
  const tls = ["--certificate", path("cert.pem"), "--key", path("key.pem")];
  // Neither file exists yet, so nothing would listen even if this were not refused.
  for (const options of [users, tls]) {
    const refusal = spawnSync(process.env.LARKSPUR, ["console", lab.folder, "--listen", "0.0.0.0:0", ...options]);
    assert.match(String(refusal.stderr), /is not a loopback address/);
  }
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost".split(" ");
  execFileSync("openssl", [...request, "-out", tls[1], "-keyout", tls[3]], { stdio: "ignore" });
  const addUser = (name) =>
    execFileSync(process.env.LARKSPUR, ["console", lab.folder, ...users, "--add-user", name], {
      input: "a long password",
    });
  addUser("Ada");
  const url = await serve(...users, ...tls);
  assert.match(url, /^https:[^#]*$/);
  const page = await open(`${url}#an-old-token`);
  await page.waitForSelector("#login", { visible: true });
  await type(page, "Name", "Ada");
  await type(page, "Password", "a wrong password");
  await press(page, "Log in");
  await shows(page, "#denial", "is wrong");
  assert.deepEqual(await texts(page, "#tiles"), [""]);
  async function logIn(name) {
    await type(page, "Name", name);
    await type(page, "Password", "a long password");
    await Promise.all([nextLoad(page), press(page, "Log in")]);
    await shows(page, "#tiles", "controllers up");
  }
  await logIn("Ada");
  await desk(page).operate("B", "Open and hold");
  assert.match(lab.ask("log", "B", "--last", "1"), /Ada/);
  await desk(page).operate("B", "Close");
  writeFileSync(path("users"), "");
  await page.waitForSelector("#login", { visible: true });
  addUser("Bo");
  await logIn("Bo");
  assert.deepEqual(await texts(page, ".receipt"), []);
  await page.close();
});

async function provisionAgain() {
  const reloaded = nextLoad(page);
  utimesSync(`${lab.folder}/fleet.grid.json`, new Date(), new Date());
  await reloaded;
}

test("the page begins again when the fleet is provisioned again", async () => {
  await provisionAgain();
  await shows(page, "#outages", "Every section is live.");
});

test("it is not live while its fleet's folder can't be read, and outlasts that", async () => {
  const [roster, away] = [`${lab.folder}/operator.json`, `${lab.folder}/away.json`];
  renameSync(roster, away);
  try {
    await shows(page, "#link", "Not live");
  } finally {
    renameSync(away, roster);
  }
  await shows(page, "#link", "● Live");
});

test("a failed sensor is an alarm", async () => {
  lab.strike({ do: "blind", switch: "A", known: true });
  await shows(page, "#alarms", "Afailed sensor");
});

test("what only a dead controller could tell is unknown, and a stop of automation names it", async () => {
  await operate("B", "Open and hold");
  lab.ask("tag", FAR, "--at", "B");
  await shows(page, "#off-normal", "hot-line tag");
  await quiet();
  lab.strike({ do: "kill", switch: "B" });
  await shows(page, "#outages", "state unknown");
  await shows(page, "#tiles", /dark0customers out/);
  await find(page, "B");
  await shows(page, "#facts .chips", "position unknown");
  await find(page, FAR);
  await shows(page, "#facts .chips", "unknown");
  await lacks(page, "#facts .chips", "dark");
  await press(page, "Stop all automation");
  await press(page, "Operate");
  await shows(page, ".receipt", "Confirmed by 4 of 5 controllers. NOT CONFIRMED, and silent: B.");
  await shows(page, "#tiles", "0 / 2ready to heal");
});

test("an order that is only partly done stays in sight after the next", async () => {
  await operate("s1", "Hang a hot-line tag");
  await shows(page, ".receipt", "Only partly done.");
});

test("a provisioning keeps the events, and a dead controller's last hold and tag", async () => {
  await provisionAgain();
  await shows(page, "#lines", "B opens");
  await find(page, "B");
  await shows(page, "#facts .chips", "held");
  await find(page, FAR);
  await shows(page, "#facts .chips", "tag");
});
