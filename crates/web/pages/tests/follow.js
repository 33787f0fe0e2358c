// For scripts/measure_console.py. Opens a console's page, and prints each move once the browser has drawn it.

import { once } from "node:events";
import { open, shows } from "./browser.js";

const page = await open(process.argv[2]);
await shows(page, "#tiles", "controllers up");
page.on("console", (message) => message.type() === "info" && console.log(message.text()));
await page.evaluate(async () => {
  const { network } = (await import("larkspur/live.js")).map;
  const apply = network.apply.bind(network);
  network.apply = async (changes) => {
    apply(changes);
    await new Promise((drawn) => requestAnimationFrame(() => setTimeout(drawn)));
    for (const { at, on } of changes.filter(({ state }) => state === "open")) {
      console.info(JSON.stringify([network.switches[at].id, on ? "open" : "closed", Date.now() / 1000]));
    }
  };
});
console.log("following");
await once(process.stdin.resume(), "end");
process.exit();
