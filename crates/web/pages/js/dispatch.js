// The console's lists, which show what the controllers say: alarms first, then what waits for a dispatcher.

import { nextStep, withTags } from "larkspur/advice.js";
import { byId, count, el, fill, load, noun, withLocalTimes } from "larkspur/dom.js";
import { list, row, showBackups, showOffNormal, tile, tiles } from "larkspur/panels.js";

/** @typedef {import("larkspur/map.js").GridMap} GridMap */

/** @type {Record<string, string>} */
const TONES = {
  faulted: "bad",
  suspect: "bad",
  possible_fault: "bad",
  tag_unconfirmed: "bad",
  unknown: "dead",
  silent: "dead",
  dark: "plain",
};
/** A section has one row, for the first of these that it has. */
const OUTAGES = ["faulted", "suspect", "possible_fault", "unknown", "dark"];

/** @param {Note} note */
const tone = (note) => (note.alarm ? "bad" : (TONES[note.kind] ?? "warn"));

/** @param {Note} note */
const sentence = ({ known, detail, tags }) =>
  withLocalTimes(known ? detail : `NOT KNOWN NOW. The last word: ${detail}`, tags);

/** All that is said of one item, each sentence once. @param {Note[]} notes */
export const told = (notes) =>
  [...Map.groupBy(notes, sentence)].map(([said, same]) =>
    el(
      `p.finding.${tone(same[same.length - 1])}`,
      el("strong", same.map(({ title }) => `${title}. `).join("")),
      el("span.said", said),
    ),
  );

/** @param {GridMap} map @param {string} id @param {Note[]} notes @param {string} ifNone */
function showNotes(map, id, notes, ifNone) {
  /** @param {Note} note */
  const toRow = (note) =>
    row(
      map,
      note.item,
      el("strong.subject", note.id),
      note.kw !== undefined && !note.alarm && el("span.number", load(note.kw, note.customers ?? 0)),
      !["not_ready", "advice", "dark"].includes(note.kind) && el(`span.chip.${tone(note)}`, note.title.toLowerCase()),
      (note.kind !== "faulted" || !note.known) && el("small", sentence(note)),
      id === "outages" && el("small.next", `Next: ${nextStep(map.network, note)}`),
    );
  const isAnySilent = map.network.all("dead").length > 0;
  list(byId(id), notes, toRow, isAnySilent ? "None at the controllers that answer." : ifNone);
}

/** The sections of one feeder that have the same said of them share a row. @param {Note[]} notes @returns {Note[]} */
function pooled(notes) {
  const groups = Map.groupBy(notes, (note) => `${note.feeder} ${sentence(note)}`).values();
  const rows = [...groups].map((same) => ({
    ...same[0],
    id: same.length > 1 ? `${same[0].id} and ${count(same.length - 1)} more` : same[0].id,
    kw: same.reduce((sum, { kw }) => sum + (kw ?? 0), 0),
    customers: same.reduce((sum, { customers }) => sum + (customers ?? 0), 0),
  }));
  return rows.sort((a, b) => b.customers - a.customers || b.kw - a.kw);
}

/** Its row leads to the breaker where it is approved, and begins with the moves. @param {GridMap} map @param {Note} note @returns {Note} */
function atBreaker({ network }, note) {
  const at = network.breakers().find((at) => note.detail.includes(`Approve at ${network.switches[at].id},`));
  if (at === undefined) return note;
  const detail = note.detail.replace(/The feeder of .* turn automation on there\. /s, "");
  return { ...note, id: network.switches[at].id, item: { kind: "switch", at }, detail };
}

/** @param {GridMap} map */
export function showDispatch(map) {
  const notes = map.network.notes();
  /** @param {string} kind */
  const all = (kind) =>
    notes
      .filter((note) => note.kind === kind)
      .sort((a, b) => (b.customers ?? 0) - (a.customers ?? 0) || (b.kw ?? 0) - (a.kw ?? 0) || a.item.at - b.item.at);
  const alarms = notes.filter(({ alarm }) => alarm).sort((a, b) => b.t - a.t);
  const ofLine = OUTAGES.flatMap(all)
    .filter(({ item }) => item.kind !== "switch")
    .map((note) => withTags(map.network, note));
  const outages = [...Map.groupBy(ofLine, ({ item }) => item.at).values()].map(([first]) => first);
  const isPlain = (/** @type {Note} */ { kind }) => kind === "dark" || kind === "unknown";
  const [unready, feeders] = [all("not_ready"), map.network.breakers().length];
  fill(
    byId("tiles"),
    tile(count(alarms.length), noun(alarms.length, "alarm"), alarms.length ? "alarm" : "plain"),
    ...tiles(map.network),
    tile(`${count(feeders - unready.length)} / ${count(feeders)}`, "ready to heal", unready.length ? "warn" : "plain"),
  );
  showNotes(map, "alarms", alarms, "No alarm stands.");
  showNotes(
    map,
    "advice",
    pooled(all("advice")).map((note) => atBreaker(map, note)),
    "Nothing waits for approval.",
  );
  showNotes(
    map,
    "outages",
    [...outages.filter((note) => !isPlain(note)), ...pooled(outages.filter(isPlain))],
    "Every section is live.",
  );
  showNotes(map, "unready", unready, "Every feeder is ready.");
  showOffNormal(byId("off-normal"), map);
  showBackups(byId("backups"), map);
}
