// The live page's panel for the selected item: what can be done to it, and what the controllers say about it.

import { call, describe } from "larkspur/api.js";
import { button, byId, count, el, fill, table } from "larkspur/dom.js";
import { showFacts } from "larkspur/panels.js";

/** @typedef {import("larkspur/map.js").GridMap} GridMap */
/** @typedef {import("larkspur/network.js").Network} Network */
/** A button's label, and the scenario event that it sends. @typedef {[string, {do: string} & Record<string, unknown>]} Action */

const SPELL = { for_ms: 10_000 };

/** @param {Network} network @param {number} at @returns {Action[]} */
function nodeActions(network, at) {
  const { id, source } = network.nodes[at];
  if (source) return [["Lose supply for 10 s", { do: "source_off", source: id, ...SPELL }]];
  return [
    network.is("faulted", at)
      ? ["Repair", { do: "repair", section: id }]
      : ["Strike a fault", { do: "fault", section: id }],
    network.is("tagged", at)
      ? ["Lift the tag", { do: "untag", section: id }]
      : ["Hang a hot-line tag", { do: "tag", section: id }],
  ];
}

/** @param {Network} network @param {number} at @returns {Action[]} */
function switchActions(network, at) {
  const { id, kind } = network.switches[at];
  const manual = network.is("manual", at);
  /** @type {[boolean, string, string, object?][]} */
  const offers = [
    [!network.is("held", at), "Open and hold", "open"],
    [network.is("open", at), "Close", "close"],
    [network.is("held", at), "Release", "release"],
    [kind === "breaker", "Return to normal", "normalize"],
    [kind === "breaker" && !manual, "Automation off", "automation_off"],
    [manual, "Automation on", "automation_on"],
    [!network.is("dead", at), "Kill the controller for 10 s", "kill", SPELL],
  ];
  return offers
    .filter(([offered]) => offered)
    .map(([, label, name, more]) => [label, { do: name, switch: id, ...more }]);
}

export class Inspector {
  /** @param {GridMap} map */
  constructor(map) {
    this.map = map;
    this.network = map.network;
    map.onSelect = () => {
      for (const id of ["actions", "receipt", "answer"]) fill(byId(id));
      this.refresh();
      this.question();
    };
  }

  refresh() {
    const item = this.map.selection;
    byId("inspector").hidden = !item;
    if (!item) return;
    showFacts(byId("facts"), this.map, item);
    const actions = (item.kind === "node" ? nodeActions : switchActions)(this.network, item.at);
    fill(
      byId("actions"),
      ...actions.map((action) => button(`button.${action[1].do}`, () => this.#send(action), action[0])),
    );
  }

  /** Asks the controllers about the selected item, and shows the answer unless the selection has moved on. */
  async question() {
    const item = this.map.selection;
    if (!item) return;
    const { kind, at } = item;
    const dark = kind === "node" && this.network.isDark(at) && !this.network.nodes[at].source;
    if (kind === "node" && !dark) return fill(byId("answer"));
    const heading = el("h2", dark ? "Why it is dark" : "What this controller believes");
    try {
      const answer = await call(`${dark ? "why" : "view"}/${at}`);
      if (item !== this.map.selection) return;
      fill(byId("answer"), heading, ...(dark ? [el("p.why", answer)] : this.#compare(at, answer)));
    } catch (error) {
      if (item !== this.map.selection) return;
      this.map.dispute(new Set());
      fill(byId("answer"), heading, el("p.why", describe(error)));
    }
  }

  /** @param {Action} action */
  async #send([label, event]) {
    const receipt = await call("events", event).then(() => `Sent: ${label.toLowerCase()}.`, describe);
    fill(byId("receipt"), receipt);
  }

  /** A controller's view beside the truth: its own switch, what it has wrong, then what is off normal.
   * @param {number} own @param {Belief[]} view */
  #compare(own, view) {
    const { network, map } = this;
    /** @param {Belief} belief */
    const truth = ({ at }) => (network.is("open", at) ? "open" : "closed");
    const unsure = view.filter(({ position }) => !position).length;
    const wrong = new Set(
      view.filter((belief) => belief.position && belief.position !== truth(belief)).map(({ at }) => at),
    );
    map.dispute(wrong);

    /** @param {Belief} belief */
    const interest = ({ at, position }) =>
      8 * +(at === own) + 4 * +wrong.has(at) + 2 * +!position + +network.isOffNormal(at);
    const rows = view
      .toSorted((a, b) => interest(b) - interest(a))
      .map((belief) => {
        const { at, position, version } = belief;
        const [tone, sign] = wrong.has(at) ? ["bad", "≠"] : position ? ["plain", "="] : ["warn", "?"];
        const name = network.switches[at].id + (at === own ? " (its own)" : "");
        const cells = [name, position ?? "unknown", sign, truth(belief), String(version ?? "")];
        return el(`tr.${tone}`, ...cells.map((cell) => el("td", cell)));
      });
    const right = view.length - wrong.size - unsure;
    const rest = [wrong.size && `${count(wrong.size)} wrong`, unsure && `${count(unsure)} unknown`].filter(Boolean);
    return [
      el(
        "p.why",
        `${[`Right about ${count(right)} of the ${count(view.length)} switches in its domain`, ...rest].join("; ")}.`,
      ),
      table(["Switch", "Believes", "", "Truth", "Version"], rows),
    ];
  }
}
