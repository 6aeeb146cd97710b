// Holds a seat, purchases it and reads it back. Usage: node purchase.js HOST:PORT [SEAT]
// For a cluster with TLS, set SEATLOG_SECURITY_DIR to the directory with ca.pem and client-token.
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";

const PROTO_URL = new URL("../../service/api/src/main/proto/seatlog/v1/seatlog.proto", import.meta.url);
const RETRYABLE_STATUSES = ["OVERLOADED", "NO_QUORUM", "OUTCOME_UNKNOWN"];
const MAX_ATTEMPTS = 5;
const CALL_TIMEOUT_MS = 4000;
const OWNER = 42;

const [address, seatText = "1"] = process.argv.slice(2);
if (!/^.+:\d+$/.test(address) || !/^\d{1,9}$/.test(seatText)) {
  console.error(`usage: node purchase.js HOST:PORT [SEAT], got '${process.argv.slice(2).join(" ")}'`);
  process.exit(2);
}

const definition = loadSync(fileURLToPath(PROTO_URL), { longs: String, enums: String, defaults: true });
const { SeatLog } = grpc.loadPackageDefinition(definition).seatlog.v1;
const metadata = new grpc.Metadata();
let credentials = grpc.credentials.createInsecure();
const securityDirectory = process.env.SEATLOG_SECURITY_DIR;
if (securityDirectory) {
  credentials = grpc.credentials.createSsl(readFileSync(join(securityDirectory, "ca.pem")));
  const [token] = readFileSync(join(securityDirectory, "client-token"), "utf8").trim().split(/\s/);
  metadata.set("authorization", `Bearer ${token}`);
}
const client = new SeatLog(address, credentials);

function callMethod(name, request) {
  return promisify(client[name]).call(client, request, metadata, { deadline: Date.now() + CALL_TIMEOUT_MS });
}

// A UUIDv7 is 48 bits of Unix milliseconds, the version digit, then random bits as in a UUIDv4.
function createRequestId() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

// Every attempt repeats the request ID, so the command executes at most once.
async function submitCommand(command) {
  const requestId = createRequestId();
  let mayExecute = false;
  let result;
  for (let attempt = 1; attempt <= MAX_ATTEMPTS; attempt++) {
    if (result) await sleep(result.retryAfterMs ?? 200);
    result = await callMethod("submit", { requestId, ...command }).catch((error) => {
      if ([grpc.status.INVALID_ARGUMENT, grpc.status.UNAUTHENTICATED].includes(error.code)) throw error;
      console.error(`attempt ${attempt}: ${error.message}`);
      return { status: "OUTCOME_UNKNOWN" };
    });
    if (!RETRYABLE_STATUSES.includes(result.status)) return result.status;
    mayExecute ||= result.status === "OUTCOME_UNKNOWN";
  }
  // A refusal covers only its own attempt.
  return mayExecute ? "OUTCOME_UNKNOWN" : result.status;
}

try {
  const seat = Number(seatText);
  for (const command of [{ operation: "HOLD", ttlMs: 600_000 }, { operation: "PURCHASE" }]) {
    const status = await submitCommand({ ...command, seats: [seat], owner: OWNER });
    if (status !== "OK") throw new Error(`${command.operation}: ${status}`);
    console.log(`${command.operation}: ${status}`);
  }
  const { state, owner } = await callMethod("getSeat", { seat });
  console.log(`seat ${seat}: ${state}, owner ${owner}`);
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
} finally {
  client.close();
}
