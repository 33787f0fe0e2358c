// A dispatcher works a storm from the console, which hears only the controllers.

import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { utimesSync, writeFileSync } from "node:fs";
import { after, test } from "node:test";
import { find, lacks, open, press, scratch, shows, texts, type } from "./browser.js";
import { cluster, desk } from "./cluster.js";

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

async function serve(...options) {
  const server = spawn(process.env.LARKSPUR, ["console", lab.folder, "--listen", "127.0.0.1:0", ...options]);
  after(() => server.kill());
  return String(await once(server.stdout, "data")).match(/http\S+/)[0];
}

const page = await open(await serve());
const { operate, quiet } = desk(page);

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
  execFileSync(process.env.LARKSPUR, ["console", lab.folder, ...users, "--add-user", "Ada"], {
    input: "a long password",
  });
  const url = await serve(...users, ...tls);
  assert.match(url, /^https:[^#]*$/);
  const page = await open(url);
  await page.waitForSelector("#login", { visible: true });
  await type(page, "Name", "Ada");
  await type(page, "Password", "a wrong password");
  await press(page, "Log in");
  await shows(page, "#denial", "is wrong");
  assert.deepEqual(await texts(page, "#tiles"), [""]);
  await type(page, "Password", "a long password");
  await Promise.all([nextLoad(page), press(page, "Log in")]);
  await shows(page, "#tiles", "controllers up");
  await desk(page).operate("B", "Open and hold");
  assert.match(lab.ask("log", "B", "--last", "1"), /Ada/);
  await desk(page).operate("B", "Close");
  writeFileSync(path("users"), "");
  await page.waitForSelector("#login", { visible: true });
  await page.close();
});

test("the page begins again when the fleet is provisioned again", async () => {
  const reloaded = nextLoad(page);
  utimesSync(`${lab.folder}/fleet.grid.json`, new Date(), new Date());
  await reloaded;
  await shows(page, "#outages", "Every section is live.");
});

test("a failed sensor is an alarm", async () => {
  lab.strike({ do: "blind", switch: "A", known: true });
  await shows(page, "#alarms", "Afailed sensor");
});

test("what only a dead controller could tell is unknown, and a stop of automation names it", async () => {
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
