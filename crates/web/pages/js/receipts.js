// The outcomes of the latest orders. They outlast a reload, since an order does.

import { button, el, timeOfDay } from "larkspur/dom.js";

/** @type {Record<Ending["outcome"] | "pending", [string, string]>} */
const OUTCOMES = {
  pending: ["plain", "Waiting for the outcome…"],
  done: ["good", "Done."],
  refused: ["bad", "Refused."],
  partly: ["bad", "Only partly done."],
  unsent: ["bad", "Not sent."],
  unknown: ["warn", "Outcome unknown."],
};

/** @type {Ending} */
const RELOADED = { outcome: "unknown", detail: "The page was reloaded before the answer came." };

/** @param {Receipt} receipt */
const isUnsettled = ({ ending }) => ending?.outcome === "unknown" || ending?.outcome === "partly";

/** Orders under way, and those that have ended since the last was given. One that is unsettled stays until it is dismissed. */
export class Receipts {
  /** Each cluster has its own token. */
  #key = `receipts ${location.hash}`;
  /** @type {Receipt[]} */
  #all = JSON.parse(sessionStorage.getItem(this.#key) ?? "[]").map((/** @type {Receipt} */ given) => ({
    ending: RELOADED,
    ...given,
  }));

  pending() {
    return this.#all.filter(({ ending }) => !ending);
  }

  /** Returns the function that ends it. @param {string} title */
  begin(title) {
    /** @type {Receipt} */
    const given = { at: Date.now(), title };
    this.#all = [given, ...this.#all.filter((it) => !it.ending || isUnsettled(it))];
    this.#save();
    return (/** @type {Ending} */ ending) => {
      given.ending = ending;
      this.#save();
    };
  }

  /** @param {() => void} redraw */
  elements(redraw) {
    return this.#all.map((receipt) => {
      const { at, title, ending } = receipt;
      const dismiss = () => {
        this.#all = this.#all.filter((it) => it !== receipt);
        this.#save();
        redraw();
      };
      const [tone, outcome] = OUTCOMES[ending?.outcome ?? "pending"];
      const said = [
        el("span.time", timeOfDay(at)),
        ` ${title}. `,
        el(`strong.${tone}`, outcome),
        ` ${ending?.detail ?? ""}`,
      ];
      return el(
        `p.receipt.${tone}`,
        el("span.said", ...said),
        isUnsettled(receipt) && button("button", dismiss, "Dismiss"),
      );
    });
  }

  #save() {
    sessionStorage.setItem(this.#key, JSON.stringify(this.#all));
  }
}
