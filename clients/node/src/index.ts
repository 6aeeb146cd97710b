export { SeatlogClient, isExpired } from "./client.js";
export {
  AccessDeniedError,
  CursorExpiredError,
  InvalidRequestError,
  SeatlogError,
  UnavailableError,
} from "./errors.js";
export type { ClientOptions } from "./failover.js";
export { createRequestId } from "./request-id.js";
export { SeatMap } from "./seat-map.js";
export type * from "./types.js";
