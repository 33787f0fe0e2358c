// The map that both pages show: its canvas, its toolbar, and what the mouse and keyboard do to it.

import { Camera } from "larkspur/camera.js";
import { button, el, fill, percent, power } from "larkspur/dom.js";
import { Legend } from "larkspur/legend.js";
import { NONE } from "larkspur/network.js";
import { Frame, isDetailed, sourceColours } from "larkspur/paint.js";
import { feederScene, utilityScene } from "larkspur/scene.js";

/** @typedef {import("larkspur/scene.js").Scene} Scene */

/** How far a click may miss, and how far the pointer may slip before a click is a drag, in pixels. */
const REACH = 22;
const SLIP = 4;
/** The size of the page's text that the symbols are drawn to match. */
const TEXT_SIZE = 15.4;

export class GridMap {
  /** @type {Item | null} */
  selection = null;
  onSelect = () => {};
  camera = new Camera();
  #canvas = document.createElement("canvas");
  #legend = new Legend();
  #trail = el("nav.trail");
  #tip = el("div.tip");
  /** @type {Set<number>} */
  #disputed = new Set();
  #colours;
  #utility;
  #framePending = false;
  #keepsPlace = false;
  /** Until the user pans or zooms, a resize fits the scene again. */
  #fitted = true;

  /** @param {HTMLElement} parent @param {import("larkspur/network.js").Network} network */
  constructor(parent, network) {
    this.network = network;
    this.#colours = sourceColours(network);
    this.#utility = utilityScene(network);
    this.scene = this.#utility;
    Object.assign(this.#canvas, { tabIndex: 0, role: "img", ariaLabel: "The grid. Arrows pan; + and - zoom." });
    this.#tip.hidden = true;
    const stage = el("div.stage", this.#canvas, this.#tip);
    parent.append(el("div.toolbar", this.#trail, this.#finder(), ...this.#zoomButtons()), stage, this.#legend.element);
    new ResizeObserver(() => this.#resize(stage)).observe(stage);
    this.#resize(stage);
    this.#watchPointer();
    this.#watchKeys();
  }

  /** Draws on the next frame, however many times it is called before then. */
  redraw() {
    if (this.#framePending) return;
    this.#framePending = true;
    requestAnimationFrame(() => {
      this.#framePending = false;
      this.paint();
    });
  }

  paint() {
    const pen = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    const density = devicePixelRatio * this.camera.magnification;
    pen.setTransform(density, 0, 0, density, 0, 0);
    new Frame(pen, this.camera, this.scene, this.network, this.#colours).paint(this.selection, this.#disputed);
    this.#legend.refresh(this.network);
    this.#showTrail();
  }

  /** @param {Item | null} item */
  select(item) {
    this.selection = item;
    this.#disputed = new Set();
    this.#savePlace();
    this.onSelect();
    this.redraw();
  }

  /** Takes up the selection and the diagram that the page had before a reload, and saves them for the next. */
  keepPlace() {
    const { network } = this;
    const saved = history.state;
    if (saved?.address === location.href) {
      const { width, height } = this.camera;
      if (saved.feeder !== NONE) this.#show(feederScene(network, saved.feeder, width / height));
      this.select(saved.selection);
    }
    this.#keepsPlace = true;
  }

  #savePlace() {
    const place = { address: location.href, selection: this.selection, feeder: this.scene.feeder };
    if (this.#keepsPlace) history.replaceState(place, "");
  }

  /** Marks the switches that the selected controller has wrong. @param {Set<number>} switches */
  dispute(switches) {
    if ([...switches].join() !== [...this.#disputed].join()) this.redraw();
    this.#disputed = switches;
  }

  /** Selects an item on its feeder's one-line diagram. @param {Item} item */
  reveal(item) {
    const breaker = this.network.feederOf(item);
    const { width, height } = this.camera;
    if (breaker === NONE) this.#show(this.#utility);
    else if (breaker !== this.scene.feeder) this.#show(feederScene(this.network, breaker, width / height));
    this.select(item);
  }

  /** @param {Scene} scene */
  #show(scene) {
    this.scene = scene;
    this.#savePlace();
    this.#tip.hidden = true;
    this.#fitted = true;
    this.camera.fit(scene.spots, scene.pitch);
    this.redraw();
  }

  /** @param {(camera: Camera) => void} move */
  #steer(move) {
    this.#fitted = false;
    move(this.camera);
    this.redraw();
  }

  /** @param {HTMLElement} stage */
  #resize({ clientWidth: width, clientHeight: height }) {
    const magnification = Math.max(Number.parseFloat(getComputedStyle(document.body).fontSize) / TEXT_SIZE, 1);
    Object.assign(this.camera, { width: width / magnification, height: height / magnification, magnification });
    Object.assign(this.#canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    if (this.#fitted) this.camera.fit(this.scene.spots, this.scene.pitch);
    this.paint();
  }

  #showTrail() {
    const { network, scene } = this;
    const feeder = network.switches[scene.feeder];
    const load = () =>
      network.isInRing(scene.feeder)
        ? "in parallel, so its load is unknown"
        : `${power(network.flowKw(scene.feeder))} of ${power(feeder.ratingKw ?? 0)}, ${percent(network.loading(scene.feeder))}`;
    fill(
      this.#trail,
      button("button", () => this.#show(this.#utility), "Whole utility"),
      feeder ? el("strong", `Feeder ${feeder.id}`) : el("span", "Double-click a line for its one-line diagram"),
      feeder && el("span", load()),
    );
  }

  #zoomButtons() {
    return /** @type {[string, string, number][]} */ ([
      ["−", "Zoom out", 1 / 1.6],
      ["+", "Zoom in", 1.6],
    ]).map(([sign, ariaLabel, factor]) =>
      Object.assign(
        button("button", () => this.#steer((camera) => camera.zoom(factor)), sign),
        { ariaLabel },
      ),
    );
  }

  #finder() {
    const input = document.createElement("input");
    Object.assign(input, { type: "search", placeholder: "Find by id", ariaLabel: "Find by id" });
    input.addEventListener("input", () => input.setCustomValidity(""));
    input.addEventListener("keydown", ({ key }) => {
      if (key !== "Enter" || !input.value) return;
      const item = this.network.find(input.value, this.selection);
      if (item) this.reveal(item);
      input.setCustomValidity(item ? "" : "Nothing on the map has that id.");
      input.reportValidity();
    });
    return input;
  }

  /** The item nearest a pixel. Switches that aren't drawn can't be hit. @param {MouseEvent} event */
  #itemAt(event) {
    const { scene, camera, network } = this;
    const [offsetX, offsetY] = camera.pointedAt(event);
    const detailed = isDetailed(camera, scene);
    /** @type {Item | null} */
    let nearest = null;
    let least = REACH;
    /** @type {(kind: Item["kind"], place: {at: number, x: number, y: number}) => void} */
    const consider = (kind, place) => {
      const [x, y] = camera.toScreen(place);
      const distance = Math.hypot(x - offsetX, y - offsetY);
      if (distance < least) [least, nearest] = [distance, { kind, at: place.at }];
    };
    for (const spot of scene.spots) consider("node", spot);
    for (const gear of scene.gear) {
      if (detailed || network.isOffNormal(gear.at) || network.is("dead", gear.at)) consider("switch", gear);
    }
    return /** @type {Item | null} */ (nearest);
  }

  /** @param {PointerEvent} event */
  #hover(event) {
    const item = this.#itemAt(event);
    this.#tip.hidden = !item;
    this.#canvas.style.cursor = item ? "pointer" : "grab";
    this.#tip.textContent = item && this.network.idOf(item);
    this.#tip.style.translate = `${event.offsetX + 14}px ${event.offsetY + 14}px`;
  }

  #watchPointer() {
    const canvas = this.#canvas;
    /** @type {PointerEvent | null} */
    let anchor = null;
    let dragged = false;
    canvas.addEventListener("pointerdown", (event) => {
      canvas.setPointerCapture(event.pointerId);
      [anchor, dragged] = [event, false];
    });
    canvas.addEventListener("lostpointercapture", () => {
      anchor = null;
    });
    canvas.addEventListener("pointerleave", () => {
      this.#tip.hidden = true;
    });
    canvas.addEventListener("pointermove", (event) => {
      if (!anchor) return this.#hover(event);
      const [dx, dy] = [event.clientX - anchor.clientX, event.clientY - anchor.clientY];
      if (!dragged && Math.hypot(dx, dy) < SLIP) return;
      [anchor, dragged, this.#tip.hidden] = [event, true, true];
      this.#steer((camera) => camera.pan(dx / camera.magnification, dy / camera.magnification));
    });
    canvas.addEventListener("click", (event) => dragged || this.select(this.#itemAt(event)));
    canvas.addEventListener("dblclick", () => this.selection && this.reveal(this.selection));
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.#steer((camera) => camera.zoom(Math.exp(-event.deltaY / 350), ...camera.pointedAt(event)));
    });
  }

  #watchKeys() {
    /** @type {Record<string, ((camera: Camera) => void) | undefined>} */
    const moves = {
      ArrowLeft: (camera) => camera.pan(80, 0),
      ArrowRight: (camera) => camera.pan(-80, 0),
      ArrowUp: (camera) => camera.pan(0, 80),
      ArrowDown: (camera) => camera.pan(0, -80),
      "+": (camera) => camera.zoom(1.6),
      "-": (camera) => camera.zoom(1 / 1.6),
    };
    this.#canvas.addEventListener("keydown", (event) => {
      const move = moves[event.key];
      if (!move || event.ctrlKey || event.metaKey) return;
      event.preventDefault();
      this.#steer(move);
    });
    addEventListener("keydown", ({ key }) => {
      if (key !== "Escape") return;
      if (this.selection) this.select(null);
      else this.#show(this.#utility);
    });
  }
}
