// The map's symbols. Each has a shape of its own, so colour is never the only cue.

/** @typedef {CanvasRenderingContext2D} Pen */

export const INK = {
  ground: "#0b1119",
  text: "#e6edf5",
  faint: "#93a3b8",
  tie: "#4a586b",
  dark: "#ffffff",
  fault: "#ff5252",
  moved: "#ffc53d",
  dead: "#ff8ad8",
};

/** For sources. White, red, amber and pink are kept for trouble, and green for its end. */
export const HUES = ["#4cb3ff", "#b495ff", "#c2d94c", "#35d6dc", "#e0a070", "#7d8cff"];

export const FONT = 'Inter, "Segoe UI", system-ui, sans-serif';

/** How each kind of conductor is stroked, as multiples of the zoom's line width. */
export const STROKES = {
  tie: { width: 0.6, dash: [] },
  live: { width: 1, dash: [] },
  backfed: { width: 2.1, dash: [] },
  parallel: { width: 2.1, dash: [] },
  unknown: { width: 1.5, dash: [6, 1.5] },
  dark: { width: 1.5, dash: [2, 1.8] },
};

/** Several colours take turns along it, with no gaps that could pass for dark line. @param {Pen} pen @param {Path2D} path @param {keyof STROKES} kind @param {string[]} colours @param {number} width */
export function stroke(pen, path, kind, colours, width) {
  const turn = 5 * width;
  const dash = STROKES[kind].dash.map((length) => length * width);
  pen.lineWidth = width * STROKES[kind].width;
  pen.setLineDash(colours.length > 1 ? [turn, (colours.length - 1) * turn] : dash);
  for (const [place, colour] of colours.entries()) {
    pen.strokeStyle = colour;
    pen.lineDashOffset = -place * turn;
    pen.stroke(path);
  }
}

/** Outlines on a square from -1 to 1. */
const SHAPES = {
  breaker: new Path2D("M-1-1H1V1H-1Z"),
  recloser: new Path2D("M0-1.25L1.25 0 0 1.25-1.25 0Z"),
  switch: new Path2D("M.85 0A.85.85 0 1 1-.85 0 .85.85 0 1 1 .85 0"),
  source: new Path2D("M-.6-1.05H.6L1.2 0 .6 1.05H-.6L-1.2 0Z"),
  warning: new Path2D("M0-1.35L1.3.9H-1.3Z"),
  bolt: new Path2D("M.18-.75L-.4.18H-.05L-.18.78.4-.12H.05Z"),
  wave: new Path2D("M-.6 0Q-.3-.8 0 0T.6 0"),
  cross: new Path2D("M-.45-.45L.45.45M.45-.45L-.45.45"),
  arrow: new Path2D("M-.7-1L.9 0-.7 1Z"),
  corners: new Path2D("M-1-.5V-1H-.5M.5-1H1V-.5M1 .5V1H.5M-.5 1H-1V.5"),
};

/** A shape with its fill, its stroke and the stroke's width. @typedef {[Path2D, string, string, number]} Layer */

/** @param {Pen} pen @param {number} x @param {number} y @param {number} radius @param {Layer[]} layers */
function stamp(pen, x, y, radius, ...layers) {
  pen.save();
  pen.translate(x, y);
  pen.scale(radius, radius);
  for (const [shape, fill, stroke, width] of layers) {
    if (fill) {
      pen.fillStyle = fill;
      pen.fill(shape);
    }
    if (stroke) {
      pen.strokeStyle = stroke;
      pen.lineWidth = width;
      pen.stroke(shape);
    }
  }
  pen.restore();
}

/** @typedef {(pen: Pen, x: number, y: number, radius: number) => void} Glyph */

/** @type {(...layers: Layer[]) => Glyph} */
const glyph =
  (...layers) =>
  (pen, x, y, radius) =>
    stamp(pen, x, y, radius, ...layers);

/** Solid when closed, hollow when open. @type {(kind: ChartSwitch["kind"], open: boolean, colour: string) => Glyph} */
export const contacts = (kind, open, colour) => glyph([SHAPES[kind], open ? INK.ground : colour, colour, 0.34]);

/** @type {(colour: string, off: boolean) => Glyph} */
export const substation = (colour, off) =>
  glyph([SHAPES.source, INK.ground, colour, 0.26], [off ? SHAPES.cross : SHAPES.wave, "", colour, 0.22]);

/** Shows the direction of feed along a level line. @type {(colour: string, rightwards: boolean) => Glyph} */
export const arrow = (colour, rightwards) => (pen, x, y, radius) =>
  stamp(pen, x, y, rightwards ? radius : -radius, [SHAPES.arrow, colour, "", 0]);

export const fault = glyph([SHAPES.warning, INK.fault, INK.ground, 0.16], [SHAPES.bolt, "#fff", "", 0]);
export const dead = glyph([SHAPES.breaker, INK.dead, INK.ground, 0.2], [SHAPES.cross, "", INK.ground, 0.32]);
export const moved = glyph([SHAPES.switch, "", INK.moved, 0.13]);
export const selected = glyph([SHAPES.corners, "", INK.text, 0.13]);

/** @type {(letter: string, colour: string) => Glyph} */
export const badge = (letter, colour) => (pen, x, y, radius) => {
  stamp(pen, x, y, radius, [SHAPES.breaker, colour, INK.ground, 0.2]);
  pen.fillStyle = INK.ground;
  pen.font = `700 ${radius * 1.6}px ${FONT}`;
  pen.textAlign = "center";
  pen.textBaseline = "middle";
  pen.fillText(letter, x, y + radius * 0.08);
};

/** @type {(state: SwitchState, letter: string, tone: "warn" | "dead", name: string) => {state: SwitchState, glyph: Glyph, tone: string, name: string}} */
const condition = (state, letter, tone, name) => ({
  state,
  glyph: letter ? badge(letter, tone === "warn" ? INK.moved : INK.dead) : dead,
  tone,
  name,
});

/** What is drawn beside a switch in each state, and what the state is called. Pink is for what is broken. */
export const BADGES = [
  condition("held", "H", "warn", "Held open"),
  condition("handle", "↓", "warn", "Handle down"),
  condition("opened_elsewhere", "E", "warn", "Maybe opened elsewhere"),
  condition("reclosing", "R", "warn", "Reclosing"),
  condition("local", "L", "warn", "Local mode"),
  condition("manual", "A", "warn", "Automation off"),
  condition("advising", "P", "warn", "Advise only"),
  condition("dead", "", "dead", "Controller dead"),
  condition("frozen", "Z", "dead", "Controller frozen"),
  condition("cut", "/", "dead", "Link cut"),
  condition("jammed", "J", "dead", "Jammed"),
  condition("fault_sensor", "F", "dead", "Fault sensor failed"),
  condition("voltage_sensor", "V", "dead", "Voltage sensor failed"),
];
export const unsure = badge("?", INK.dead);
export const tagged = badge("T", INK.moved);
/** The console can't tell a dead controller from one that is out of reach. @param {string} name @param {boolean} isField */
export const worded = (name, isField) => (isField ? name.replace("dead", "silent") : name);
export const disputed = badge("≠", INK.fault);
