// What an order would do to the grid as it stands, said before it is given.

import { advisedOrder } from "larkspur/advice.js";
import { load, someOf } from "larkspur/dom.js";
import { NONE } from "larkspur/network.js";
import { afterLifting, afterShedding, barsHome, inTheWayHome } from "larkspur/reach.js";

/** @typedef {import("larkspur/network.js").Network} Network */

/** It names them all, however many. @param {Network} network @param {number[]} sections */
function who(network, sections) {
  const ids = sections.toSorted((a, b) => a - b).map((at) => network.nodes[at].id);
  return `${someOf(ids, Infinity)} (${load(network.total(sections, "kw"), network.total(sections, "customers"))})`;
}

/** @param {Network} network @param {number[]} sections */
const cutsOff = (network, sections) =>
  sections.length ? `It cuts off ${who(network, sections)}.` : "It cuts off nothing.";

/** @param {(string | false)[]} sentences */
const say = (...sentences) => sentences.filter(Boolean).join(" ");

/** @param {Network} network @param {number[]} sections */
const mayGetRoom = (network, sections) =>
  sections.length > 0 && `If that frees room, the controllers may also energize ${who(network, sections)}.`;

/** Where an order or a report that bears on these sections is still under way. @param {Network} network @param {number[]} sections */
function counted(network, sections) {
  const switches = network
    .all("releasing")
    .filter((at) => network.switches[at].ends.some((end) => sections.includes(end)));
  const nodes = sections.filter((node) => network.is("untagging", node) || network.is("reported", node));
  const ids = [...switches.map((at) => network.switches[at].id), ...nodes.map((node) => network.nodes[node].id)];
  return ids.length > 0 && `That counts what is still pending at ${someOf(ids, Infinity)}.`;
}

/** The map shows the plant, which may have a fault that has drawn no current. @param {Network} network @param {number[]} sections */
function unseenFaults(network, sections) {
  const ids = sections
    .filter((node) => network.is("faulted", node) && !network.is("located", node))
    .map((node) => network.nodes[node].id);
  return (
    ids.length > 0 && `The map shows a fault on ${someOf(ids, Infinity)}, which the controllers have not confirmed.`
  );
}

/**
 * @param {Network} network @param {number[]} starts @param {import("larkspur/reach.js").Lifted} lifted
 * @param {number[]} named those that the order energizes by itself
 */
function mayEnergize(network, starts, lifted = {}, named = [], may = "The controllers may then") {
  const { near, waiting } = afterLifting(network, starts, lifted);
  const more = near.filter((node) => !named.includes(node));
  const all = [...named, ...more, ...waiting];
  return say(
    all.length === 0 && "It energizes nothing now.",
    more.length > 0 && `${may} energize ${who(network, more)}, within a second.`,
    mayGetRoom(network, waiting),
    counted(network, all),
    unseenFaults(
      network,
      all.filter((node) => node !== lifted.repaired),
    ),
  );
}

/** Cutting off these sections may free room for others. @param {Network} network @param {number[]} sections */
const sheds = (network, sections) =>
  say(cutsOff(network, sections), mayGetRoom(network, afterShedding(network, sections)));

/** @param {Network} network @param {number} at */
export const open = (network, at) =>
  `${sheds(network, network.fedThrough(at))} It stays open until it is closed or released.`;

/** @param {Network} network @param {number[]} sections those that a close would energize @param {string} what */
function barred(network, sections, what) {
  const blocked = sections.filter((node) => network.is("located", node) || network.is("tagged", node));
  const ids = blocked.map((node) => network.nodes[node].id);
  return ids.length > 0 && `The controllers will refuse ${what}, for the fault or tag on ${someOf(ids)}.`;
}

/** @param {Network} network @param {number} at */
export function close(network, at) {
  const { ends } = network.switches[at];
  const [a, b] = ends.map((end) => network.isDark(end));
  if (!a && !b) return "Both sides are live, so the controllers will refuse it.";
  if (ends.some((end) => network.is("unknown", end)))
    return `It is not known which side is live. ${afterHold(network, at)}`;
  if (a && b) return `Both sides are dark. ${afterHold(network, at)}`;
  const sections = network.energizedBy(at);
  return say(
    `It energizes ${who(network, sections)}.`,
    barred(network, sections, "it"),
    mayEnergize(network, ends, { hold: at }, sections),
  );
}

/** @param {Network} network @param {number} at */
const afterHold = (network, at) => mayEnergize(network, network.switches[at].ends, { hold: at });

/** The console doesn't know whether the hold darkened the line. @param {Network} network @param {number} at */
export function release(network, at) {
  const { ends } = network.switches[at];
  const dark = ends.filter((end) => network.isDark(end));
  if (dark.length === 0) return afterHold(network, at);
  const closes = "If its hold darkened the line, it closes the switch";
  if (dark.length === 2 || ends.some((end) => network.is("unknown", end)))
    return `${closes}. ${afterHold(network, at)}`;
  const sections = network.energizedBy(at);
  return say(
    `${closes}, which may then energize ${who(network, sections)}.`,
    barred(network, sections, "that close, and keep the hold"),
    mayEnergize(network, ends, { hold: at }, sections),
  );
}

/**
 * A feeder that only advised has yet to relieve any overload, by giving up load that it or its neighbour picked up.
 * @param {Network} network @param {number} breaker
 */
function mayGiveUp(network, breaker) {
  if (network.inMode(breaker, "advising").length === 0) return false;
  const beyond = network.switchesOf(breaker).flatMap((at) => network.fedThrough(at));
  const pickedUp = [...network.fedByTies()].filter((node) => beyond.includes(node));
  return pickedUp.length > 0 && `To relieve an overload, the controllers may cut off ${who(network, pickedUp)}.`;
}

/** @param {Network} network @param {number} breaker */
export const resume = (network, breaker) =>
  say(mayEnergize(network, network.endsOf(breaker)), mayGiveUp(network, breaker));

/** @param {Network} network @param {number} breaker */
export function approve(network, breaker) {
  const advised = advisedOrder(network, breaker);
  if (!advised) return `The controllers have advised no switching order. ${resume(network, breaker)}`;
  const { order, fed } = advised;
  return say(
    `The controllers last advised: ${order}.`,
    fed !== null && fed.length > 0 && `That energizes ${who(network, fed)}.`,
    "They plan afresh once it is approved.",
    mayEnergize(network, network.endsOf(breaker), {}, fed ?? []),
    mayGiveUp(network, breaker),
  );
}

/** @param {Network} network @param {number} breaker */
export const automationOn = (network, breaker) =>
  say(
    network.notesOf({ kind: "switch", at: breaker }).some(({ kind }) => kind === "stopped") &&
      "It lifts the stop of the holder that you name and no other. The feeder stays off until the last is lifted.",
    resume(network, breaker),
  );

/** A feeder that only advised has yet to isolate its faults, and others may then close. @param {Network} network @param {number} breaker */
export const automationOff = (network, breaker) =>
  say(
    "Its feeder will isolate faults, and restore nothing.",
    network.inMode(breaker, "advising").length > 0 && resume(network, breaker),
  );

/** A tie keeps load that has nowhere else to go. @param {Network} network @param {number} breaker @param {number[]} island */
function mustStay(network, breaker, island) {
  /** @param {number} node */
  const hasOtherBackup = (node) =>
    network.boundary[node].some((at) => network.is("open", at) && !network.isDark(network.across(at, node)));
  const isOwn = network.normal.breaker[island[0]] === breaker;
  return barsHome(network, island).length > 0 && (isOwn || !island.some(hasOtherBackup));
}

/** @param {Network} network @param {number} breaker */
export function normalize(network, breaker) {
  if (network.isWholly(breaker, "manual") || network.isWholly(breaker, "advising"))
    return "The controllers will refuse it until automation is on.";
  const { normal, supply } = network;
  const isNear = (/** @type {number} */ node) => [normal, supply].some((it) => it.breaker[node] === breaker);
  const islands = network.switches
    .map(({ tie }, at) => (tie ? network.fedThrough(at) : []))
    .filter((it) => it.some(isNear));
  const [staying, going] = [true, false].map((stays) =>
    islands.filter((it) => mustStay(network, breaker, it) === stays).flat(),
  );
  const moved = [...new Set(going.filter(isNear).flatMap((node) => network.fedThrough(supply.via[node])))];
  const recalled = inTheWayHome(network, [...moved, ...staying]).filter(
    (node) => barsHome(network, [node]).length === 0,
  );
  const own = [...network.nodes.keys()].filter((node) => normal.breaker[node] === breaker);
  const bars = barsHome(network, [...own, ...staying]);
  return say(
    bars.length > 0 && `The controllers can't finish it, for ${someOf(bars)}.`,
    mayEnergize(network, network.endsOf(breaker)),
    moved.length > 0 && `It opens before it closes, so supply blinks on ${who(network, moved)}.`,
    recalled.length > 0 && `Other feeders' load in the way may go back too, and blink: ${who(network, recalled)}.`,
  );
}

/** @param {Network} network @param {number} at */
export const repair = (network, at) =>
  say(
    `This reports that every crew is clear of ${network.nodes[at].id}.`,
    mayEnergize(network, [at], {
      repaired: at,
      section: network.is("tagged", at) && !network.is("untagging", at) ? undefined : at,
    }),
  );

/** A sheet names what its own steps feed, and automation may feed more from there. @param {Network} network @param {number} at */
export const putBack = (network, at) =>
  say(
    "Every crew must be clear, with grounds off.",
    mayEnergize(
      network,
      [at],
      { section: at, repaired: at, holds: network.boundary[at] },
      [],
      "Once its last tag is lifted, this and the controllers may",
    ),
  );

/** @param {Network} network @param {number} at */
export function untag(network, at) {
  const holders = new Set(network.tags(at).map(({ whose, holder }) => `${whose} ${holder}`));
  const lifted = network.is("located", at) && !network.is("reported", at) ? {} : { section: at };
  // The others may lift theirs at the same moment, so it still names what the last lift may energize.
  const may = holders.size > 1 ? "After that lift, the controllers may" : undefined;
  return say(
    `It lifts the tag at ${someOf(network.tagHolders(at), Infinity)}, of the holder that you name and no other.`,
    holders.size > 1 && `It has tags of ${holders.size} holders, and stays blocked until the last is lifted.`,
    mayEnergize(network, [at], lifted, [], may),
  );
}

/** @param {Network} network @param {number} at */
export const tag = (network, at) =>
  `No switch will close into it. A tag opens nothing, and this section ${voltage(network, at)}.`;

/** @param {Network} network @param {number} at */
function voltage(network, at) {
  if (network.is("unknown", at)) return "MAY BE LIVE";
  return network.isDark(at) ? "is dark" : "is LIVE";
}

/** What the console doesn't know of the item's feeders, which any preview there rests on. @param {Network} network @param {Item} item */
export function doubts(network, { kind, at }) {
  const nodes = kind === "node" ? [at] : network.switches[at].ends;
  const near = new Set(nodes.flatMap((node) => network.switchesOf(network.normal.breaker[node])));
  const ids = [...near].filter((other) => network.is("unsure", other)).map((other) => network.switches[other].id);
  return ids.length ? ` The position of ${someOf(ids, Infinity)} is unknown, so the effect may differ.` : "";
}

/** @param {Network} network @param {number} at */
export function fault(network, at) {
  let guard = network.supply.via[at];
  for (let node = at; guard !== NONE && network.switches[guard].kind === "switch"; guard = network.supply.via[node]) {
    node = network.across(guard, node);
  }
  if (guard === NONE) return "It is dark, so the fault stays hidden until something energizes it.";
  return `${network.switches[guard].id} will trip. ${sheds(network, network.fedThrough(guard))}`;
}

/** @param {Network} network @param {number} at */
export const sourceOff = (network, at) =>
  sheds(
    network,
    network.boundary[at].flatMap((breaker) => network.fedThrough(breaker)),
  );
