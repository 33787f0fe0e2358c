// The key under the map, drawn with the map's own symbols.

import { el } from "larkspur/dom.js";
import * as symbols from "larkspur/symbols.js";

const { INK } = symbols;
/** On the map these take their source's colour, so here they have none of a source's. */
const ANY = INK.faint;

/** @type {(kind: keyof symbols.STROKES, ...colours: string[]) => symbols.Glyph} */
const conductor =
  (kind, ...colours) =>
  (pen, x, y) =>
    symbols.stroke(pen, new Path2D(`M${x - 11} ${y}h22`), kind, colours, 2);

/** @type {symbols.Glyph} */
const offNormal = (pen, x, y) => {
  symbols.contacts("switch", true, INK.moved)(pen, x, y, 4.5);
  symbols.moved(pen, x, y, 9.5);
};

/** @type {[symbols.Glyph, string][]} */
const ALWAYS = [
  [symbols.substation(ANY, false), "Source"],
  [conductor("live", ANY), "Live, in its source's colour"],
  [conductor("backfed", ANY), "Thick: on a backup"],
  [conductor("dark", INK.dark), "Dark"],
  [symbols.fault, "Fault"],
  [symbols.contacts("breaker", false, ANY), "Breaker"],
  [symbols.contacts("recloser", false, ANY), "Recloser"],
  [symbols.contacts("switch", false, ANY), "Switch"],
  [symbols.contacts("switch", true, INK.text), "Open"],
  [offNormal, "Off normal"],
];

/** @param {symbols.Glyph} glyph @param {string} name */
function entry(glyph, name) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 48, height: 40 });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.scale(2, 2);
  glyph(pen, 12, 10, 6.5);
  return el("span", canvas, name);
}

export class Legend {
  /** Rare symbols are listed only while the map has one. @type {[Change["state"], HTMLElement][]} */
  #occasional = [
    ...symbols.BADGES.map(
      ({ state, glyph, name }) =>
        /** @type {[SwitchState, HTMLElement]} */ ([
          state,
          entry(glyph, symbols.worded(name, document.body.classList.contains("console"))),
        ]),
    ),
    ["unknown", entry(conductor("unknown", INK.dead), "Unknown: treat as live")],
    ["unsure", entry(symbols.unsure, "Position unknown")],
    ["tagged", entry(symbols.tagged, "Hot-line tag")],
  ];

  #parallel = entry(conductor("parallel", ANY, INK.moved), "Striped: in parallel");

  element = el(
    "div.legend",
    ...ALWAYS.map(([glyph, name]) => entry(glyph, name)),
    ...this.#occasional.map(([, element]) => element),
    this.#parallel,
  );

  /** @param {import("larkspur/network.js").Network} network */
  refresh(network) {
    for (const [state, element] of this.#occasional) element.hidden = network.all(state).length === 0;
    this.#parallel.hidden = !network.hasParallel();
  }
}
