// Holds a seat, purchases it and reads it back. Usage: node purchase.js HOST:PORT[,HOST:PORT...] [SEAT]
// For a cluster with TLS, set SEATLOG_SECURITY_DIR to the directory with ca.pem and client-token.
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { isIP } from "node:net";
import { join } from "node:path";
import { checkServerIdentity } from "node:tls";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { submitHedged } from "./hedge.js";

const PROTO_URL = new URL("../../service/api/src/main/proto/seatlog/v1/seatlog.proto", import.meta.url);
const CALL_TIMEOUT_MS = 4000;
const FINAL_CODES = [grpc.status.INVALID_ARGUMENT, grpc.status.UNAUTHENTICATED, grpc.status.PERMISSION_DENIED];
const OWNER = 42;

const [addressList = "", seatText = "1"] = process.argv.slice(2);
const addresses = addressList.split(",");
if (!addresses.every((address) => /^.+:\d+$/.test(address)) || !/^\d{1,9}$/.test(seatText)) {
  console.error(`usage: node purchase.js HOST:PORT[,HOST:PORT...] [SEAT], got '${process.argv.slice(2).join(" ")}'`);
  process.exit(2);
}

const definition = loadSync(fileURLToPath(PROTO_URL), { longs: String, enums: String, defaults: true });
const { SeatLog } = grpc.loadPackageDefinition(definition).seatlog.v1;
const metadata = new grpc.Metadata();
const securityDirectory = process.env.SEATLOG_SECURITY_DIR;
if (securityDirectory) {
  const [token] = readFileSync(join(securityDirectory, "client-token"), "utf8").trim().split(/\s/);
  metadata.set("authorization", `Bearer ${token}`);
}
const clients = addresses.map(createClient);

function createClient(address) {
  if (!securityDirectory) {
    return new SeatLog(address, grpc.credentials.createInsecure());
  }
  const host = address.replace(/^\[|]?:\d+$/g, "");
  const credentials = grpc.credentials.createSsl(readFileSync(join(securityDirectory, "ca.pem")), null, null, {
    checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
  });
  // Node.js 26 rejects an IP address as the TLS server name. The certificate must still name the address.
  return new SeatLog(address, credentials, isIP(host) ? { "grpc.ssl_target_name_override": "seatlog" } : {});
}

// Every attempt repeats the request, ID included, so a command executes at most once.
function callMethod(name, request) {
  return submitHedged(clients, (client) =>
    promisify(client[name])
      .call(client, request, metadata, { deadline: Date.now() + CALL_TIMEOUT_MS })
      .catch((error) => {
        // A proxy can fail with any code after it has forwarded the call.
        const isFromReplica = error.metadata?.get("seatlog-response").length > 0;
        if (isFromReplica && FINAL_CODES.includes(error.code)) throw error;
        console.error(`${client.getChannel().getTarget()}: ${error.message}`);
        return { status: "OUTCOME_UNKNOWN" };
      }),
  );
}

// A UUIDv7 is 48 bits of Unix milliseconds, the version digit, then random bits as in a UUIDv4.
function createRequestId() {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

try {
  const seat = Number(seatText);
  for (const command of [{ operation: "HOLD", ttlMs: 600_000 }, { operation: "PURCHASE" }]) {
    const { status } = await callMethod("submit", { requestId: createRequestId(), ...command, seats: [seat], owner: OWNER });
    if (status !== "OK") throw new Error(`${command.operation}: ${status}`);
    console.log(`${command.operation}: ${status}`);
  }
  const { status, state, owner } = await callMethod("getSeat", { seat });
  if (status) throw new Error(`GetSeat: ${status}`);
  console.log(`seat ${seat}: ${state}, owner ${owner}`);
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}
// An attempt at a silent replica would keep the process alive until its deadline.
process.exit();
