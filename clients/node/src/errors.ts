/** A command that fails with one of these errors has changed nothing. */
export class SeatlogError extends Error {
  override name = this.constructor.name;
}

/** The message names the field and the value. */
export class InvalidRequestError extends SeatlogError {}

/** No replica accepts the token or its scopes, or has a trusted certificate. */
export class AccessDeniedError extends SeatlogError {}

/** No replica answered a read in time. */
export class UnavailableError extends SeatlogError {}

/** No replica retains the changes after the cursor, or at the requested time. */
export class CursorExpiredError extends SeatlogError {}
