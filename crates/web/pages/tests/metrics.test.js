// A real Prometheus scrapes the console, behind its logins.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { scratch } from "./browser.js";
import { cluster, serveConsole } from "./cluster.js";

const ODD = 'B"\\N';
const PASSWORD = "a long password";
const path = scratch();

const lab = await cluster((file) => {
  const breaker = { kind: "breaker", normal: "closed", rating_kw: 4000 };
  const switches = [
    { id: ODD, ends: ["North", "n1"], ...breaker },
    { id: "A", ends: ["n1", "n2"], kind: "switch", normal: "closed" },
  ];
  const sections = ["n1", "n2"].map((id) => ({ id, load_kw: 500, customers: 50 }));
  writeFileSync(file, JSON.stringify({ format: 1, name: "one", sources: [{ id: "North" }], sections, switches }));
  return file;
});
await lab.page.close();
const users = ["--users", path("users")];
const adding = ["console", lab.folder, ...users, "--add-user", "watcher", "--role", "viewer"];
execFileSync(process.env.LARKSPUR, adding, { input: PASSWORD });
const url = new URL(await serveConsole(lab.folder, ...users));

async function startPrometheus() {
  const probe = createServer().listen(0, "127.0.0.1");
  await once(probe, "listening");
  const address = `127.0.0.1:${probe.address().port}`;
  probe.close();
  const job = {
    job_name: "larkspur",
    scrape_interval: "1s",
    basic_auth: { username: "watcher", password: PASSWORD },
    static_configs: [{ targets: [url.host] }],
  };
  writeFileSync(path("prometheus.yml"), JSON.stringify({ scrape_configs: [job] }));
  const options = {
    "config.file": path("prometheus.yml"),
    "storage.tsdb.path": path("data"),
    "web.listen-address": address,
  };
  const words = Object.entries(options).map(([name, value]) => `--${name}=${value}`);
  const server = spawn("prometheus", words, { stdio: "ignore" });
  after(() => server.kill("SIGKILL"));

  return async function finds(query) {
    for (const deadline = Date.now() + 60_000; ; await sleep(200)) {
      const asking = fetch(`http://${address}/api/v1/query?${new URLSearchParams({ query })}`);
      const answer = await asking.then((it) => it.json()).catch(() => null);
      if (answer?.data?.result.length) return answer.data.result;
      assert.ok(Date.now() < deadline, query);
    }
  };
}
const finds = await startPrometheus();

test("the metrics need a user's password", async () => {
  const status = async (headers) => (await fetch(new URL("/metrics", url), { headers })).status;
  assert.equal(await status({}), 401);
  assert.equal(await status({ authorization: `Basic ${btoa("watcher:wrong")}` }), 401);
});

test("Prometheus sees an outage, a feeder that is not ready and a link that is down", async () => {
  await finds("larkspur_feeders_ready == 1 and larkspur_controllers_answering == 2");
  const { links } = JSON.parse(lab.ask("links", "--json"));
  assert.deepEqual(links.map(({ at, link, poor }) => [at, link, poor]).sort(), [
    ["A", "up", false],
    [ODD, "up", false],
  ]);

  lab.ask("open", "A");
  await finds("larkspur_dark_watts == 500000 and larkspur_dark_customers == 50");
  await finds('larkspur_conditions{kind="held"} == 1');
  assert.equal((await finds("larkspur_feeder_not_ready"))[0].metric.feeder, ODD);

  lab.strike({ do: "kill", switch: "A", for_ms: 120_000 });
  assert.equal((await finds('larkspur_link_trouble{from="A",state="down"}'))[0].metric.at, ODD);
});
