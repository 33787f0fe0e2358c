// What the console lists while it can't tell a switch's position.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { after, test } from "node:test";
import { open, shows } from "./browser.js";
import { cluster } from "./cluster.js";

const lab = await cluster((path) => {
  const switches = [
    { id: "BN", ends: ["North", "n1"], kind: "breaker", normal: "closed", rating_kw: 4000 },
    { id: "A", ends: ["n1", "n2"], kind: "switch", normal: "closed" },
    { id: "T", ends: ["n2", "s1"], kind: "switch", normal: "open", operate_ms: 8000 },
    { id: "BS", ends: ["South", "s1"], kind: "breaker", normal: "closed", rating_kw: 4000 },
  ];
  const sections = ["n1", "n2", "s1"].map((id) => ({ id, load_kw: 500 }));
  const sources = [{ id: "North" }, { id: "South" }];
  writeFileSync(path, JSON.stringify({ format: 1, name: "doubts", sources, sections, switches }));
  return path;
});
await lab.page.close();

const server = spawn(process.env.LARKSPUR, ["console", lab.folder, "--listen", "127.0.0.1:0"]);
after(() => server.kill());
const page = await open(String(await once(server.stdout, "data")).match(/http\S+/)[0]);

test("a switch whose position is unknown is listed", async () => {
  await shows(page, "#tiles", "2 / 2ready to heal");
  lab.strike({ do: "fault", section: "n1" });
  await shows(page, "#off-normal", "Tposition unknown");
  await shows(page, "#off-normal", "Tclosed, off normal");
});
