// Answers each line of ClientConformanceTest with one line. The arguments are the endpoints.
import { createInterface } from "node:readline";
import { InvalidRequestError, SeatlogClient, UnavailableError } from "../src/index.js";

const client = new SeatlogClient({ endpoints: process.argv.slice(2) });
// A command must not be what moves the consumer to another replica.
const consumer = new SeatlogClient({ endpoints: process.argv.slice(2) });
let cursor: string | undefined;

async function runOperation([operation, seat, owner, requestId]: string[]): Promise<string> {
  if (operation === "hold") {
    const result = await client.holdSeats({ seats: [Number(seat)], owner: Number(owner), ttlMs: 600_000, requestId });
    return `${result.outcome} ${result.status}`;
  }
  if (operation === "read") return (await client.getSeat(Number(seat))).state;
  const page = await consumer.readChanges({ ...(cursor ? { cursor } : { from: "oldest" }), waitMs: 500 });
  cursor = page.cursor;
  return page.changes.flatMap((change) => change.seats ?? []).join(" ");
}

for await (const line of createInterface({ input: process.stdin })) {
  try {
    console.log(await runOperation(line.split(" ")));
  } catch (error) {
    if (!(error instanceof InvalidRequestError || error instanceof UnavailableError)) throw error;
    console.log(error instanceof InvalidRequestError ? "invalid" : "unavailable");
  }
}
client.close();
consumer.close();
