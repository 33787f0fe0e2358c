// Which dark sections may go live after an order. The controllers choose their own way, so these are upper bounds.

import { NONE } from "larkspur/network.js";

/** @typedef {import("larkspur/network.js").Network} Network */
/** The switch or switches whose holds an order ends, or the section whose last fault or tag it ends, and the one that it reports repaired. @typedef {{hold?: number, holds?: number[], section?: number, repaired?: number}} Lifted */

/** Room that is freed on one feeder can go to its neighbour, and by a transfer to that one's neighbour. */
const TIES_AWAY = 2;

/**
 * The dark sections that have a way from a source, past no hold, tag or located fault. One whose end is pending is no bar.
 * @param {Network} network @param {Lifted} lifted
 */
function feedable(network, { hold, holds = [], section }) {
  /** @param {number} at */
  const mayClose = (at) =>
    at === hold ||
    holds.includes(at) ||
    !network.is("held", at) ||
    !network.is("open", at) ||
    network.is("releasing", at);
  /** @param {number} node */
  const isBarred = (node) =>
    (network.is("located", node) && !network.is("reported", node)) ||
    (network.is("tagged", node) && !network.is("untagging", node));
  /** @param {number} node */
  const mayBeLive = (node) => node === section || !network.isDark(node) || !isBarred(node);
  const reached = new Set(network.sources);
  for (const node of reached) {
    const onward = network.boundary[node].filter(mayClose).map((at) => network.across(at, node));
    for (const next of onward.filter(mayBeLive)) reached.add(next);
  }
  return network.darkSections().filter((node) => reached.has(node));
}

/**
 * The whole outages that these are part of. They run on past holds, tags and faults, since what lies beyond one may
 * have a tie of its own.
 * @param {Network} network @param {number[]} starts
 */
function outages(network, starts) {
  /** @param {number} node */
  const isOut = (node) => network.isDark(node) && !network.nodes[node].source;
  const reached = new Set(starts.filter(isOut));
  for (const node of reached) {
    for (const next of network.boundary[node].map((at) => network.across(at, node)).filter(isOut)) reached.add(next);
  }
  return reached;
}

/** The feeders that these belong to, or are fed from. @param {Network} network @param {Iterable<number>} nodes */
function feedersOf(network, nodes) {
  const feeders = [...nodes].flatMap((node) => [network.normal.breaker[node], network.supply.breaker[node]]);
  return new Set(feeders.filter((breaker) => breaker !== NONE));
}

/** @param {Network} network @param {Set<number>} feeders */
const outagesOn = (network, feeders) =>
  outages(
    network,
    network.darkSections().filter((node) => feeders.has(network.normal.breaker[node])),
  );

/** The feeders that may gain room when load leaves these. @param {Network} network @param {Set<number>} feeders */
function neighbourhood(network, feeders) {
  const sources = new Set([...feeders].map((breaker) => network.sourceOf(breaker)));
  let near = new Set(network.breakers().filter((breaker) => sources.has(network.sourceOf(breaker))));
  for (let hop = 0; hop < TIES_AWAY; hop++) {
    const ends = [...near].flatMap((breaker) => network.endsOf(breaker));
    near = feedersOf(network, ends);
  }
  return near;
}

/**
 * For an order that lets the controllers close: what it may energize on these nodes' feeders, and in other outages.
 * @param {Network} network @param {number[]} starts @param {Lifted} lifted
 */
export function afterLifting(network, starts, lifted = {}) {
  const own = outagesOn(network, feedersOf(network, starts));
  const others = outagesOn(network, neighbourhood(network, feedersOf(network, [...starts, ...own])));
  const dark = feedable(network, lifted);
  const waiting = dark.filter((node) => others.has(node) && !own.has(node));
  return { near: dark.filter((node) => own.has(node)), waiting };
}

/** For an order that only takes load off these nodes' feeders. @param {Network} network @param {number[]} starts */
export function afterShedding(network, starts) {
  const near = outagesOn(network, neighbourhood(network, feedersOf(network, starts)));
  return feedable(network, {}).filter((node) => near.has(node));
}

/** A section, and those that normally feed it, up to its source. @type {(network: Network, node: number) => number[]} */
function wayHome(network, node) {
  const via = network.normal.via[node];
  return via === NONE ? [node] : [node, ...wayHome(network, network.across(via, node))];
}

/** What keeps the controllers from feeding these sections in the normal way, in words. @param {Network} network @param {number[]} sections */
export function barsHome(network, sections) {
  const way = new Set(sections.flatMap((section) => wayHome(network, section)));
  return [...way].flatMap((node) => {
    const [{ id }, via] = [network.nodes[node], network.normal.via[node]];
    const isSuspect = network.notesOf({ kind: "node", at: node }).some(({ kind }) => kind === "suspect");
    const isHeld = network.is("held", via) && network.is("open", via) && !network.is("releasing", via);
    const bars = [
      (network.is("located", node) || isSuspect) && !network.is("reported", node) && `the fault on ${id}`,
      network.is("tagged", node) && network.isDark(node) && !network.is("untagging", node) && `the tag on ${id}`,
      isHeld && `the hold on ${network.switches[via].id}`,
    ];
    return bars.filter((bar) => bar !== false);
  });
}

/**
 * The other sections on ties that may have to go home before these can: those whose tie feeds a part of their way home, or
 * draws on it. It follows `is_in_the_way` in the controllers' `ties.rs`.
 * @param {Network} network @param {number[]} sections
 */
export function inTheWayHome(network, sections) {
  const { nodes } = network;
  const ties = network.switches.flatMap(({ tie }, at) => {
    const island = tie ? network.fedThrough(at) : [];
    if (island.length === 0) return [];
    const drawnOn = wayHome(network, network.across(at, island[0])).filter(
      (node) => !nodes[node].source || nodes[node].limited,
    );
    return { island, uses: new Set([...island, ...drawnOn]) };
  });
  const going = new Set(sections);
  for (const section of going) {
    const needed = wayHome(network, section);
    const inTheWay = ties.filter(({ uses }) => needed.some((node) => uses.has(node)));
    for (const node of inTheWay.flatMap(({ island }) => island)) going.add(node);
  }
  return [...going].filter((node) => !sections.includes(node));
}
