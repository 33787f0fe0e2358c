// Select, then operate: nothing is sent until its effect has been shown, and each order ends in an outcome.

import { describe, Refused } from "larkspur/api.js";
import { button, byId, el, fill } from "larkspur/dom.js";
import { offersFor } from "larkspur/offers.js";
import { Receipts } from "larkspur/receipts.js";
import { Planning } from "larkspur/work.js";

/** A browser opens only six connections to a server, and the picture needs its own. */
const MOST_PENDING = 3;

/** The id of each field's input. @type {Record<keyof Card, string>} */
const FIELDS = {
  holder: "holder",
  reference: "reference",
  others: "others",
  tie: "tie",
  avoid: "avoid",
  unknown_holders: "unknown-holders",
  no_reclose: "no-reclose",
  drop: "drop",
};

/** What the user saw, and when. Once it has lapsed it stays so. @typedef {{label: string, effect: string, ends?: string, pictureMs: number, hasLapsed: boolean}} Selected */

export class Orders {
  /** @type {Selected | null} */
  #selected = null;
  /** What is offered while no item is selected. @type {Offer | null} */
  #forAll = null;
  #receipts = new Receipts();
  #planning = new Planning(() => this.refresh());

  /** @param {import("larkspur/map.js").GridMap} map @param {import("larkspur/feed.js").Feed} feed */
  constructor(map, feed) {
    this.map = map;
    this.feed = feed;
    const resizes = new ResizeObserver(() => this.#keepOperateInView());
    for (const id of ["facts", "controls", "selected"]) resizes.observe(byId(id));
    byId("card").addEventListener("input", () => this.refresh());
  }

  cancel() {
    this.#selected = null;
    this.refresh();
  }

  /** For an order that is about no item. @param {Offer} offer */
  selectForAll(offer) {
    this.map.select(null);
    this.#forAll = offer;
    this.#select(offer.label, [offer]);
  }

  refresh() {
    const offers = this.#offers();
    if (this.#selected && !this.#standing(offers)) this.#selected.hasLapsed = true;
    const buttons = offers.map(({ label, lab }) => {
      const element = button(lab ? "button.lab" : "button", () => this.#select(label), label);
      element.setAttribute("aria-pressed", String(label === this.#selected?.label));
      return element;
    });
    fill(byId("actions"), ...buttons);
    const offer = this.#standing(offers);
    byId("card").hidden = !offer?.card;
    for (const [field, id] of Object.entries(FIELDS)) {
      (input(id).closest("label") ?? input(id)).hidden = !offer?.card?.some((it) => it === field);
    }
    this.#planning.follow(offer?.job?.(writtenCard(offer)) ?? offer?.instead);
    fill(byId("confirm"), ...this.#confirmation(offer));
    // It comes later than the preview, and must not move Operate.
    fill(byId("ties"), offer?.instead && this.#planning.ties());
    fill(byId("receipts"), ...this.#receipts.elements(() => this.refresh()));
  }

  #offers() {
    if (this.map.selection) return offersFor(this.map.network, this.map.selection);
    return this.#selected && this.#forAll ? [this.#forAll] : [];
  }

  /** @param {string} label */
  #select(label, offers = this.#offers()) {
    const offer = offers.find((offer) => offer.label === label);
    const { pictureMs } = this.feed;
    // A name that is left from the last order must never lift a tag.
    for (const id of Object.values(FIELDS)) Object.assign(input(id), { value: "", checked: false });
    this.#planning.follow(undefined);
    this.#selected = offer
      ? { label, effect: offer.effect(), ends: offer.ends?.(), pictureMs, hasLapsed: false }
      : null;
    this.refresh();
    this.#keepOperateInView();
  }

  #keepOperateInView() {
    if (!this.#selected) return;
    byId("confirm").scrollIntoView({ block: "nearest" });
    // A long preview may not fit whole.
    byId("confirm").lastElementChild?.scrollIntoView({ block: "nearest" });
  }

  /** The selected offer, unless it would no longer do what was shown. @param {Offer[]} offers */
  #standing(offers) {
    if (!this.#selected || this.#selected.hasLapsed) return undefined;
    const { label, effect, ends } = this.#selected;
    return offers.find((offer) => offer.label === label && offer.effect() === effect && offer.ends?.() === ends);
  }

  /** @param {Offer | undefined} offer */
  #confirmation(offer) {
    if (!this.#selected) return [];
    if (this.#selected.hasLapsed) return [el("p.warn", "The grid has changed since you selected that. Select again.")];
    if (this.#receipts.pending().length >= MOST_PENDING) {
      return [el("p.warn", "Wait for the outcome of an earlier order.")];
    }
    // The second click of a double click is never consent, wherever the layout has put this button.
    const operate = button("button.operate", (event) => event.detail < 2 && this.#operate(), "Operate");
    const cancel = button("button", () => this.cancel(), "Cancel");
    return [
      el("strong", this.#title()),
      el("p.effect", this.#selected.effect),
      offer?.job && this.#planning.sheet(),
      el("p.chips", (!offer?.job || this.#planning.mark()) && operate, cancel),
    ];
  }

  #title() {
    const { selection, network } = this.map;
    return `${selection ? network.idOf(selection) : "Every feeder"}: ${this.#selected?.label}`;
  }

  async #operate() {
    const offer = this.#standing(this.#offers());
    if (!offer || !this.#selected) return;
    const press = { id: freshId(), selectedMs: this.#selected.pictureMs, cursor: this.feed.cursor };
    const [end, linesSince] = [this.#receipts.begin(this.#title()), this.feed.mark()];
    const [card, mark] = [writtenCard(offer), this.#planning.mark()];
    this.cancel();
    byId("receipts").scrollTop = 0;
    const ending = await offer.operate(press, card, mark).catch(failure);
    // An order can fail halfway.
    if (offer.aftermath && ["refused", "unknown"].includes(ending.outcome)) {
      const shown = (await this.feed.catchUp())
        ? offer.aftermath(linesSince(), ending.outcome)
        : "What it changed is not known.";
      ending.detail = `${ending.detail} ${shown}`.trim();
    }
    end(ending);
    this.refresh();
  }
}

/** @param {string} id */
const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @param {Offer} offer @returns {Card} */
function writtenCard({ card = [] }) {
  /** @param {HTMLInputElement} it */
  const written = (it) => (it.type === "checkbox" ? it.checked : it.value.trim() || undefined);
  return Object.fromEntries(card.map((field) => [field, written(input(FIELDS[field]))]));
}

/** As many bits as a number holds exactly. */
const freshId = () => Number(crypto.getRandomValues(new BigUint64Array(1))[0] >> 11n);

/** @param {unknown} error @returns {Ending} */
function failure(error) {
  return { outcome: error instanceof Refused ? "unsent" : "unknown", detail: describe(error) };
}
