import { InvalidRequestError } from "./errors.js";

const ID_FIELDS = new Set(
  "owner newOwner cartId eventId event events scannedEvents failedEvent limitGroup nextAfter".split(" "),
);

/** Like JSON.stringify, but it writes a bigint as a number. */
export function formatJson(value: unknown, field = "body"): string {
  if (Array.isArray(value)) {
    return `[${value.map((element, index) => formatJson(element, `${field}[${index}]`)).join(",")}]`;
  }
  if (typeof value === "object" && value !== null) {
    const properties = Object.entries(value)
      .filter(([, child]) => child !== undefined)
      .map(([name, child]) => `${JSON.stringify(name)}:${formatJson(child, name)}`);
    return `{${properties.join(",")}}`;
  }
  return typeof value === "number" || typeof value === "bigint" ? formatInteger(value, field) : JSON.stringify(value);
}

/** A number beyond 2^53 may already be rounded to another owner's ID. */
export function formatInteger(value: number | bigint, field: string): string {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new InvalidRequestError(`${field} is ${value}; expected an integer below 2^53, or a bigint`);
  }
  return value.toString();
}

/** An ID becomes a bigint only if a number would round it. */
export function parseJson(body: Buffer): unknown {
  // Release 0.5.0 does not quote the owners of numbered seats.
  const text = body.toString().replace(/"owner":(\d{16,})/g, '"owner":"$1"');
  return JSON.parse(text, (name, value: unknown) => (ID_FIELDS.has(name) ? convertIds(value) : value));
}

function convertIds(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(convertIds);
  if (typeof value !== "string") return value;
  return Number.isSafeInteger(Number(value)) ? Number(value) : BigInt(value);
}
