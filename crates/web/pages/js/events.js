// The sequence of events, newest first, with a filter.

import { button, count, el, fill } from "larkspur/dom.js";
import { row } from "larkspur/panels.js";

/** A browser lays out this many rows without a stutter. Older ones are a click away. */
const PAGE = 1000;

/** @type {Record<string, string[] | null>} */
const KINDS = {
  "All events": null,
  Faults: ["fault", "trip", "located", "repair", "cleared"],
  Switching: ["trip", "opened", "closed"],
  Refusals: ["refused"],
  Orders: ["order", "unsettled"],
};

export class EventList {
  #search = document.createElement("input");
  #kind = document.createElement("select");
  #rows = el("div");
  #foot = el("p.note");
  /** @type {Line[]} */
  #lines = [];
  #most = PAGE;
  /** Rows stay in place as others come, which keeps the reader's place. @type {Map<Line, HTMLElement>} */
  #shown = new Map();

  /** @param {HTMLElement} parent @param {import("larkspur/map.js").GridMap} map @param {(t: number) => string} time */
  constructor(parent, map, time) {
    this.map = map;
    this.time = time;
    Object.assign(this.#search, { type: "search", placeholder: "Filter by id or word", ariaLabel: "Filter events" });
    this.#kind.ariaLabel = "Kind of event";
    const names = Object.keys(KINDS).filter((name) => name !== "Orders" || map.network.isField);
    this.#kind.append(...names.map((name) => el("option", name)));
    const filter = el("div.filter", this.#search, this.#kind);
    filter.addEventListener("input", () => this.show(this.#lines));
    parent.append(filter, Object.assign(el("div", this.#rows, this.#foot), { id: "lines" }));
  }

  /** @param {Line[]} lines oldest first */
  show(lines) {
    this.#lines = lines;
    const [kinds, part] = [KINDS[this.#kind.value], this.#search.value.trim().toLowerCase()];
    /** @param {string} text */
    const has = (text) => text.toLowerCase().includes(part);
    const matches = lines.filter(
      ({ event, text, more }) => (kinds?.includes(event) ?? true) && (!part || has(text) || more?.some(has)),
    );
    const wanted = new Set(matches.slice(-this.#most));
    for (const [line, element] of this.#shown) {
      if (!wanted.has(line) && this.#shown.delete(line)) element.remove();
    }
    /** @type {HTMLElement | null} */
    let older = null;
    for (const line of wanted) {
      older = this.#shown.get(line) ?? this.#rows.insertBefore(this.#row(line), older);
      this.#shown.set(line, older);
    }
    const none = lines.length ? "No event matches the filter." : "Nothing has happened yet.";
    const rest = matches.length - wanted.size;
    fill(this.#foot, matches.length === 0 && none, rest > 0 && button("button", this.#more, `${count(rest)} older`));
  }

  #more = () => {
    this.#most += PAGE;
    this.show(this.#lines);
  };

  /** @param {Line} line */
  #row({ t, event, text, item }) {
    const said = [el("span.number.time", this.time(t)), el(`span.said.${event}`, text)];
    return item ? row(this.map, item, ...said) : el("div.row", ...said);
  }
}
