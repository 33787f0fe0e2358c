// How far the live page has followed the cluster, and the events that it has been sent.

import { sleep } from "larkspur/api.js";

/** As many as the server keeps. */
const KEPT_LINES = 50_000;
const CATCH_UP_PATIENCE_MS = 5000;

export class Feed {
  cursor = 0;
  zeroMs = 0;
  clockMs = 0;
  pictureMs = 0;
  /** @type {Line[]} */
  lines = [];
  #updates = 0;

  /** Returns whether anything has happened. @param {Update} update */
  take({ cursor, zeroMs, clockMs, pictureMs, lines }) {
    const isNews = cursor !== this.cursor;
    Object.assign(this, { cursor, zeroMs, clockMs, pictureMs });
    if (isNews) this.lines = this.lines.concat(lines).slice(-KEPT_LINES);
    this.#updates += 1;
    return isNews;
  }

  /** Returns a function that gives the lines which have come since. */
  mark() {
    const last = this.lines.at(-1);
    return () => this.lines.slice(last ? this.lines.lastIndexOf(last) + 1 : 0);
  }

  /** Waits until the picture shows all that has happened by now. False if it doesn't get there. */
  async catchUp() {
    const until = performance.now() + CATCH_UP_PATIENCE_MS;
    /** @param {() => boolean} isMet */
    const reaches = async (isMet) => {
      while (!isMet() && performance.now() < until) await sleep(50);
      return isMet();
    };
    // The next update may have left the server already.
    const fresh = this.#updates + 2;
    if (!(await reaches(() => this.#updates >= fresh))) return false;
    const { clockMs } = this;
    return reaches(() => this.pictureMs >= clockMs);
  }
}
