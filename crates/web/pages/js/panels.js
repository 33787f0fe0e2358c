// The lists beside the map, which both pages share.

import { button, byId, count, el, fill, noun, percent, power, someOf } from "larkspur/dom.js";
import { BADGES, worded } from "larkspur/symbols.js";

/** @typedef {import("larkspur/map.js").GridMap} GridMap */
/** @typedef {import("larkspur/network.js").Network} Network */

/** A storm refreshes the lists ten times a second, so the rest of a long one waits to be asked for. */
const FIRST_ROWS = 60;
/** @type {Set<HTMLElement>} */
const inFull = new Set();
/** An unchanged button is kept through a refresh, so it looks up the newest list. @type {Map<HTMLElement, () => void>} */
const redraws = new Map();

/** @param {string} value @param {string} name @param {string} tone */
export function tile(value, name, tone = "plain") {
  return el(`div.tile.${tone}`, el("strong", value), el("span", name));
}

/** The state of the whole grid in a few numbers. @param {Network} network */
export function tiles(network) {
  const dark = network.darkSections().filter((node) => !network.is("unknown", node));
  const unknown = network.all("unknown").filter((node) => !network.nodes[node].source);
  const backfed = [...network.nodes.keys()].filter((node) => network.isBackfed(node));
  const [out, thing] = network.nodes.some((node) => node.customers)
    ? [network.total(dark, "customers"), "customer"]
    : [dark.length, "section"];
  const faults = network.all("faulted").length;
  const down = new Set([...network.all("dead"), ...network.all("frozen")]).size;
  const doubts = ["suspect", "possible_fault"].flatMap((kind) => network.notesOfKind(kind)).length;
  return [
    ...(faults || !doubts ? [tile(count(faults), noun(faults, "fault"), faults ? "bad" : "plain")] : []),
    ...(doubts ? [tile(count(doubts), "may be faulted", "bad")] : []),
    tile(power(network.total(dark, "kw")), "dark", dark.length ? "warn" : "plain"),
    tile(count(out), `${noun(out, thing)} out`, dark.length ? "warn" : "plain"),
    ...(unknown.length ? [tile(power(network.total(unknown, "kw")), "unknown", "dead")] : []),
    tile(power(network.total(backfed, "kw")), "on backups", backfed.length ? "good" : "plain"),
    tile(
      `${count(network.switches.length - down)} / ${count(network.switches.length)}`,
      "controllers up",
      down ? "dead" : "plain",
    ),
  ];
}

/** @param {GridMap} map @param {Item} item @param {import("larkspur/dom.js").Child[]} children */
export function row(map, item, ...children) {
  const element = button("button.row", () => map.reveal(item), ...children);
  element.dataset.item = `${item.kind} ${item.at}`;
  return element;
}

/**
 * @template T
 * @param {HTMLElement} parent @param {T[]} things @param {(thing: T) => HTMLElement} toRow @param {string} ifNone
 */
export function list(parent, things, toRow, ifNone) {
  parent.previousElementSibling?.setAttribute("data-count", things.length ? count(things.length) : "");
  if (things.length <= FIRST_ROWS) inFull.delete(parent);
  const shown = inFull.has(parent) ? things : things.slice(0, FIRST_ROWS);
  redraws.set(parent, () => list(parent, things, toRow, ifNone));
  const showAll = () => inFull.add(parent) && redraws.get(parent)?.();
  const more = shown.length < things.length && button("button", showAll, `Show all ${count(things.length)}`);
  fill(parent, ...shown.map(toRow), things.length === 0 && el("p.note", ifNone), more);
}

/** @param {Network} network @param {number} at */
export const pendingChip = (network, at) => network.is("reported", at) && el("span.chip.warn", "repair pending");

/** Faulted sections, then the healthy ones that are dark, the largest first. @param {HTMLElement} parent @param {GridMap} map */
function showOutages(parent, map) {
  const { network } = map;
  const faults = new Set([...network.all("faulted"), ...network.all("located")]);
  const healthy = network.darkSections().filter((node) => !faults.has(node));
  healthy.sort((a, b) => network.kw(b) - network.kw(a));
  /** @param {number} at */
  const toRow = (at) => {
    const fault = network.is("faulted", at) ? "▲ fault" : "marked faulted";
    const chip = pendingChip(network, at) || (faults.has(at) ? el("span.chip.bad", fault) : el("span.chip", "dark"));
    const { id } = network.nodes[at];
    return row(map, { kind: "node", at }, chip, el("span.grow", id), el("span.number", power(network.kw(at))));
  };
  list(parent, [...faults, ...healthy], toRow, "Every section is live.");
}

/** A bar of a breaker's rating: its own load, then what it has picked up, hatched. @param {Network} network @param {number} at */
function gauge(network, at) {
  const loading = Math.min(network.loading(at), 1);
  const own = Math.min(network.loading(at, network.normal), loading);
  const parts = [el("i"), el("i.added")];
  parts[0].style.width = percent(own);
  parts[1].style.width = percent(loading - own);
  return el("span.gauge", ...parts);
}

/** @param {HTMLElement} parent @param {GridMap} map */
export function showBackups(parent, map) {
  const { network } = map;
  /** @param {number} at */
  const toRow = (at) => {
    if (network.inParallelWith(at).length > 1)
      return row(map, { kind: "switch", at }, el("span.grow", network.switches[at].id), "in parallel");
    const loading = el(network.loading(at) > 1 ? "span.number.bad" : "span.number", percent(network.loading(at)));
    return row(map, { kind: "switch", at }, el("span.grow", network.switches[at].id), gauge(network, at), loading);
  };
  list(parent, network.backups(), toRow, "No feeder is carrying another's load.");
}

/** A switch's position and all that is unusual about it. @param {Network} network @param {number} at */
export function conditions(network, at, badges = BADGES) {
  const position = network.is("open", at) ? "open" : "closed";
  const contacts = network.isOffNormal(at)
    ? el("span.chip.warn", `${position}, off normal`)
    : el("span.chip", position);
  const isSilent = network.isField && network.is("dead", at);
  return [
    network.is("unsure", at) ? el("span.chip.dead", "position unknown") : contacts,
    ...badges
      .filter(({ state }) => network.is(state, at))
      .map(({ state, name, tone }) =>
        el(`span.chip.${tone}`, isSilent && state !== "dead" && "was: ", worded(name, network.isField).toLowerCase()),
      ),
    ...(network.is("releasing", at) ? [el("span.chip.warn", "order pending")] : []),
  ];
}

/** @param {Network} network @param {number} at */
export const tagChip = (network, at) =>
  network.is("unconfirmed", at) ? el("span.chip.bad", "tag not confirmed") : el("span.chip.warn", "hot-line tag");

/** All that someone has to put back: tags, automation, then switches. @param {HTMLElement} parent @param {GridMap} map */
export function showOffNormal(parent, map) {
  const { network } = map;
  /** @type {(kind: Item["kind"], at: number, ...marks: HTMLElement[]) => HTMLElement} */
  const entry = (kind, at, ...marks) =>
    row(map, { kind, at }, el("span.name", network.idOf({ kind, at })), el("span.marks", ...marks));
  const badges = BADGES.filter(({ state }) => state !== "manual" && state !== "advising");
  const flagged = badges.flatMap(({ state }) => network.all(state));
  const moved = [...network.switches.keys()].filter((at) => network.isOffNormal(at));
  const inDoubt = network.notes().filter(({ kind, item }) => kind === "unknown" && item.kind === "switch");
  const switches = new Set([...flagged, ...inDoubt.map(({ item }) => item.at), ...moved]);
  const rows = [
    ...network.all("tagged").map((at) => () => entry("node", at, tagChip(network, at))),
    ...network
      .breakers()
      .filter((at) => network.automation(at) !== "on")
      .map((at) => () => entry("switch", at, el("span.warn", `automation ${network.automation(at)}`))),
    ...network.notesOfKind("bypassed").map(
      ({ item, switches = [] }) =>
        () =>
          entry("node", item.at, el("span.chip.warn", `${someOf(switches)} bypassed`)),
    ),
    ...[...switches].map((at) => () => entry("switch", at, ...conditions(network, at, badges))),
  ];
  list(parent, rows, (make) => make(), "Everything is normal.");
}

/** @param {GridMap} map */
export function showLists(map) {
  fill(byId("tiles"), ...tiles(map.network));
  showOutages(byId("outages"), map);
  showOffNormal(byId("off-normal"), map);
  showBackups(byId("backups"), map);
}
