/** After this time without input, a transfer has stalled. Its rate is judged only after the same time. */
const STALL_MS = 1000;

/** The progress of a large response. Times are values of performance.now(). */
export class Transfer {
  readonly #startMs = performance.now();
  #lastInputMs = this.#startMs;
  #receivedFraction = 1;

  /** `totalBytes` is NaN if the response does not state it. */
  recordProgress(receivedBytes: number, totalBytes: number): void {
    this.#lastInputMs = performance.now();
    this.#receivedFraction = Number.isNaN(totalBytes) ? 1 : receivedBytes / totalBytes;
  }

  /** The time at which it stalls without further input. */
  get stallAtMs(): number {
    return this.#lastInputMs + STALL_MS;
  }

  isOnSchedule(nowMs: number, deadlineMs: number): boolean {
    const elapsedMs = nowMs - this.#startMs;
    return (
      nowMs < this.stallAtMs &&
      (elapsedMs < STALL_MS || elapsedMs <= this.#receivedFraction * (deadlineMs - this.#startMs))
    );
  }

  /** A slow transfer continues only while it leads, since all may share the client's link. */
  isOutrun(transfers: readonly Transfer[], nowMs: number, deadlineMs: number): boolean {
    const hasLeader = transfers.some(
      (other) => nowMs < other.stallAtMs && other.#receivedFraction > this.#receivedFraction,
    );
    return hasLeader && !this.isOnSchedule(nowMs, deadlineMs);
  }
}

/** Returns whether a further copy of the response would only compete with `transfers` for the client's link. */
export function isCopyUseless(transfers: readonly Transfer[], deadlineMs: number): boolean {
  return transfers.some((transfer) => transfer.isOnSchedule(performance.now(), deadlineMs));
}
