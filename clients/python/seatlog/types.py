"""The values of requests and responses. Times are Unix milliseconds, and IDs are positive 64-bit integers."""

import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, TypeAlias

Status: TypeAlias = Literal[
    "OK",
    "SEAT_UNAVAILABLE",
    "NOT_HELD",
    "ALREADY_PURCHASED",
    "NOT_PURCHASED",
    "REQUEST_ID_CONFLICT",
    "REQUEST_EXPIRED",
    "ALREADY_REFUNDED",
    "ALREADY_SCANNED",
    "NOT_ON_SALE",
    "LIMIT_EXCEEDED",
    "VERSION_MISMATCH",
    "NOT_OWNER",
    "EVENTS_MISMATCH",
    "CART_EXISTS",
    "CART_NOT_FOUND",
    "CART_TOO_LARGE",
    "TOO_MANY_CARTS",
    "NOT_AFTER_PASSED",
    "NOT_AFTER_TOO_FAR",
    "EVENT_EXISTS",
    "EVENT_NOT_FOUND",
    "EVENT_CANCELLED",
    "EVENT_ARCHIVED",
    "SECTION_NOT_FOUND",
    "SEAT_NOT_FOUND",
    "NOT_BLOCKED",
    "TOO_MANY_CHANNELS",
    "CATALOG_FULL",
    "LIMIT_MISMATCH",
    "LIMIT_GROUP_NOT_FOUND",
    "LIMIT_GROUP_IN_USE",
    "LIMIT_GROUP_RETIRED",
    "REFUND_DENIED",
]
UnknownStatus: TypeAlias = Literal["OUTCOME_UNKNOWN", "REQUEST_EXPIRED", "REQUEST_ID_CONFLICT"]
SeatState: TypeAlias = Literal["FREE", "HELD", "SOLD"]
CartState: TypeAlias = Literal["HELD", "SOLD", "RELEASED", "REFUNDED", "EXPIRED"]
EventState: TypeAlias = Literal["OPEN", "CLOSED", "CANCELLED", "ARCHIVED"]
SectionKind: TypeAlias = Literal["SEATED", "GENERAL"]

_SEAT_STATES: tuple[SeatState, ...] = ("FREE", "HELD", "SOLD")


@dataclass(frozen=True, kw_only=True)
class CartItem:
    """Without first_seat, it asks for the best available run or for general admission."""

    event: int
    section: int
    count: int
    first_seat: int | None = None


@dataclass(frozen=True, kw_only=True)
class SectionLayout:
    kind: SectionKind
    capacity: int = 0
    row_length: int | None = None
    row_lengths: Sequence[int] = ()


@dataclass(frozen=True, kw_only=True)
class SoldCart:
    cart_id: int
    owner: int
    items: Sequence[CartItem]


@dataclass(frozen=True, kw_only=True)
class CartRef:
    """events must have all events of the cart."""

    cart_id: int
    owner: int
    events: Sequence[int]


@dataclass(frozen=True, kw_only=True)
class Executed:
    """Durable and ordered, whatever the status."""

    request_id: str
    status: Status
    expires_at_ms: int | None = None
    failed_seat: int | None = None
    version: int | None = None
    cart_state: CartState | None = None
    event_state: EventState | None = None
    opens_at_ms: int | None = None
    items: Sequence[CartItem] = ()
    freed_items: Sequence[CartItem] = ()
    cart_statuses: Sequence[Status] = ()
    time_ms: int | None = None
    failed_event: int | None = None
    failed_item: int | None = None

    def is_expired(self) -> bool:
        """Whether expires_at_ms, which is authoritative, has already passed on this machine's clock."""
        return self.expires_at_ms is not None and self.expires_at_ms <= time.time() * 1000


@dataclass(frozen=True, kw_only=True)
class Refused:
    """No attempt of this call will ever execute. It says nothing about an earlier call with the same request ID."""

    request_id: str
    status: Literal["OVERLOADED", "NO_QUORUM"]
    retry_after_ms: int
    cause: str


@dataclass(frozen=True, kw_only=True)
class Unknown:
    """The command may have executed, or may still execute.

    After OUTCOME_UNKNOWN, repeat the call with this request ID. After REQUEST_EXPIRED, that is futile: read the state,
    or use a new ID if a second execution is harmless. After REQUEST_ID_CONFLICT, repeat the first command unchanged.
    """

    request_id: str
    status: UnknownStatus = "OUTCOME_UNKNOWN"
    cause: str


Result: TypeAlias = Executed | Refused | Unknown


@dataclass(frozen=True, kw_only=True)
class Seat:
    seat: int
    state: SeatState
    owner: int | None = None
    expires_at_ms: int | None = None


@dataclass(frozen=True, kw_only=True)
class Cart(CartRef):
    """events includes the archived events, which have no items."""

    events: Sequence[int] = ()
    state: CartState
    version: int
    expires_at_ms: int | None = None
    items: Sequence[CartItem] = ()
    scanned_events: Sequence[int] = ()


@dataclass(frozen=True, kw_only=True)
class StaleAnswer:
    """It reflects every command through as_of_ms, which was staleness_ms ago when the replica or a cache answered."""

    as_of_ms: int
    staleness_ms: int


@dataclass(frozen=True, kw_only=True)
class SeatMap(StaleAnswer):
    """Consecutive numbered seats, for display. The change feed after cursor has every command that the map lacks."""

    first_seat: int
    seat_count: int
    cursor: str
    states: bytes = field(repr=False)

    def __post_init__(self) -> None:
        if len(self.states) != (self.seat_count + 3) // 4:
            raise ValueError(
                f"states has {len(self.states)} bytes; expected 2 bits for each of {self.seat_count} seats"
            )

    def get_state(self, seat: int) -> SeatState:
        index = seat - self.first_seat
        if not 0 <= index < self.seat_count:
            raise IndexError(f"seat is {seat}; expected {self.first_seat} to {self.first_seat + self.seat_count - 1}")
        return _SEAT_STATES[(self.states[index // 4] >> 2 * (index % 4)) & 3]


@dataclass(frozen=True, kw_only=True)
class Section(SectionLayout):
    section: int
    free: int
    held: int
    sold: int
    blocked: int


@dataclass(frozen=True, kw_only=True)
class EventInfo(StaleAnswer):
    event_id: int
    state: EventState
    version: int
    opens_at_ms: int | None = None
    limit_group: int | None = None
    ticket_limit: int | None = None
    sections: Sequence[Section] = ()


@dataclass(frozen=True, kw_only=True)
class SectionMap(StaleAnswer):
    """states has a letter per seat: F for free, H for held, S for sold and B for blocked."""

    event_id: int
    summary: Section
    states: str


@dataclass(frozen=True, kw_only=True)
class CartPage(StaleAnswer):
    carts: Sequence[Cart]
    next_after: int | None = None


@dataclass(frozen=True, kw_only=True)
class Ownership:
    """From request_id on, the fields describe the last command that changed the seat."""

    state: SeatState | Literal["BLOCKED"]
    owner: int | None = None
    at_ms: int
    request_id: str | None = None
    operation: str | None = None
    changed_at_ms: int | None = None
    cart_id: int | None = None
    expires_at_ms: int | None = None


@dataclass(frozen=True, kw_only=True)
class Change(Executed):
    """The fields of a command and of its result."""

    timestamp_ms: int
    operation: str
    owner: int | None = None
    new_owner: int | None = None
    seats: Sequence[int] = ()
    ttl_ms: int | None = None
    not_after_ms: int | None = None
    cart_id: int | None = None
    events: Sequence[int] = ()
    event: int | None = None
    event_id: int | None = None
    state: EventState | None = None
    limit_group: int | None = None
    ticket_limit: int | None = None
    max_carts: int | None = None
    channel: str | None = None
    keeps_seat_count: bool = False
    carts: Sequence[SoldCart] = ()
    transferred: bool = False
    sections: Sequence[SectionLayout] = ()


@dataclass(frozen=True, kw_only=True)
class ChangePage:
    """Save cursor together with the effects of the changes."""

    changes: Sequence[Change]
    cursor: str
    cursor_ms: int
    has_more: bool
    staleness_ms: int
