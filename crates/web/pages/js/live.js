// The live page: follows a running cluster.

import { call, describe, LOG_IN, sleep } from "larkspur/api.js";
import { showDispatch } from "larkspur/dispatch.js";
import { byId, timeOfDay } from "larkspur/dom.js";
import { EventList } from "larkspur/events.js";
import { Feed } from "larkspur/feed.js";
import { Inspector } from "larkspur/inspector.js";
import { showLogin, showUser } from "larkspur/login.js";
import { GridMap } from "larkspur/map.js";
import { Network } from "larkspur/network.js";
import { STOP, startAgain } from "larkspur/offers.js";
import { showLists } from "larkspur/panels.js";

const FOLLOW_MS = 100;
const STALE_AFTER_MS = 1300;
/** From the asking of the newest update, however long the page then took to read and draw it. */
const UPDATE_LASTS_MS = 1900;
const QUESTION_MS = 500;
const RETRY_MS = 1000;
const BEHIND = "The picture has fallen behind the plant. One of the cluster's hosts may be down or overloaded.";
const CUT_OFF = "No controller answers. Check the console's link to the field.";
const UNHEARD = "The console is asking the controllers.";
const BACKLOG = "The picture has fallen behind the controllers. If that lasts, check the console's link and its log.";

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
      if (describe(error) === LOG_IN) showLogin();
    } finally {
      clearTimeout(watchdog);
    }
  }
}

/** The grid has changed, and with it the numbers of the selection. */
function reload() {
  history.replaceState(null, "");
  location.reload();
}

/** @param {GridMap} map @param {Inspector} inspector */
async function follow(map, inspector) {
  const events = new EventList(byId("events"), map, (t) => timeOfDay(feed.zeroMs + t));
  for (let expiry = 0; ; await sleep(FOLLOW_MS)) {
    const expiresMs = performance.now() + UPDATE_LASTS_MS;
    /** @type {Update} */
    const update = await insist(`changes/${feed.cursor}`);
    const leftMs = expiresMs - performance.now();
    clearTimeout(expiry);
    expiry = setTimeout(() => document.body.classList.contains("stale") || showLink(describe(null)), leftMs);
    const { isField } = map.network;
    if (isField && update.firstCursor !== chart.edition) return reload();
    const isCutOff = isField && map.network.all("dead").length === chart.switches.length;
    const whyBehind = update.cursor === chart.edition ? UNHEARD : BACKLOG;
    if (isCutOff) showLink(CUT_OFF);
    else if (!update.isLive) showLink(isField ? whyBehind : BEHIND);
    else if (leftMs > 0 && document.body.classList.contains("stale")) showLink("");
    // Until the controllers have been heard, a list would say that all is well.
    if (update.cursor === chart.edition || !feed.take(update)) continue;
    map.network.apply(update.changes);
    (isField ? showDispatch : showLists)(map);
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
document.body.classList.toggle("console", "edition" in chart);
showUser();
export const map = new GridMap(byId("map"), new Network(chart));
export const feed = new Feed();
const inspector = new Inspector(map, feed);
byId("stop").addEventListener("click", () => inspector.orders.selectForAll(STOP));
byId("start").addEventListener("click", () => inspector.orders.selectForAll(startAgain(map.network)));
// From the keyboard a row leads straight to its orders, past all the other rows.
byId("lists").addEventListener("click", ({ detail, target }) => {
  if (detail === 0 && target instanceof Element && target.matches(".row")) byId("inspector").focus();
});
map.keepPlace();
follow(map, inspector);
keepAsking(inspector);
