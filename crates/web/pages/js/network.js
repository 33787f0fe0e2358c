// The grid as the pages know it: what is wired, what state it is in, and who feeds whom as a result.

import { someOf } from "larkspur/dom.js";

export const NONE = -1;

/**
 * The result of one walk from the sources. Each array is indexed by node.
 * @typedef {object} Supply
 * @property {Int32Array} source the live source that feeds it, or NONE if it is dark
 * @property {Int32Array} breaker
 * @property {Int32Array} via the switch that feeds it
 * @property {Float64Array} belowKw its load and all the load beyond it, without losses
 */

/** @typedef {{has: (at: number) => boolean}} Places */

export class Network {
  /** @type {Map<Change["state"], Map<number, Change>>} */
  #states = new Map();
  /** Switches and nodes both have this state, so it goes by kind too. @type {Map<string, number>} */
  #protected = new Map();
  /** When each section's repair was last reported or confirmed. @type {Map<number, number>} */
  #reported = new Map();
  /** The console's conditions, by their item. @type {Map<string, Note[]>} */
  #notes = new Map();
  /** Each breaker's switches. @type {Map<number, number[]>} */
  #feeders = new Map();
  /** For each breaker in a parallel, all that closed switches join it to, itself included. @type {Map<number, number[]>} */
  #parallels = new Map();

  /** @param {Chart} chart */
  constructor(chart) {
    /** Its states are what the controllers say, so voltage is measured and some things are unknown. */
    this.isField = "edition" in chart;
    this.nodes = chart.nodes;
    this.switches = chart.switches;
    this.sources = [...this.nodes.keys()].filter((node) => this.nodes[node].source);
    /** The switches on each node's boundary. @type {number[][]} */
    this.boundary = this.nodes.map(() => []);
    for (const [at, { ends }] of this.switches.entries()) {
      for (const end of ends) this.boundary[end].push(at);
    }
    this.reset();
    this.normal = this.#walkNormal();
    this.supply = this.normal;
    for (const [at, { ends }] of this.switches.entries()) {
      for (const breaker of new Set(ends.map((end) => this.normal.breaker[end]))) {
        if (breaker !== NONE) this.#feeders.set(breaker, [...this.switchesOf(breaker), at]);
      }
    }
  }

  /** Back to the normal layout. */
  reset() {
    this.#states.clear();
    for (const [at, { tie }] of this.switches.entries()) {
      if (tie) this.#marks("open").set(at, { t: 0, state: "open", kind: "switch", at, on: true });
    }
  }

  /** @param {Change[]} changes */
  apply(changes) {
    for (const change of changes) {
      if (change.state === "reported") this.#reported.set(change.at, change.t);
      if (change.state === "protected") this.#protected.set(`${change.kind} ${change.at}`, change.t);
      else if (change.state === "noted") this.#note(change);
      else if (change.on) this.#marks(change.state).set(change.at, change);
      else this.#marks(change.state).delete(change.at);
    }
    this.supply = this.#walk(this.#marks("open"), this.#marks("off"), this.#marks("dark"), this.#marks("unsure"));
    this.normal = this.#walkNormal();
    this.#findParallels();
  }

  /** The walk gives each section one feed, so any other shows as a closed switch that it didn't pass. */
  #findParallels() {
    const { source, breaker, via } = this.supply;
    this.#parallels.clear();
    for (const [at, { ends }] of this.switches.entries()) {
      const isSpare = ends.every((end) => source[end] !== NONE && via[end] !== at);
      if (!isSpare || this.is("open", at) || this.is("unsure", at)) continue;
      const feeds = ends.flatMap((end) => this.inParallelWith(this.nodes[end].source ? at : breaker[end]));
      const joined = [...new Set(feeds)].sort((a, b) => a - b);
      for (const feed of joined) this.#parallels.set(feed, joined);
    }
  }

  /** It is among them. @param {number} breaker */
  inParallelWith(breaker) {
    return this.#parallels.get(breaker) ?? [breaker];
  }

  hasParallel() {
    return [...this.#parallels.values()].some((feeds) => feeds.length > 1);
  }

  /** Every breaker that feeds a section. @param {number} node */
  feedsOf(node) {
    const breaker = this.supply.breaker[node];
    return breaker === NONE ? [] : this.inParallelWith(breaker);
  }

  /** @param {number} breaker */
  sourceOf(breaker) {
    return this.switches[breaker].ends.find((end) => this.nodes[end].source) ?? NONE;
  }

  /** @param {Change} change */
  #note({ t, kind, at, notes }) {
    const item = { kind, at };
    /** @param {string} kind */
    const since = (kind) => this.notesOf(item).find((note) => note.kind === kind)?.t ?? t;
    if (!notes) this.#notes.delete(`${kind} ${at}`);
    else
      this.#notes.set(
        `${kind} ${at}`,
        notes.map(([title, note]) => ({ ...note, title, item, t: since(note.kind) })),
      );
  }

  notes() {
    return [...this.#notes.values()].flat();
  }

  /** @param {string} kind */
  notesOfKind(kind) {
    return this.notes().filter((note) => note.kind === kind);
  }

  /** @param {Item} item */
  notesOf({ kind, at }) {
    return this.#notes.get(`${kind} ${at}`) ?? [];
  }

  /** @param {Change["state"]} state @param {number} at */
  is(state, at) {
    return this.#marks(state).has(at);
  }

  /** @param {Change["state"]} state */
  all(state) {
    return [...this.#marks(state).keys()];
  }

  /** What the trace says of a dark section: its fault, or the last refusal to name it. @param {number} node */
  whyDark(node) {
    if (this.is("reported", node)) return "A crew has reported its repair, and no controller has confirmed that yet.";
    if (this.is("located", node)) return "It is confirmed as faulted, and stays dark until it is repaired.";
    if (this.is("faulted", node)) return "It has a fault, which the controllers have not confirmed.";
    return this.newestRefusal([node]);
  }

  /** @param {number[]} nodes */
  newestRefusal(nodes) {
    const refusals = nodes.flatMap((node) => this.#marks("refused").get(node) ?? []);
    return refusals.sort((a, b) => a.t - b.t).at(-1)?.texts?.[0];
  }

  /** The reason in the last refusal to name a dark section. @param {number} node */
  reason(node) {
    return this.#marks("refused").get(node)?.texts?.[1];
  }

  /** When the item was last held, tagged, struck or put in a mode. @param {Item} item */
  protectedAt({ kind, at }) {
    return [this.#protected.get(`${kind} ${at}`), this.#marks(kind === "node" ? "tagged" : "held").get(at)?.t];
  }

  /** It differs after each report of the section's repair, even one that is over by the next update. @param {number} node */
  reportedAt(node) {
    return this.#reported.get(node);
  }

  /** The ids of the switches where a section's tags hang. @param {number} node */
  tagHolders(node) {
    return this.#marks("tagged").get(node)?.texts ?? [];
  }

  /** Each holder's tag on a section. Only the console has them. @param {number} at */
  tags(at) {
    return this.notesOf({ kind: "node", at }).flatMap(({ tags }) => tags ?? []);
  }

  /** @param {number} at */
  isUp(at) {
    return !this.is("dead", at) && !this.is("frozen", at);
  }

  /** A feeder's switches, its ties included. @param {number} breaker */
  switchesOf(breaker) {
    return this.#feeders.get(breaker) ?? [];
  }

  /** A feeder's source and sections, and those across its ties. @param {number} breaker */
  endsOf(breaker) {
    return this.switchesOf(breaker).flatMap((at) => this.switches[at].ends);
  }

  /**
   * A feeder's switches that are in this mode. A tie that is so only for its other feeder's sake is left out.
   * @param {number} breaker @param {"manual" | "advising"} mode
   */
  inMode(breaker, mode) {
    /** @param {number} feeder */
    const hasOwn = (feeder) => this.switchesOf(feeder).some((at) => !this.switches[at].tie && this.is(mode, at));
    const found = this.switchesOf(breaker).filter((at) => this.is(mode, at));
    if (found.length === 0 || hasOwn(breaker)) return found;
    return found.filter((tie) => !this.switches[tie].ends.some((end) => hasOwn(this.normal.breaker[end])));
  }

  /**
   * Whether a mode has reached all of a feeder's switches. A tie may have the other mode, for its other feeder's sake.
   * @param {number} breaker @param {"manual" | "advising"} mode
   */
  isWholly(breaker, mode) {
    const other = mode === "manual" ? "advising" : "manual";
    const ownInOther = this.inMode(breaker, other);
    const isSet = (/** @type {number} */ at) => this.is(mode, at) || (this.is(other, at) && !ownInOther.includes(at));
    return this.switchesOf(breaker).every(isSet);
  }

  /** Each switch has its own latch, and an order may have reached only some. @param {number} breaker */
  automation(breaker) {
    const modes = /** @type {const} */ ([
      ["manual", "off"],
      ["advising", "advise only"],
    ]).flatMap(([state, mode]) => {
      const ids = this.inMode(breaker, state).map((at) => this.switches[at].id);
      if (ids.length === 0) return [];
      return this.isWholly(breaker, state) ? mode : `partly ${mode}, at ${someOf(ids)}`;
    });
    return modes.join("; ") || "on";
  }

  /** What a section draws when it is live. @param {number} node */
  kw(node) {
    return this.#marks("load").get(node)?.kw ?? this.nodes[node].kw ?? 0;
  }

  /** @param {number[]} nodes @param {"kw" | "customers"} field */
  total(nodes, field) {
    return nodes.reduce((sum, node) => sum + (field === "kw" ? this.kw(node) : (this.nodes[node].customers ?? 0)), 0);
  }

  /** The sections that would go dark if this switch opened. @param {number} at */
  fedThrough(at) {
    const fed = this.switches[at].ends.filter((end) => this.supply.via[end] === at);
    const beyond = this.#island(fed, at);
    // In a parallel or a loop they have another way to a source.
    if (beyond.some((node) => this.nodes[node].source && !this.is("off", node))) return [];
    return beyond.filter((node) => !this.nodes[node].source);
  }

  /** It is part of a parallel or a loop, so positions don't tell what it carries. @param {number} at */
  isInRing(at) {
    const { id } = this.switches[at];
    return this.notes().some(({ kind, switches }) => ["parallel", "loop"].includes(kind) && switches?.includes(id));
  }

  /** The sections whose supply passes a tie, be it to another feeder or within their own. */
  fedByTies() {
    return new Set(this.switches.flatMap(({ tie }, at) => (tie ? this.fedThrough(at) : [])));
  }

  /** The dark sections that this switch would join if it closed. @param {number} at */
  energizedBy(at) {
    const dark = this.switches[at].ends.filter((end) => this.isDark(end));
    return this.#island(dark, at).filter((node) => !this.nodes[node].source);
  }

  /** The dark sections that these moves would feed. @param {Map<number, boolean>} moves whether each switch opens */
  fedAfter(moves) {
    const { source } = this.#walk({ has: (at) => moves.get(at) ?? this.is("open", at) }, this.#marks("off"));
    return this.darkSections().filter((node) => source[node] !== NONE);
  }

  /** The nodes that closed switches join to this one, itself included. @param {number} node */
  joinedTo(node) {
    return this.#island([node], NONE);
  }

  /** The nodes that closed switches, other than this one, join to these. @param {number[]} starts @param {number} without */
  #island(starts, without) {
    const reached = new Set(starts);
    for (const node of reached) {
      for (const at of this.boundary[node]) {
        const next = this.across(at, node);
        const seemsClosed = this.supply.via[next] === at || (this.isDark(node) && this.isDark(next));
        if (at !== without && (this.is("unsure", at) ? seemsClosed : !this.is("open", at))) reached.add(next);
      }
    }
    return [...reached];
  }

  /** @param {number} at @param {number} end */
  across(at, end) {
    const [a, b] = this.switches[at].ends;
    return a === end ? b : a;
  }

  /** Not known to be live. Whatever shows this must first ask whether it is "unknown". @param {number} node */
  isDark(node) {
    if (this.isField) return this.is("dark", node) || this.is("unknown", node);
    return this.supply.source[node] === NONE;
  }

  /** Live, but from another feeder than its own. @param {number} node */
  isBackfed(node) {
    const feeds = this.feedsOf(node);
    return feeds.length > 0 && !feeds.includes(this.normal.breaker[node]) && !this.isDark(node);
  }

  /** @param {number} at */
  isOffNormal(at) {
    return this.is("open", at) !== Boolean(this.switches[at].tie) && !this.is("unsure", at);
  }

  /** @param {number} at @param {Supply} supply */
  flowKw(at, supply = this.supply) {
    const fed = this.switches[at].ends.find((end) => supply.via[end] === at);
    return fed === undefined ? 0 : supply.belowKw[fed];
  }

  /** The flow as a share of the rating. @param {number} at @param {Supply} supply */
  loading(at, supply = this.supply) {
    return this.flowKw(at, supply) / (this.switches[at].ratingKw || Infinity);
  }

  /** The breaker of the feeder that an item normally belongs to, or NONE for a source. @param {Item} item */
  feederOf({ kind, at }) {
    const nodes = kind === "node" ? [at] : this.switches[at].ends;
    return nodes.map((node) => this.normal.breaker[node]).find((breaker) => breaker !== NONE) ?? NONE;
  }

  /** @param {Item} item */
  idOf({ kind, at }) {
    return (kind === "node" ? this.nodes : this.switches)[at].id;
  }

  /**
   * The item with this id, or else with it in another case, or else the first whose id contains it. A section and a
   * switch may share an id, so it gives the next one after `last`.
   * @param {string} text @param {Item | null} last
   */
  find(text, last = null) {
    /** @type {Item[]} */
    const items = [
      ...this.switches.map((_, at) => /** @type {Item} */ ({ kind: "switch", at })),
      ...this.nodes.map((_, at) => /** @type {Item} */ ({ kind: "node", at })),
    ];
    const part = text.trim().toLowerCase();
    /** @type {((id: string) => boolean)[]} */
    const tests = [(id) => id === text, (id) => id === text.trim(), (id) => id.toLowerCase() === part];
    for (const test of tests) {
      const found = items.filter((item) => test(this.idOf(item)));
      const place = found.findIndex(({ kind, at }) => kind === last?.kind && at === last.at);
      if (found.length > 0) return found[(place + 1) % found.length];
    }
    return items.find((item) => this.idOf(item).toLowerCase().includes(part));
  }

  breakers() {
    return [...this.#feeders.keys()];
  }

  darkSections() {
    return [...this.nodes.keys()].filter((node) => !this.nodes[node].source && this.isDark(node));
  }

  /** The breakers that carry another feeder's sections, the fullest first. */
  backups() {
    const carrying = new Set(
      [...this.nodes.keys()].flatMap((node) => (this.isBackfed(node) ? this.feedsOf(node) : [])),
    );
    return [...carrying].sort((a, b) => this.loading(b) - this.loading(a));
  }

  /** @param {Change["state"]} state */
  #marks(state) {
    let marks = this.#states.get(state);
    if (!marks) {
      marks = new Map();
      this.#states.set(state, marks);
    }
    return marks;
  }

  #walkNormal() {
    return this.#walk({ has: (at) => Boolean(this.switches[at].tie) }, new Set());
  }

  /**
   * It enters no section that is measured as dark. A switch whose position is unsure is passed last, to what nothing else feeds.
   * @param {Places} open switches @param {Places} off sources @param {Places} dark @param {Places} unsure @returns {Supply}
   */
  #walk(open, off, dark = new Set(), unsure = new Set()) {
    const [source, breaker, via] = [0, 1, 2].map(() => new Int32Array(this.nodes.length).fill(NONE));
    const belowKw = Float64Array.from(this.nodes, (_, node) => this.kw(node));
    const reached = this.sources.filter((node) => !off.has(node));
    for (const node of reached) source[node] = node;
    /** @type {[number, number][]} */
    const guesses = [];
    /** @param {number} node @param {number} at */
    const pass = (node, at) => {
      const next = this.across(at, node);
      if (source[next] !== NONE || this.nodes[next].source || dark.has(next)) return;
      source[next] = source[node];
      breaker[next] = breaker[node] === NONE ? at : breaker[node];
      via[next] = at;
      reached.push(next);
    };
    for (let [done, guessed] = [0, 0]; done < reached.length || guessed < guesses.length; ) {
      if (done === reached.length) {
        pass(...guesses[guessed++]);
        continue;
      }
      const node = reached[done++];
      for (const at of this.boundary[node]) {
        if (unsure.has(at)) guesses.push([node, at]);
        else if (!open.has(at)) pass(node, at);
      }
    }
    for (const node of reached.reverse()) {
      if (via[node] !== NONE) belowKw[this.across(via[node], node)] += belowKw[node];
    }
    return { source, breaker, via, belowKw };
  }
}
