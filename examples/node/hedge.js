// Hedging for callers without the client library. It works with HTTP and with unary gRPC.
const HEDGE_DELAY_MS = 250;
const MAX_ATTEMPTS = 6;
const REFUSALS = ["OVERLOADED", "NO_QUORUM"];

/**
 * Calls `sendAttempt(replica)` for one replica after the other, HEDGE_DELAY_MS apart, and resolves to the first executed
 * result. `sendAttempt` must repeat one request ID, resolve to OUTCOME_UNKNOWN without a response, and reject for invalid input.
 */
export function submitHedged(replicas, sendAttempt) {
  const timers = [];
  const failures = [];
  return new Promise((resolve, reject) => {
    function handleResult(result) {
      if (result.status !== "OUTCOME_UNKNOWN" && !REFUSALS.includes(result.status)) {
        resolve(result);
      } else if (failures.push(result) === MAX_ATTEMPTS) {
        // A refusal covers only its own attempt.
        resolve(failures.find(({ status }) => status === "OUTCOME_UNKNOWN") ?? result);
      }
    }
    for (let index = 0; index < MAX_ATTEMPTS; index++) {
      const replica = replicas[index % replicas.length];
      timers.push(setTimeout(() => sendAttempt(replica).then(handleResult, reject), index * HEDGE_DELAY_MS));
    }
  }).finally(() => timers.forEach(clearTimeout));
}
