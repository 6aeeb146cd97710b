/** A positive 64-bit ID. A response has a bigint only where a number would be rounded. */
export type Id = number | bigint;

export type Status =
  | "OK"
  | "SEAT_UNAVAILABLE"
  | "NOT_HELD"
  | "ALREADY_PURCHASED"
  | "NOT_PURCHASED"
  | "REQUEST_ID_CONFLICT"
  | "REQUEST_EXPIRED"
  | "ALREADY_REFUNDED"
  | "ALREADY_SCANNED"
  | "NOT_ON_SALE"
  | "LIMIT_EXCEEDED"
  | "VERSION_MISMATCH"
  | "NOT_OWNER"
  | "EVENTS_MISMATCH"
  | "CART_EXISTS"
  | "CART_NOT_FOUND"
  | "CART_TOO_LARGE"
  | "TOO_MANY_CARTS"
  | "NOT_AFTER_PASSED"
  | "NOT_AFTER_TOO_FAR"
  | "EVENT_EXISTS"
  | "EVENT_NOT_FOUND"
  | "EVENT_CANCELLED"
  | "EVENT_ARCHIVED"
  | "SECTION_NOT_FOUND"
  | "SEAT_NOT_FOUND"
  | "NOT_BLOCKED"
  | "TOO_MANY_CHANNELS"
  | "CATALOG_FULL"
  | "LIMIT_MISMATCH"
  | "LIMIT_GROUP_NOT_FOUND"
  | "LIMIT_GROUP_IN_USE"
  | "LIMIT_GROUP_RETIRED"
  | "REFUND_DENIED";

export type SeatState = "FREE" | "HELD" | "SOLD";
export type CartState = "HELD" | "SOLD" | "RELEASED" | "REFUNDED" | "EXPIRED";
export type EventState = "OPEN" | "CLOSED" | "CANCELLED" | "ARCHIVED";

/** Durable and ordered, whatever the status. */
export interface Executed {
  readonly outcome: "executed";
  readonly requestId: string;
  readonly status: Status;
  /** When a hold ends. It is authoritative, and can already be in the past. */
  readonly expiresAtMs?: number;
  readonly failedSeat?: number;
  readonly version?: number;
  readonly cartState?: CartState;
  readonly eventState?: EventState;
  readonly opensAtMs?: number;
  readonly items?: readonly CartItem[];
  readonly freedItems?: readonly CartItem[];
  /** After importCarts: one per cart. */
  readonly cartStatuses?: readonly Status[];
  readonly timeMs?: number;
  readonly failedEvent?: Id;
  /** An index into the command's items. */
  readonly failedItem?: number;
}

/** No attempt of this call will ever execute. It says nothing about an earlier call with the same request ID. */
export interface Refused {
  readonly outcome: "refused";
  readonly requestId: string;
  readonly status: "OVERLOADED" | "NO_QUORUM";
  readonly retryAfterMs: number;
  readonly cause: string;
}

/**
 * The command may have executed, or may still execute. After OUTCOME_UNKNOWN, repeat the call with this request ID.
 * After REQUEST_EXPIRED, that is futile: read the state, or use a new ID if a second execution is harmless. After
 * REQUEST_ID_CONFLICT, repeat the first command unchanged.
 */
export interface Unknown {
  readonly outcome: "unknown";
  readonly requestId: string;
  readonly status: "OUTCOME_UNKNOWN" | "REQUEST_EXPIRED" | "REQUEST_ID_CONFLICT";
  readonly cause: string;
}

export type Result = Executed | Refused | Unknown;

export interface Command {
  /** Default: a new one. Pass the ID of an unknown result, with the same fields, to learn its outcome. */
  readonly requestId?: string;
}

export interface SeatCommand extends Command {
  readonly seats: readonly number[];
  readonly owner: Id;
}

export interface EventCommand extends Command {
  readonly eventId: Id;
  /** If given, the command fails unless the event has this version. */
  readonly version?: number;
}

export interface ChannelCommand extends EventCommand {
  readonly channel: string;
  readonly items: readonly (Omit<CartItem, "event"> & { readonly event?: Id })[];
}

export interface NewEvent extends Command {
  readonly eventId: Id;
  readonly state: "OPEN" | "CLOSED";
  readonly opensAtMs?: number;
  readonly limitGroup?: Id;
  readonly ticketLimit?: number;
  readonly maxCarts?: number;
  readonly sections: readonly SectionLayout[];
}

export interface SectionLayout {
  readonly kind: "SEATED" | "GENERAL";
  readonly capacity?: number;
  readonly rowLength?: number;
  readonly rowLengths?: readonly number[];
}

/** Without `firstSeat`, it asks for the best available run or for general admission. */
export interface CartItem {
  readonly event: Id;
  readonly section: number;
  readonly count: number;
  readonly firstSeat?: number;
}

export interface CartContent {
  readonly cartId: Id;
  readonly owner: Id;
  readonly items: readonly CartItem[];
}

export interface CartHold extends Command, CartContent {
  readonly ttlMs: number;
  readonly channel?: string;
  /** The hold fails after this time. Default: 60 s after the time of the request ID. */
  readonly notAfterMs?: number;
}

export interface CartRef {
  readonly cartId: Id;
  readonly owner: Id;
  /** All events of the cart. */
  readonly events: readonly Id[];
}

export interface CartCommand extends Command, CartRef {
  /** If given, the command fails unless the cart has this version. */
  readonly version?: number;
}

/** The version keeps a late repetition from changing the cart again. */
export interface VersionedCartCommand extends CartCommand {
  readonly version: number;
}

export interface Seat {
  readonly seat: number;
  readonly state: SeatState;
  readonly owner?: Id;
  readonly expiresAtMs?: number;
}

/** Its `events` include the archived ones, which have no `items`. */
export interface Cart extends CartRef {
  readonly state: CartState;
  readonly version: number;
  readonly expiresAtMs?: number;
  readonly items?: readonly CartItem[];
  readonly scannedEvents?: readonly Id[];
}

export interface StaleRead {
  /** A replica whose state is older does not answer. */
  readonly maxStalenessMs?: number;
}

export interface StaleAnswer {
  /** The answer reflects every command through this Unix time. */
  readonly asOfMs: number;
  readonly stalenessMs: number;
}

export interface Section extends SectionLayout {
  readonly section: number;
  readonly capacity: number;
  readonly free: number;
  readonly held: number;
  readonly sold: number;
  readonly blocked: number;
}

export interface EventInfo extends StaleAnswer {
  readonly eventId: Id;
  readonly state: EventState;
  readonly version: number;
  readonly opensAtMs?: number;
  readonly limitGroup?: Id;
  readonly ticketLimit?: number;
  readonly sections: readonly Section[];
}

export interface SectionMap extends StaleAnswer {
  readonly eventId: Id;
  readonly summary: Section;
  /** A letter per seat: F for free, H for held, S for sold and B for blocked. Empty for general admission. */
  readonly states: string;
}

export interface CartPage extends StaleAnswer {
  readonly carts: readonly Cart[];
  /** The `after` of the next page, if there is one. */
  readonly nextAfter?: Id;
}

export interface OwnershipQuery {
  /** A numbered seat has no event and no section. */
  readonly event?: Id;
  readonly section?: number;
  readonly seat: number;
  /** Unix milliseconds. Default: the latest. */
  readonly time?: number;
}

/** From `requestId` on, the fields describe the last command that changed the seat. */
export interface Ownership {
  readonly state: SeatState | "BLOCKED";
  readonly owner?: Id;
  readonly atMs: number;
  readonly requestId?: string;
  readonly operation?: string;
  readonly changedAtMs?: number;
  readonly cartId?: Id;
  readonly expiresAtMs?: number;
}

export interface ChangeQuery {
  readonly cursor?: string;
  /** Instead of a cursor: "oldest", or a Unix time in milliseconds. Default: now. */
  readonly from?: "oldest" | number;
  readonly event?: readonly Id[];
  readonly section?: number;
  readonly seat?: readonly number[];
  readonly limit?: number;
  /** For how long to wait for a first change. */
  readonly waitMs?: number;
}

/** The fields of a command and of its result. */
export interface Change extends Omit<Executed, "outcome"> {
  readonly timestampMs: number;
  readonly operation: string;
  readonly owner?: Id;
  readonly newOwner?: Id;
  readonly seats?: readonly number[];
  readonly cartId?: Id;
  readonly eventId?: Id;
  readonly [field: string]: unknown;
}

export interface ChangePage {
  readonly changes: readonly Change[];
  /** Save it together with the effects of the changes. */
  readonly cursor: string;
  readonly cursorMs: number;
  readonly hasMore: boolean;
  readonly stalenessMs: number;
}
