// What an operator could do for dark load, as far as the picture and the controllers' own words show it.

import { someOf } from "larkspur/dom.js";
import { NONE } from "larkspur/network.js";

/** @typedef {import("larkspur/network.js").Network} Network */

/**
 * The controllers move no settled load back by themselves, so a section can wait for a backup's room beside a sound feeder.
 * @param {Network} network @param {number} section
 */
export function wayBack(network, section) {
  if (!network.isDark(section) || !["no_capacity", "low_voltage"].includes(network.reason(section) ?? "")) return false;
  const { via, breaker, source } = network.normal;
  let isBehindBackfed = false;
  for (let node = section; via[node] !== NONE; node = network.across(via[node], node)) {
    const isBarred = /** @type {const} */ (["faulted", "located", "tagged"]).some((state) => network.is(state, node));
    if (isBarred || network.is("held", via[node])) return false;
    isBehindBackfed ||= network.isBackfed(node);
  }
  if (!isBehindBackfed || network.isDark(source[section])) return false;
  return `Its normal supply is clear. Return to normal at ${network.switches[breaker[section]].id} to feed it from there.`;
}

/** By a condition's kind, or else by the reason why it is dark. @type {Record<string, string>} */
const NEXT_STEPS = {
  faulted: "Have it repaired, and then report the repair.",
  suspect: "Have it patrolled, and then report the repair.",
  possible_fault: "Have it patrolled, and have the silent controller mended.",
  unknown: "Treat it as live, and have its controllers or their links checked.",
  no_path: "Have its normal supply repaired.",
  no_capacity: "Have its normal supply repaired, or take load off a backup feeder.",
  low_voltage: "Have its normal supply repaired, or take load off a backup feeder.",
  unreachable: "Have the controller that can't be reached mended, or bypass it.",
  switch_failed: "Send a crew to the switch that failed.",
  held_open: "Find out whose hold, tag or setting it is, and lift it once every crew is clear.",
  unsafe: "Select it, and settle the doubt that is named before you close onto it.",
  busy: "Wait for the controllers.",
};

/** For a row of the outages. @param {Network} network @param {Note} note */
export function nextStep(network, { kind, reason, item, known }) {
  if (!known) return NEXT_STEPS.unknown;
  if (kind !== "dark") return NEXT_STEPS[kind];
  if (network.notesOf(item).some((note) => note.kind === "advice")) return "Check the advised moves, and approve them.";
  return wayBack(network, item.at) || (NEXT_STEPS[reason ?? ""] ?? "Select it to see what is known.");
}

/**
 * A reason names one obstacle. Where that is a hold, its end would meet any tag on the line behind it.
 * @param {Network} network @param {Note} note @returns {Note}
 */
export function withTags(network, note) {
  if (note.kind !== "dark" || note.reason !== "held_open" || network.is("tagged", note.item.at)) return note;
  const tagged = network.joinedTo(note.item.at).filter((node) => network.is("tagged", node));
  if (tagged.length === 0) return note;
  const ids = someOf(
    tagged.map((node) => network.nodes[node].id),
    Infinity,
  );
  return { ...note, detail: `${note.detail} This line is joined to a hot-line tag on ${ids}, so a crew may be on it.` };
}

/**
 * The switching order that a feeder's controllers last advised, and the dark sections that it would feed. The trace has
 * it only as a sentence, so those are unknown if its ids can't be told apart or are cut short.
 * @param {Network} network @param {number} breaker @returns {{order: string, fed: number[] | null} | null}
 */
export function advisedOrder(network, breaker) {
  // An outage on another feeder may wait for this one's approval, to close the tie between them.
  const asks = [",", " too,"].map((rest) => `Approve at ${network.switches[breaker].id}${rest}`);
  const dark = network
    .darkSections()
    .filter((node) => asks.some((ask) => network.newestRefusal([node])?.includes(ask)));
  const said = network.newestRefusal(dark)?.match(/Its controllers would (.*?)\.(?: Approve at .*)?$/s);
  if (!said) return null;
  const places = new Map(network.switches.map(({ id }, at) => [id, at]));
  /** @type {Map<number, boolean>} */
  const moves = new Map();
  for (const step of said[1].split(", then ")) {
    const [verb, ...words] = step.split(" ");
    for (const id of words.join(" ").split(/, | and /)) moves.set(places.get(id) ?? NONE, verb === "open");
  }
  return { order: said[1], fed: moves.has(NONE) ? null : network.fedAfter(moves) };
}
