import type { IncomingHttpHeaders } from "node:http";
import { addCacheAge } from "./cache-age.js";
import type { SeatState } from "./types.js";

const STATES = ["FREE", "HELD", "SOLD"] as const;

/** The states of consecutive numbered seats, for display. */
export class SeatMap {
  readonly firstSeat: number;
  readonly seatCount: number;
  /** The map reflects every command through this Unix time. */
  readonly asOfMs: number;
  /** The age of that time when the replica or a cache answered. */
  readonly stalenessMs: number;
  /** The change feed after it has every command that the map lacks. */
  readonly cursor: string;
  readonly #states: Uint8Array;

  constructor(states: Uint8Array, headers: IncomingHttpHeaders) {
    this.firstSeat = Number(headers["seatlog-first-seat"]);
    this.seatCount = Number(headers["seatlog-seat-count"]);
    this.asOfMs = Number(headers["seatlog-as-of-ms"]);
    this.stalenessMs = addCacheAge(Number(headers["seatlog-staleness-ms"]), headers);
    this.cursor = String(headers["seatlog-cursor"]);
    this.#states = states;
    if (states.length !== Math.ceil(this.seatCount / 4)) {
      throw new RangeError(`states has ${states.length} bytes; expected 2 bits for each of ${this.seatCount} seats`);
    }
  }

  getState(seat: number): SeatState {
    const index = seat - this.firstSeat;
    const byte = Number.isInteger(index) && index < this.seatCount ? this.#states[index >> 2] : undefined;
    const state = byte === undefined ? undefined : STATES[(byte >> (2 * (index & 3))) & 3];
    if (state === undefined) {
      throw new RangeError(`seat is ${seat}; expected ${this.firstSeat} to ${this.firstSeat + this.seatCount - 1}`);
    }
    return state;
  }
}
