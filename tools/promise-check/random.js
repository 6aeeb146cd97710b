import { createHash } from 'node:crypto';

/** A reproducible sequence: the SHA-256 of the seed and a counter. */
export class Random {
  #counter = 0;

  /** @param {string} seed */
  constructor(seed) {
    this.seed = seed;
  }

  /** Returns an integer from 0 to `bound` - 1. @param {number} bound */
  drawInteger(bound) {
    return createHash('sha256').update(`${this.seed}/${this.#counter++}`).digest().readUIntBE(0, 6) % bound;
  }

  /** @template T @param {T[]} items */
  drawItem(items) {
    return items[this.drawInteger(items.length)];
  }

  /** @template T @param {T[]} items */
  shuffleItems(items) {
    const remaining = [...items];
    return items.map(() => remaining.splice(this.drawInteger(remaining.length), 1)[0]);
  }
}
