// Draws one frame of a scene. Lines of one style go in one path, which is what keeps 12,000 switches quick.

import { percent, power } from "larkspur/dom.js";
import { NONE } from "larkspur/network.js";
import * as symbols from "larkspur/symbols.js";

const { INK, HUES, FONT } = symbols;

/** @typedef {import("larkspur/network.js").Network} Network */
/** @typedef {import("larkspur/scene.js").Point} Point */
/** @typedef {import("larkspur/scene.js").Scene} Scene */
/** @typedef {import("larkspur/camera.js").Camera} Camera */

/** Pixels to a line at which switches, and then names, have room. */
const ROOM_FOR_SWITCHES = 16;
const ROOM_FOR_NAMES = 80;
/** Zoomed out, more badges of one latch than this would bury the faults. */
const MOST_BADGES = 50;
/** The same for what is broken, which is worth more of the map. */
const MOST_BROKEN = 1500;

/** Whether every switch is drawn. @param {Camera} camera @param {Scene} scene */
export const isDetailed = (camera, scene) => scene.feeder !== NONE || camera.scale * scene.pitch >= ROOM_FOR_SWITCHES;

/** A colour for each source that differs from those of the sources tied to it, as far as the hues go round.
 * @param {Network} network */
export function sourceColours(network) {
  /** @type {Map<number, number[]>} */
  const tied = new Map(network.sources.map((source) => [source, []]));
  for (const { ends } of network.switches) {
    const [a, b] = ends.map((end) => network.normal.source[end]);
    if (a === b) continue;
    tied.get(a)?.push(b);
    tied.get(b)?.push(a);
  }
  /** @type {Map<number, string>} */
  const colours = new Map();
  for (const [source, others] of tied) {
    const near = new Set(others.map((other) => colours.get(other)));
    const turn = HUES.map((_, i) => HUES[(i + colours.size) % HUES.length]);
    colours.set(source, turn.find((hue) => !near.has(hue)) ?? turn[0]);
  }
  return colours;
}

export class Frame {
  /** Boxes that a label must not cover: left, top, right, bottom. @type {number[][]} */
  #taken = [];

  /**
   * @param {CanvasRenderingContext2D} pen @param {Camera} camera @param {Scene} scene
   * @param {Network} network @param {Map<number, string>} colours
   */
  constructor(pen, camera, scene, network, colours) {
    this.pen = pen;
    this.camera = camera;
    this.scene = scene;
    this.network = network;
    this.colours = colours;
    this.room = camera.scale * scene.pitch;
    this.oneLine = scene.feeder !== NONE;
    this.detailed = isDetailed(camera, scene);
    /** A switch's radius. */
    this.size = Math.min(Math.max(this.room / 8, 2.6), 9);
    this.spots = scene.spots.filter((spot) => camera.shows(spot));
    this.gear = scene.gear.filter((gear) => camera.shows(gear));
  }

  /** @param {Item | null} selection @param {Set<number>} disputed */
  paint(selection, disputed) {
    this.pen.clearRect(0, 0, this.camera.width, this.camera.height);
    this.#conductors();
    this.#switches();
    this.#nodes();
    this.#badges(disputed);
    this.#faults();
    const places = selection?.kind === "node" ? this.spots : this.gear;
    for (const place of places.filter(({ at }) => at === selection?.at)) {
      symbols.selected(this.pen, ...this.camera.toScreen(place), this.size + 11);
    }
    this.#labels();
  }

  /** @param {number} node */
  #colour(node) {
    const { network } = this;
    if (network.is("unknown", node)) return INK.dead;
    return this.colours.get(network.supply.source[node]) ?? (network.isDark(node) ? INK.dark : INK.faint);
  }

  /** @param {number} node */
  #coloursOfFeeds(node) {
    const { network } = this;
    if (this.#stroke(node) !== "parallel") return [this.#colour(node)];
    const sources = new Set(network.feedsOf(node).map((breaker) => network.sourceOf(breaker)));
    const colours = new Set([...sources].map((source) => this.colours.get(source) ?? INK.faint));
    return colours.size > 1 ? [...colours] : [...colours, INK.moved];
  }

  /** @param {number} node */
  #stroke(node) {
    const { network } = this;
    if (network.is("unknown", node)) return "unknown";
    if (network.isDark(node)) return "dark";
    if (network.feedsOf(node).length > 1) return "parallel";
    return network.isBackfed(node) ? "backfed" : "live";
  }

  /** @param {symbols.Glyph} glyph @param {Point} point @param {number} radius @param {number} dx @param {number} dy */
  #mark(glyph, point, radius, dx = 0, dy = 0) {
    const [x, y] = this.camera.toScreen(point);
    glyph(this.pen, x + dx, y + dy, radius);
    this.#taken.push([x + dx - radius, y + dy - radius, x + dx + radius, y + dy + radius]);
  }

  #conductors() {
    const { pen, camera, network } = this;
    /** @type {Record<keyof symbols.STROKES, Map<string, Path2D>>} */
    const paths = {
      tie: new Map(),
      unknown: new Map(),
      live: new Map(),
      backfed: new Map(),
      parallel: new Map(),
      dark: new Map(),
    };
    for (const gear of this.scene.gear) {
      const idle = !this.oneLine && network.switches[gear.at].tie && network.is("open", gear.at);
      for (const { node, through } of gear.leads) {
        if (!camera.crosses(gear, through[through.length - 1])) continue;
        const kind = idle ? "tie" : this.#stroke(node);
        const colour = idle ? INK.tie : this.#coloursOfFeeds(node).join(" ");
        const path = paths[kind].get(colour) ?? new Path2D();
        paths[kind].set(colour, path);
        path.moveTo(...camera.toScreen(gear));
        const corners = through.map((point) => camera.toScreen(point));
        for (const corner of corners) path.lineTo(...corner);
        if (corners.length > 1) this.#keepClear(corners[0], corners[1]);
      }
    }
    const width = Math.min(Math.max(this.room / 22, 1), 2.8);
    pen.save();
    for (const kind of /** @type {(keyof symbols.STROKES)[]} */ (Object.keys(paths))) {
      const usual = kind === "live" || kind === "tie";
      pen.globalAlpha = usual && !this.oneLine ? (this.detailed ? 0.85 : 0.7) : 1;
      pen.lineCap = kind === "backfed" ? "round" : "butt";
      for (const [colours, path] of paths[kind]) {
        symbols.stroke(pen, path, kind, colours.split(" "), usual ? width : Math.max(width, 1.3));
      }
    }
    pen.restore();
  }

  /** Keeps labels off a riser. @param {[number, number]} from @param {[number, number]} to */
  #keepClear([x, a], [, b]) {
    this.#taken.push([x - 2, Math.min(a, b), x + 2, Math.max(a, b)]);
  }

  /** Only where the feed is not the usual one. @param {import("larkspur/scene.js").Gear} gear */
  #arrow({ at, x, y, leads }) {
    const fed = leads.find(({ node }) => this.network.supply.via[node] === at && this.network.isBackfed(node));
    if (!fed) return;
    const onward = (fed.through[0].x - x) * 0.6;
    const glyph = symbols.arrow(this.#colour(fed.node), onward > 0);
    glyph(this.pen, ...this.camera.toScreen({ x: x + onward, y }), this.size * 0.95);
  }

  #switches() {
    const { pen, network, size } = this;
    for (const gear of this.gear) {
      const moved = network.isOffNormal(gear.at);
      if (!this.detailed && !moved) continue;
      const { kind, ends } = network.switches[gear.at];
      const open = network.is("open", gear.at);
      const colour = !open ? this.#colour(ends[0]) : moved ? INK.moved : INK.text;
      if (this.oneLine) this.#arrow(gear);
      this.#mark(network.is("unsure", gear.at) ? symbols.unsure : symbols.contacts(kind, open, colour), gear, size);
      if (moved && this.detailed) symbols.moved(pen, ...this.camera.toScreen(gear), size * 2.1);
    }
  }

  #nodes() {
    const { pen, network, size } = this;
    for (const spot of this.spots) {
      const { at } = spot;
      if (network.nodes[at].source) {
        this.#mark(symbols.substation(this.#colour(at), this.#stroke(at) === "dark"), spot, size + 6);
      } else if (this.detailed) {
        const [x, y] = this.camera.toScreen(spot);
        const [across, along] = [size * 0.3, size * (this.oneLine ? 0.9 : 0.3)];
        pen.fillStyle = this.#colour(at);
        pen.fillRect(x - across, y - along, 2 * across, 2 * along);
      }
    }
  }

  #faults() {
    const { network, size } = this;
    for (const spot of this.spots) {
      if (network.is("faulted", spot.at)) this.#mark(symbols.fault, spot, size + 5);
      if (network.is("tagged", spot.at)) this.#mark(symbols.tagged, spot, 7, size + 8, -size - 8);
    }
  }

  /** @param {Set<number>} disputed */
  #badges(disputed) {
    const radius = this.detailed ? 8 : 4.5;
    const lift = this.detailed ? this.size + radius + 4 : 0;
    const isCrowded = (/** @type {SwitchState} */ state, /** @type {string} */ tone) =>
      !this.detailed && this.network.all(state).length > (tone === "warn" ? MOST_BADGES : MOST_BROKEN);
    const badges = symbols.BADGES.filter(({ state, tone }) => !isCrowded(state, tone));
    const flagged = new Set([...disputed, ...badges.flatMap(({ state }) => this.network.all(state))]);
    for (const gear of this.gear.filter(({ at }) => flagged.has(at))) {
      const glyphs = badges.filter(({ state }) => this.network.is(state, gear.at)).map(({ glyph }) => glyph);
      if (disputed.has(gear.at)) glyphs.push(symbols.disputed);
      for (const [i, glyph] of glyphs.entries()) this.#mark(glyph, gear, radius, 0, -lift - i * 2.2 * radius);
    }
  }

  /** The most telling come first, since one that would overlap another is left out. */
  #labels() {
    const { network, size } = this;
    for (const spot of this.spots.filter(({ at }) => network.nodes[at].source)) {
      // Without its name a source is told by colour alone, so the name moves out until it finds room.
      [10, 24, 38, 52].some((gap) => this.#label(spot, size + gap, INK.text, 600, network.nodes[spot.at].id));
    }
    const backups = new Set(this.oneLine ? [] : network.backups());
    for (const gear of this.gear.filter(({ at }) => this.detailed && backups.has(at))) {
      this.#label(gear, size + 4, INK.moved, 600, `${percent(network.loading(gear.at))} loaded`);
    }
    if (!this.oneLine && this.room < ROOM_FOR_NAMES) return;
    for (const spot of this.spots.filter(({ stub }) => stub)) this.#stubLabel(spot);
    for (const gear of this.gear.filter(({ at }) => network.isOffNormal(at))) {
      const position = network.is("open", gear.at) ? "OPEN" : "CLOSED";
      this.#label(gear, size * 2 + 2, INK.moved, 600, network.switches[gear.at].id, position);
    }
    const sections = this.spots.filter(({ at, stub }) => !stub && !network.nodes[at].source);
    for (const spot of sections.toSorted((a, b) => +network.isDark(b.at) - +network.isDark(a.at))) {
      const { id } = network.nodes[spot.at];
      const dark = this.#stroke(spot.at) === "dark";
      const gap = size + (network.is("faulted", spot.at) ? 11 : 4);
      this.#label(spot, gap, dark ? INK.dark : INK.faint, dark ? 600 : 400, id, power(network.kw(spot.at)));
    }
    for (const gear of this.gear.filter(({ at }) => !network.isOffNormal(at))) {
      this.#label(gear, -size - 4, INK.faint, 400, network.switches[gear.at].id);
    }
  }

  /** Names the feeder behind a tie, with its loading. @param {import("larkspur/scene.js").Spot} spot */
  #stubLabel(spot) {
    const { network } = this;
    const breaker = network.supply.breaker[spot.at];
    const load = () =>
      network.feedsOf(spot.at).length > 1 ? "in parallel" : `${percent(network.loading(breaker))} loaded`;
    const lines =
      breaker === NONE || breaker === this.scene.feeder
        ? [`to ${network.nodes[spot.at].id}`]
        : [`feeder ${network.switches[breaker].id}`, load()];
    this.#label(spot, this.size + 4, this.#colour(spot.at), 600, ...lines);
  }

  /**
   * @param {Point} point @param {number} gap below the point is tried first if positive, else above
   * @param {string} colour @param {number} weight @param {string[]} texts
   * @returns {boolean} whether it found room
   */
  #label(point, gap, colour, weight, ...texts) {
    const { pen } = this;
    const [x, y] = this.camera.toScreen(point);
    const lineHeight = this.detailed ? 15 : 13;
    const lines = texts.map((text) => (text.length > 28 ? `${text.slice(0, 27)}…` : text));
    pen.font = `${weight} ${lineHeight - 2.5}px ${FONT}`;
    const half = Math.max(...lines.map((line) => pen.measureText(line).width)) / 2 + 3;
    const height = lines.length * lineHeight;
    const tops = [gap, -gap].map((offset) => y + offset - (offset < 0 ? height : 0));
    // A section with risers both ways is named beside them. A switch's name there would seem to be its neighbour's.
    const box = ("leads" in point ? [x - half] : [x - half, x - 2 * half - 3])
      .flatMap((left) => tops.map((top) => [left, top, left + 2 * half, top + height]))
      .find(([l, t, r, b]) => !this.#taken.some((o) => l < o[2] && r > o[0] && t < o[3] && b > o[1]));
    if (!box) return false;
    this.#taken.push(box);
    Object.assign(pen, { textAlign: "center", textBaseline: "top", lineJoin: "round", lineWidth: 4 });
    Object.assign(pen, { strokeStyle: INK.ground, fillStyle: colour });
    for (const [i, line] of lines.entries()) {
      pen.strokeText(line, box[0] + half, box[1] + 1 + i * lineHeight);
      pen.fillText(line, box[0] + half, box[1] + 1 + i * lineHeight);
    }
    return true;
  }
}
