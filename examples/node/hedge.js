// Hedging for callers without the client library. It works with HTTP and with unary gRPC.
const HEDGE_DELAY_MS = 250;
const MAX_ATTEMPTS = 6;
const REFUSALS = ["OVERLOADED", "NO_QUORUM"];

/**
 * Calls `sendAttempt(replica)` for one replica after the other, HEDGE_DELAY_MS apart, and resolves to the first executed
 * result. `sendAttempt` must repeat one request ID, resolve to OUTCOME_UNKNOWN without a response
 * that is the replica's own, and reject for invalid input.
 */
export function submitHedged(replicas, sendAttempt) {
  const timers = [];
  const failures = [];
  let startedCount = 0;
  let rejection;
  return new Promise((resolve, reject) => {
    function handleFailure(failure) {
      if (failures.push(failure) < (rejection ? startedCount : MAX_ATTEMPTS)) return;
      // A refusal or a rejection covers only its own attempt.
      const unknown = failures.find(({ status }) => status === "OUTCOME_UNKNOWN");
      if (unknown || !rejection) resolve(unknown ?? failure);
      else reject(rejection);
    }
    function handleResult(result) {
      if (result.status === "OUTCOME_UNKNOWN" || REFUSALS.includes(result.status)) handleFailure(result);
      else resolve(result);
    }
    function handleRejection(error) {
      rejection ??= error;
      timers.forEach(clearTimeout);
      handleFailure({ status: "INVALID" });
    }
    function startAttempt() {
      sendAttempt(replicas[startedCount++ % replicas.length]).then(handleResult, handleRejection);
    }
    for (let index = 0; index < MAX_ATTEMPTS; index++) {
      timers.push(setTimeout(startAttempt, index * HEDGE_DELAY_MS));
    }
  }).finally(() => timers.forEach(clearTimeout));
}
