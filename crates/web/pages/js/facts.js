// What is true of the selected item.

import { wayBack, withTags } from "larkspur/advice.js";
import { told } from "larkspur/dispatch.js";
import { button, el, fill, load, percent, power, someOf } from "larkspur/dom.js";
import { NONE } from "larkspur/network.js";
import { conditions, pendingChip, row, tagChip } from "larkspur/panels.js";

/** @typedef {import("larkspur/network.js").Network} Network */
/** A name, and its value if it has one. @typedef {[string, string | false]} Fact */

/** The switch on a section's way to its source that is only taken to be closed. @param {Network} network @param {number} node */
function guess(network, node) {
  for (let at = network.supply.via[node]; at !== NONE; at = network.supply.via[node]) {
    if (network.is("unsure", at)) return `, if ${network.switches[at].id} is closed`;
    node = network.across(at, node);
  }
  return "";
}

/** @param {Network} network @param {number} breaker */
function automation(network, breaker) {
  const all = network.switchesOf(breaker);
  const silent = all.filter((at) => network.isField && !network.isUp(at)).map((at) => network.switches[at].id);
  if (silent.length === all.length) return "unknown";
  return network.automation(breaker) + (silent.length ? `; unknown at ${someOf(silent)}` : "");
}

/** @param {Network} network @param {number} source */
function carrying(network, source) {
  const isInParallel = network.boundary[source].some((breaker) => network.inParallelWith(breaker).length > 1);
  return isInParallel ? "live, and in parallel" : `live, carrying ${power(network.supply.belowKw[source])}`;
}

/** @param {Network} network @param {number} at @returns {Fact[]} */
function nodeFacts(network, at) {
  const { source, customers } = network.nodes[at];
  if (network.is("unknown", at))
    return [
      ["Load", !source && load(network.kw(at), customers ?? 0)],
      ["Supply", "unknown"],
    ];
  if (source) return [["Supply", network.isDark(at) ? "lost" : carrying(network, at)]];
  const { breaker } = network.supply;
  const feeds = network
    .feedsOf(at)
    .map((it) => `${network.switches[it].id} from ${network.nodes[network.sourceOf(it)].id}`);
  const backup = network.isBackfed(at) ? "backup feeder" : "feeder";
  const feed = () => (feeds.length > 1 ? `feeders ${someOf(feeds, Infinity)}, in parallel` : `${backup} ${feeds[0]}`);
  return [
    ["Load", load(network.kw(at), customers ?? 0)],
    ["Fed by", network.isDark(at) ? "nothing" : breaker[at] === NONE ? "unknown" : feed() + guess(network, at)],
    ["Way back", wayBack(network, at)],
    ["Tagged at", someOf(network.tagHolders(at), Infinity)],
  ];
}

/** @param {Network} network @param {number} at @returns {Fact[]} */
function switchFacts(network, at) {
  const { ends, kind, ratingKw } = network.switches[at];
  const rating = ratingKw ? ` of ${power(ratingKw)}, ${percent(network.loading(at))}` : "";
  return [
    ["Joins", ends.map((end) => network.nodes[end].id).join(" and ")],
    [
      network.isField ? "Planned load" : "Carries",
      network.is("unsure", at) || network.isInRing(at) ? "unknown" : power(network.flowKw(at)) + rating,
    ],
    ["Automation", kind === "breaker" && automation(network, at)],
  ];
}

/** @param {Network} network @param {Item} item */
function chips(network, { kind, at }) {
  if (kind === "switch") return conditions(network, at);
  const voltage = network.isDark(at) ? el("span.chip", "dark") : el("span.chip.good", "live");
  return [
    network.is("unknown", at) ? el("span.chip.dead", "unknown: treat as live") : voltage,
    network.is("faulted", at) && el("span.chip.bad", "▲ fault"),
    network.is("located", at) && el("span.chip.bad", "located"),
    pendingChip(network, at),
    network.is("tagged", at) && tagChip(network, at),
  ];
}

/** @param {HTMLElement} parent @param {import("larkspur/map.js").GridMap} map */
export function showFacts(parent, map) {
  const { network, selection: item } = map;
  if (!item) return fill(parent, el("p.note", "Click a section, a switch or a source."));
  const { kind, at } = item;
  const what = kind === "switch" ? network.switches[at].kind : network.nodes[at].source ? "source" : "section";
  const facts = kind === "node" ? nodeFacts(network, at) : switchFacts(network, at);
  const feeder = network.feederOf(item);
  const deselect = button("button.close", () => map.select(null), "×");
  fill(
    parent,
    el("h2", what, Object.assign(deselect, { ariaLabel: "Deselect" })),
    el("h3", network.idOf(item)),
    el("p.chips", ...chips(network, item)),
    el("dl", ...facts.flatMap(([name, value]) => (value ? [el("dt", name), el("dd", value)] : []))),
    ...told(network.notesOf(item).map((note) => withTags(network, note))),
    feeder !== NONE && row(map, item, el("span.link", `One-line diagram of feeder ${network.switches[feeder].id}`)),
  );
}
