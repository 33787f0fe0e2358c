// Which part of a scene the canvas shows.

/** @typedef {import("larkspur/scene.js").Point} Point */

/** Pixels left for labels round a scene that is fitted. */
const MARGIN = 60;
const MARGIN_ABOVE = 48;
/** The most pixels to a line when fitting, and when zooming by hand. */
const FIT_ROOM = 170;
const MOST_ROOM = 900;

export class Camera {
  width = 1;
  height = 1;
  /** CSS pixels to one of the camera's, so that symbols grow with the page's text on a wall screen. */
  magnification = 1;
  /** Pixels to a unit of the scene. */
  scale = 1;
  centre = { x: 0, y: 0 };
  #least = 0;
  #most = Infinity;

  /** @param {Point[]} points @param {number} pitch */
  fit(points, pitch) {
    let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
    for (const { x, y } of points) {
      [left, top, right, bottom] = [Math.min(left, x), Math.min(top, y), Math.max(right, x), Math.max(bottom, y)];
    }
    const [across, down] = [Math.max(this.width - 2 * MARGIN, 1), Math.max(this.height - 2 * MARGIN_ABOVE, 1)];
    this.centre = { x: (left + right) / 2, y: (top + bottom) / 2 };
    this.scale = Math.min(across / (right - left), down / (bottom - top), FIT_ROOM / pitch);
    this.#least = this.scale / 2;
    this.#most = MOST_ROOM / pitch;
  }

  /** @param {Point} point @returns {[number, number]} */
  toScreen({ x, y }) {
    return [(x - this.centre.x) * this.scale + this.width / 2, (y - this.centre.y) * this.scale + this.height / 2];
  }

  /** The pixel under the pointer. @param {MouseEvent} event @returns {[number, number]} */
  pointedAt({ offsetX, offsetY }) {
    return [offsetX / this.magnification, offsetY / this.magnification];
  }

  /** @param {Point} point */
  shows(point) {
    return this.crosses(point, point);
  }

  /** Whether the box with these corners is in view. @param {Point} a @param {Point} b */
  crosses(a, b) {
    const [across, down] = [(this.width / 2 + MARGIN) / this.scale, (this.height / 2 + MARGIN) / this.scale];
    const { x, y } = this.centre;
    return (
      Math.min(a.x, b.x) < x + across &&
      Math.max(a.x, b.x) > x - across &&
      Math.min(a.y, b.y) < y + down &&
      Math.max(a.y, b.y) > y - down
    );
  }

  /** Moves the picture by this many pixels. @param {number} dx @param {number} dy */
  pan(dx, dy) {
    this.centre = { x: this.centre.x - dx / this.scale, y: this.centre.y - dy / this.scale };
  }

  /** Keeps what is under this pixel where it is. @param {number} factor @param {number} x @param {number} y */
  zoom(factor, x = this.width / 2, y = this.height / 2) {
    this.pan(this.width / 2 - x, this.height / 2 - y);
    this.scale = Math.min(Math.max(this.scale * factor, this.#least), this.#most);
    this.pan(x - this.width / 2, y - this.height / 2);
  }
}
