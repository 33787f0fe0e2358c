// What can be done to each kind of item: orders to its controllers, and events in the lab.

import { call, sleep } from "larkspur/api.js";
import { someOf, withLocalTimes } from "larkspur/dom.js";
import * as effects from "larkspur/effects.js";
import { workFor } from "larkspur/work.js";

/** @typedef {import("larkspur/network.js").Network} Network */

const SPELL = { for_ms: 10_000 };
const EVENT_PATIENCE_MS = 6000;
const ORDER_PATIENCE_MS = 45_000;

/** @type {Offer} */
export const STOP = {
  label: "Automation off",
  effect: () =>
    "No feeder will restore load by itself. Faults are still isolated, protection still recloses, and a feeder that only advises stays so.",
  operate: (press) =>
    call("orders", { body: { do: "automation_off_everywhere" }, press, patienceMs: ORDER_PATIENCE_MS }),
};

/** @param {Network} network @returns {Offer} */
export const startAgain = (network) => ({
  label: "Automation on",
  effect() {
    const dark = network.darkSections().map((node) => network.nodes[node].id);
    const risk = dark.length ? ` That may energize ${someOf(dark, 40)}. Every crew must be clear.` : "";
    return `Each feeder that was stopped with all the others will restore load by itself again. One that was turned off by itself, or only advises, stays so.${risk}`;
  },
  ends: protections(network, "switch", network.breakers()),
  operate: (press) =>
    call("orders", { body: { do: "automation_on_everywhere" }, press, patienceMs: ORDER_PATIENCE_MS }),
});

/**
 * Sends nothing unless all the controllers that it needs are up.
 * @param {Network} network @param {Press} press @param {OrderRequest} request @param {number[]} needed
 * @returns {Promise<Ending>}
 */
async function order(network, press, request, needed) {
  const down = needed.find((at) => !network.isUp(at));
  if (down === undefined) return call("orders", { body: request, press, patienceMs: ORDER_PATIENCE_MS });
  const state = network.isField ? "silent" : network.is("dead", down) ? "dead" : "frozen";
  return { outcome: "unsent", detail: `The controller of ${network.switches[down].id} is ${state}.` };
}

/** @param {Network} network @param {Item["kind"]} kind @param {number[]} places */
const protections = (network, kind, places) => () =>
  JSON.stringify(places.map((at) => network.protectedAt({ kind, at })));

/**
 * A lab event has no answer, so it is done when the picture shows it.
 * @param {Press} press @param {object} event @param {() => boolean} shows @param {string} ifNot @returns {Promise<Ending>}
 */
async function happen(press, event, shows, ifNot = "The map does not show it yet.") {
  await call("events", { body: event, press });
  for (const until = performance.now() + EVENT_PATIENCE_MS; !shows(); await sleep(50)) {
    if (performance.now() > until) return { outcome: "unknown", detail: ifNot };
  }
  return { outcome: "done" };
}

/** @param {Network} network @param {number} at @returns {Offer} */
function liftTags(network, at) {
  const [boundary, shown] = [network.boundary[at], network.tagHolders(at)];
  const holders = boundary.filter((member) => shown.includes(network.switches[member].id));
  return {
    label: "Lift the tag",
    effect: () => effects.untag(network, at),
    ends: protections(network, "node", [at]),
    card: ["holder", "unknown_holders"],
    async operate(press, card) {
      // The picture shows where tags hang, so a silent controller that has none need not be heard.
      const only = boundary.every((member) => network.isUp(member)) ? [] : shown;
      const ending = await order(
        network,
        press,
        { do: "untag", section: network.nodes[at].id, at: only, ...card },
        holders,
      );
      ending.detail &&= withLocalTimes(ending.detail, network.tags(at));
      if (ending.outcome !== "done") return ending;
      if (ending.detail && !only.length) return ending;
      return { ...ending, detail: `Lifted at ${someOf(shown, Infinity)}. ${ending.detail}`.trimEnd() };
    },
    aftermath(_lines, outcome) {
      const left = network.tagHolders(at);
      const gone = shown.filter((holder) => !left.includes(holder));
      const lifted = gone.length ? `Lifted at ${someOf(gone, Infinity)}.` : "";
      if (left.length === 0) return lifted;
      if (outcome === "refused")
        return `${lifted || "Nothing was lifted."} It is still tagged at ${someOf(left, Infinity)}.`;
      // What the picture has there may be another holder's tag, or a last word, and the order may yet act.
      return `${lifted} It is not known whether the tag still hangs at ${someOf(left, Infinity)}, so don't rely on it.`.trim();
    },
  };
}

/** The moves among these lines on a switch's feeders. @param {Network} network @param {number} at @param {Line[]} lines */
function moves(network, at, lines) {
  const near = network.switches[at].ends.flatMap((end) => network.switchesOf(network.normal.breaker[end]));
  const moved = lines.filter(
    ({ event, item }) => ["opened", "closed"].includes(event) && item && near.includes(item.at),
  );
  return moved.length ? `Meanwhile: ${moved.map(({ text }) => text).join("; ")}.` : "";
}

/** @param {Network} network @param {number} at @returns {Offer[]} */
function forSource(network, at) {
  /** @param {Press} press */
  const operate = (press) =>
    happen(press, { do: "source_off", source: network.nodes[at].id, ...SPELL }, () => network.isDark(at));
  return [{ label: "Lose supply for 10 s", effect: () => effects.sourceOff(network, at), operate, lab: true }];
}

/** @param {Network} network @param {number} at @returns {(Offer | false)[]} */
function forSection(network, at) {
  const section = network.nodes[at].id;
  const isFaulted = () => network.is("faulted", at) || network.is("located", at);
  // A lab's trace has no conditions. It has each suspect as `unsafe`, and a needless report does no harm there.
  const notes = network.notesOf({ kind: "node", at });
  const awaitsReport = notes.length
    ? notes.some(({ kind }) => kind === "suspect")
    : network.isDark(at) && network.reason(at) === "unsafe";
  const boundary = network.boundary[at];
  const asked = boundary.find((member) => network.isUp(member)) ?? boundary[0];
  return [
    network.is("tagged", at) && liftTags(network, at),
    {
      label: "Hang a hot-line tag",
      effect: () => effects.tag(network, at),
      card: ["holder", "reference"],
      operate: (press, card) => order(network, press, { do: "tag", section, ...card }, [asked]),
    },
    (isFaulted() || awaitsReport) && {
      label: "Report the repair",
      effect: () => effects.repair(network, at),
      ends: protections(network, "node", [at]),
      operate(press) {
        if (network.isField) return order(network, press, { do: "repaired", section }, [asked]);
        const before = network.reportedAt(at);
        const isOver = () => network.reportedAt(at) !== before || !network.isDark(at);
        return happen(
          press,
          { do: "repair", section },
          () => isOver() && !isFaulted() && !network.is("reported", at),
          "No controller has confirmed the report. The crew keeps calling, so the line may go live at any time.",
        );
      },
    },
    !network.is("faulted", at) && {
      label: "Strike a fault",
      effect: () => effects.fault(network, at),
      operate: (press) => happen(press, { do: "fault", section }, () => network.is("faulted", at)),
      lab: true,
    },
  ];
}

/** @param {Network} network @param {number} at @returns {(Offer | false)[]} */
function forSwitch(network, at) {
  const { id, kind } = network.switches[at];
  /**
   * @param {string} label @param {OrderRequest["do"]} deed @param {(network: Network, at: number) => string} effect
   * @param {number[]} lifted the switches whose holds or modes it may end @returns {Offer}
   */
  const offer = (label, deed, effect, lifted = []) => ({
    label,
    effect: () => effect(network, at),
    ends: protections(network, "switch", lifted),
    operate: (press, card) => order(network, press, { do: deed, switch: id, ...card }, [at]),
    aftermath: (lines) => moves(network, at, lines),
  });
  const [held, handle] = [network.is("held", at), network.is("handle", at)];
  const feeder = kind === "breaker" ? network.switchesOf(at) : [];
  const [manual, advising] = /** @type {const} */ (["manual", "advising"]).map(
    (state) => network.inMode(at, state).length,
  );
  return [
    !held && {
      ...offer("Open and hold", "open", effects.open),
      instead: network.is("open", at) ? undefined : { do: "unload", names: [id], drop: true },
    },
    network.is("open", at) && !handle && offer("Close", "close", effects.close, [at]),
    held && !handle && offer("Release", "release", effects.release, [at]),
    handle &&
      !network.isField && {
        label: "Raise the handle and release",
        effect: () => `This reports that the crew is clear. ${effects.release(network, at)}`,
        ends: protections(network, "switch", [at]),
        operate: (press) =>
          happen(press, { do: "release", switch: id }, () => !network.is("held", at), "It is still held."),
        aftermath: () => (network.is("handle", at) ? "The handle is still down." : "The handle was raised."),
      },
    feeder.length > 0 && offer("Return to normal", "normalize", effects.normalize, feeder),
    manual + advising > 0 && {
      ...offer("Automation on", "automation_on", effects.automationOn, feeder),
      card: ["holder", "unknown_holders"],
    },
    // A feeder that is off already takes another holder's stop.
    feeder.length > 0 && {
      ...offer("Automation off", "automation_off", effects.automationOff),
      card: ["holder", "reference", "no_reclose"],
    },
    !network.isWholly(at, "advising") &&
      offer("Advise only", "advise_only", () => "Its feeder will make no move until you approve it."),
    advising > 0 && offer("Approve", "approve", effects.approve, feeder),
    !network.is("dead", at) && {
      label: "Kill the controller for 10 s",
      effect: () => "The switch stays as it is, and its protection goes on.",
      operate: (press) => happen(press, { do: "kill", switch: id, ...SPELL }, () => network.is("dead", at)),
      lab: true,
    },
  ];
}

/** @param {Network} network @param {Item} item @returns {Offer[]} */
export function offersFor(network, { kind, at }) {
  const offers = kind === "switch" ? forSwitch : network.nodes[at].source ? forSource : forSection;
  const all = [...offers(network, at), ...workFor(network, { kind, at })].filter((offer) => offer !== false);
  if (!network.isField) return all;
  /** @type {(offer: Offer) => Offer} */
  const hedged = (offer) => ({ ...offer, effect: () => offer.effect() + effects.doubts(network, { kind, at }) });
  return all.filter(({ lab }) => !lab).map(hedged);
}
