// The live page: follows a running cluster.

import { call, describe, sleep } from "larkspur/api.js";
import { byId, timeOfDay } from "larkspur/dom.js";
import { EventList } from "larkspur/events.js";
import { Feed } from "larkspur/feed.js";
import { Inspector } from "larkspur/inspector.js";
import { GridMap } from "larkspur/map.js";
import { Network } from "larkspur/network.js";
import { showLists } from "larkspur/panels.js";

const FOLLOW_MS = 100;
const STALE_AFTER_MS = 1300;
const QUESTION_MS = 500;
const RETRY_MS = 1000;
const BEHIND = "The picture has fallen behind the plant. One of the cluster's hosts may be down or overloaded.";

/** A picture that has stopped must never pass for a quiet grid, or be operated from. @param {string} trouble */
function showLink(trouble) {
  document.body.classList.toggle("stale", Boolean(trouble));
  byId("link").className = `chip large ${trouble ? "bad" : "good"}`;
  byId("link").textContent = trouble ? "✕ Not live" : "● Live";
  byId("trouble").textContent = trouble;
  byId("controls").inert = Boolean(trouble);
}

/** Tries until the server answers. @param {string} path */
async function insist(path) {
  for (; ; await sleep(RETRY_MS)) {
    const watchdog = setTimeout(() => showLink(describe(null)), STALE_AFTER_MS);
    try {
      return await call(path);
    } catch (error) {
      showLink(describe(error));
    } finally {
      clearTimeout(watchdog);
    }
  }
}

/** @param {GridMap} map @param {Inspector} inspector */
async function follow(map, inspector) {
  const events = new EventList(byId("events"), map, (t) => timeOfDay(feed.zeroMs + t));
  for (; ; await sleep(FOLLOW_MS)) {
    /** @type {Update} */
    const update = await insist(`changes/${feed.cursor}`);
    if (!update.isLive) showLink(BEHIND);
    else if (document.body.classList.contains("stale")) showLink("");
    if (!feed.take(update)) continue;
    map.network.apply(update.changes);
    showLists(map);
    events.show(feed.lines);
    inspector.refresh();
    map.redraw();
  }
}

/** @param {Inspector} inspector */
async function keepAsking(inspector) {
  for (; ; await sleep(QUESTION_MS)) await inspector.question();
}

// A restarted cluster has a new token, and may have another grid.
addEventListener("hashchange", () => location.reload());

/** @type {Chart} */
const chart = await insist("chart");
document.title = `${chart.name}: Larkspur live`;
byId("name").textContent = chart.name;
export const map = new GridMap(byId("map"), new Network(chart));
export const feed = new Feed();
const inspector = new Inspector(map, feed);
map.keepPlace();
follow(map, inspector);
keepAsking(inspector);
