import dataclasses
import urllib.parse
from collections.abc import Callable, Sequence
from os import PathLike
from typing import Literal, Self, TypeVar

from seatlog._attempt import Answer, HttpCall, Refusal, UnusableId
from seatlog._failover import Failover
from seatlog._json import convert_to_camel_case, format_json, parse_json
from seatlog._replica import HttpResponse
from seatlog.errors import UnavailableError
from seatlog.request_id import create_request_id, get_request_time_ms
from seatlog.types import (
    Cart,
    CartItem,
    CartPage,
    CartRef,
    ChangePage,
    EventInfo,
    Executed,
    Ownership,
    Refused,
    Result,
    Seat,
    SeatMap,
    SectionLayout,
    SectionMap,
    SoldCart,
    StaleAnswer,
    Unknown,
    UnknownStatus,
)

T = TypeVar("T")

_HOLD_VALIDITY_MS = 60_000
_MAX_WAIT_MS = 20_000


class SeatlogClient:
    """A command executes at most once, however many replicas it is sent to. Thread-safe, and usable after a fork.

    Every command takes a request_id, whose default is a new one. Pass that of an Unknown result, with the same
    arguments, to learn its outcome. With a version, a command fails unless the event or cart has that version.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        token: str | Callable[[], str] | None = None,
        ca_file: str | PathLike[str] | None = None,
        timeout_s: float = 10,
        hedge_delay_s: float = 0.25,
    ) -> None:
        """
        Args:
            endpoints: The replicas' HTTP URLs, nearest first. List a load balancer twice to hedge through it.
            token: A function is called for each request, so that the token can be rotated.
            ca_file: The cluster's ca.pem. Default: the system's authorities.
            timeout_s: The limit of a call with all its retries. Keep it below the cluster's retry window.
            hedge_delay_s: After this time without a response, the next replica also gets the request.
        """
        self._failover = Failover(endpoints, token, ca_file, timeout_s, hedge_delay_s)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._failover.close()

    def hold_seats(self, seats: Sequence[int], *, owner: int, ttl_ms: int, request_id: str | None = None) -> Result:
        return self._submit_seat_command("hold", request_id, seats=seats, owner=owner, ttl_ms=ttl_ms)

    def extend_seats(self, seats: Sequence[int], *, owner: int, ttl_ms: int, request_id: str | None = None) -> Result:
        return self._submit_seat_command("extend", request_id, seats=seats, owner=owner, ttl_ms=ttl_ms)

    def release_seats(self, seats: Sequence[int], *, owner: int, request_id: str | None = None) -> Result:
        return self._submit_seat_command("release", request_id, seats=seats, owner=owner)

    def purchase_seats(self, seats: Sequence[int], *, owner: int, request_id: str | None = None) -> Result:
        return self._submit_seat_command("purchase", request_id, seats=seats, owner=owner)

    def refund_seats(self, seats: Sequence[int], *, owner: int, request_id: str | None = None) -> Result:
        return self._submit_seat_command("refund", request_id, seats=seats, owner=owner)

    def create_event(
        self,
        event_id: int,
        sections: Sequence[SectionLayout],
        *,
        state: Literal["OPEN", "CLOSED"],
        opens_at_ms: int | None = None,
        limit_group: int | None = None,
        ticket_limit: int | None = None,
        max_carts: int | None = None,
        request_id: str | None = None,
    ) -> Result:
        return self._submit_command(
            "/v1/events",
            request_id,
            event_id=event_id,
            sections=sections,
            state=state,
            opens_at_ms=opens_at_ms,
            limit_group=limit_group,
            ticket_limit=ticket_limit,
            max_carts=max_carts,
        )

    def open_event(
        self,
        event_id: int,
        *,
        version: int | None = None,
        opens_at_ms: int | None = None,
        request_id: str | None = None,
    ) -> Result:
        return self._submit_command(
            f"/v1/events/{event_id:d}/open", request_id, version=version, opens_at_ms=opens_at_ms
        )

    def close_event(self, event_id: int, *, version: int | None = None, request_id: str | None = None) -> Result:
        return self._submit_command(f"/v1/events/{event_id:d}/close", request_id, version=version)

    def cancel_event(self, event_id: int, *, version: int | None = None, request_id: str | None = None) -> Result:
        return self._submit_command(f"/v1/events/{event_id:d}/cancel", request_id, version=version)

    def archive_event(self, event_id: int, *, version: int | None = None, request_id: str | None = None) -> Result:
        return self._submit_command(f"/v1/events/{event_id:d}/archive", request_id, version=version)

    def block_seats(
        self,
        event_id: int,
        items: Sequence[CartItem],
        *,
        channel: str,
        version: int | None = None,
        request_id: str | None = None,
    ) -> Result:
        return self._submit_command(
            f"/v1/events/{event_id:d}/block", request_id, items=items, channel=channel, version=version
        )

    def unblock_seats(
        self,
        event_id: int,
        items: Sequence[CartItem],
        *,
        channel: str,
        version: int | None = None,
        request_id: str | None = None,
    ) -> Result:
        return self._submit_command(
            f"/v1/events/{event_id:d}/unblock", request_id, items=items, channel=channel, version=version
        )

    def retire_limit_group(self, limit_group: int, *, request_id: str | None = None) -> Result:
        return self._submit_command(f"/v1/limit-groups/{limit_group:d}/retire", request_id)

    def import_carts(self, carts: Sequence[SoldCart], *, request_id: str | None = None) -> Result:
        return self._submit_command("/v1/imports", request_id, carts=carts)

    def hold_cart(
        self,
        cart_id: int,
        items: Sequence[CartItem],
        *,
        owner: int,
        ttl_ms: int,
        channel: str | None = None,
        not_after_ms: int | None = None,
        request_id: str | None = None,
    ) -> Result:
        """The hold fails after not_after_ms, by default 60 s after the time of the request ID."""
        if request_id is None:
            request_id = create_request_id()
        if not_after_ms is None:
            # It follows from the ID, so that a repeated call has the same payload.
            not_after_ms = get_request_time_ms(request_id) + _HOLD_VALIDITY_MS
        return self._submit_command(
            f"/v1/carts/{cart_id:d}/hold",
            request_id,
            items=items,
            owner=owner,
            ttl_ms=ttl_ms,
            channel=channel,
            not_after_ms=not_after_ms,
        )

    def extend_cart(self, cart: CartRef, *, version: int, ttl_ms: int, request_id: str | None = None) -> Result:
        return self._submit_cart_command("extend", cart, request_id, version=version, ttl_ms=ttl_ms)

    def release_cart(self, cart: CartRef, *, version: int | None = None, request_id: str | None = None) -> Result:
        return self._submit_cart_command("release", cart, request_id, version=version)

    def purchase_cart(self, cart: CartRef, *, version: int | None = None, request_id: str | None = None) -> Result:
        return self._submit_cart_command("purchase", cart, request_id, version=version)

    def refund_cart(self, cart: CartRef, *, version: int | None = None, request_id: str | None = None) -> Result:
        return self._submit_cart_command("refund", cart, request_id, version=version)

    def transfer_cart(self, cart: CartRef, *, version: int, new_owner: int, request_id: str | None = None) -> Result:
        return self._submit_cart_command("transfer", cart, request_id, version=version, new_owner=new_owner)

    def exchange_cart(
        self,
        cart: CartRef,
        items: Sequence[CartItem],
        *,
        version: int,
        channel: str | None = None,
        request_id: str | None = None,
    ) -> Result:
        return self._submit_cart_command("exchange", cart, request_id, items=items, version=version, channel=channel)

    def scan_cart(
        self, cart: CartRef, *, event: int | None = None, version: int | None = None, request_id: str | None = None
    ) -> Result:
        """event is optional if the cart has one event."""
        return self._submit_cart_command("scan", cart, request_id, event=event, version=version)

    def get_seat(self, seat: int) -> Seat:
        """A linearizable read."""
        return self._read_value(HttpCall(f"/v1/seats/{seat:d}", _create_parser(Seat, seat=seat)))

    def get_seat_map(self, *, first_seat: int | None = None, seat_count: int | None = None) -> SeatMap:
        path = _append_query("/v1/seat-map", first_seat=first_seat, seat_count=seat_count)
        return self._read_value(HttpCall(path, _parse_seat_map))

    def find_cart(self, cart: CartRef) -> Cart | None:
        """A linearizable read. Returns None unless the owner has this cart."""
        return self._find_value(
            Cart,
            _append_query(f"/v1/carts/{cart.cart_id:d}", owner=cart.owner, events=cart.events),
            cart_id=cart.cart_id,
            owner=cart.owner,
        )

    def find_event(self, event_id: int, *, max_staleness_ms: int | None = None) -> EventInfo | None:
        return self._find_value(
            EventInfo, _append_query(f"/v1/events/{event_id:d}", max_staleness_ms=max_staleness_ms), event_id=event_id
        )

    def find_section_map(
        self, event_id: int, section: int, *, max_staleness_ms: int | None = None
    ) -> SectionMap | None:
        path = _append_query(f"/v1/events/{event_id:d}/sections/{section:d}", max_staleness_ms=max_staleness_ms)
        return self._find_value(SectionMap, path, event_id=event_id)

    def list_carts(
        self, owner: int, *, after: int | None = None, limit: int | None = None, max_staleness_ms: int | None = None
    ) -> CartPage:
        """after is the next_after of the previous page."""
        path = _append_query(f"/v1/owners/{owner:d}/carts", after=after, limit=limit, max_staleness_ms=max_staleness_ms)
        return self._read_value(HttpCall(path, _create_parser(CartPage)))

    def read_changes(
        self,
        *,
        cursor: str | None = None,
        start: Literal["oldest"] | int | None = None,
        events: Sequence[int] | None = None,
        section: int | None = None,
        seats: Sequence[int] | None = None,
        limit: int | None = None,
        wait_ms: int = 0,
    ) -> ChangePage:
        """Returns one page of the successful changes after cursor, or else from start, or else from now."""
        # The caller's sequences may change before a retry.
        path = _append_query(
            "/v1/changes", cursor=cursor, event=events, section=section, seat=seats, limit=limit, **{"from": start}
        )

        def format_path(attempt_wait_ms: int) -> str:
            return f"{path}{'&' if '?' in path else '?'}{urllib.parse.urlencode({'waitMs': attempt_wait_ms})}"

        # The replica rejects a value out of range.
        is_wait_valid = 0 <= wait_ms <= _MAX_WAIT_MS
        return self._read_value(
            HttpCall(
                format_path(wait_ms),
                _create_parser(ChangePage),
                wait_s=wait_ms / 1000 if is_wait_valid else 0,
                format_retry_path=format_path if is_wait_valid else None,
                has_unbounded_response=True,
            )
        )

    def get_ownership(
        self, seat: int, *, event: int | None = None, section: int | None = None, time_ms: int | None = None
    ) -> Ownership:
        """Reads from the history who had a seat at a time. A numbered seat has no event and no section."""
        path = _append_query("/v1/ownership", seat=seat, event=event, section=section, time=time_ms)
        return self._read_value(HttpCall(path, _create_parser(Ownership)))

    def _submit_seat_command(self, operation: str, request_id: str | None, **fields: object) -> Result:
        return self._submit_command("/v1/commands", request_id, operation=operation, **fields)

    def _submit_cart_command(self, operation: str, cart: CartRef, request_id: str | None, **fields: object) -> Result:
        path = f"/v1/carts/{cart.cart_id:d}/{operation}"
        return self._submit_command(path, request_id, owner=cart.owner, events=cart.events, **fields)

    def _submit_command(self, path: str, given_id: str | None, **fields: object) -> Result:
        request_id = create_request_id() if given_id is None else given_id

        def parse_result(response: HttpResponse) -> Executed:
            result = parse_json(Executed, response.body)
            if result.request_id.lower() != request_id.lower():
                raise ValueError(f"requestId is {result.request_id}; expected {request_id}")
            return result

        end = self._failover.send_call(HttpCall(path, parse_result, format_json({"request_id": request_id, **fields})))
        if isinstance(end, Answer):
            return end.value
        if isinstance(end, Refusal):
            return Refused(request_id=request_id, status=end.status, retry_after_ms=end.retry_after_ms, cause=end.cause)
        status: UnknownStatus = end.status if isinstance(end, UnusableId) else "OUTCOME_UNKNOWN"
        return Unknown(request_id=request_id, status=status, cause=end.cause)

    def _find_value(self, value_type: type[T], path: str, **expected_fields: int) -> T | None:
        return self._read_value(
            HttpCall[T | None](path, _create_parser(value_type, **expected_fields), missing=Answer(None))
        )

    def _read_value(self, call: HttpCall[T]) -> T:
        end = self._failover.send_call(call)
        if not isinstance(end, Answer):
            raise UnavailableError(end.cause)
        return end.value


def _create_parser(value_type: type[T], **expected_fields: int) -> Callable[[HttpResponse], T]:
    def parse_response(response: HttpResponse) -> T:
        value = parse_json(value_type, response.body)
        for name, expected in expected_fields.items():
            if getattr(value, name) != expected:
                raise ValueError(f"{name} is {getattr(value, name)}; expected {expected}")
        if isinstance(value, StaleAnswer) and (age_ms := _read_cache_age_ms(response)):
            return dataclasses.replace(value, staleness_ms=value.staleness_ms + age_ms)
        return value

    return parse_response


def _read_cache_age_ms(response: HttpResponse) -> int:
    """Returns the time for which a proxy's cache has stored the response."""
    age = response.headers.get("age", "")
    return 1000 * int(age) if age.isdecimal() else 0


def _parse_seat_map(response: HttpResponse) -> SeatMap:
    return SeatMap(
        first_seat=int(response.headers["seatlog-first-seat"]),
        seat_count=int(response.headers["seatlog-seat-count"]),
        as_of_ms=int(response.headers["seatlog-as-of-ms"]),
        staleness_ms=int(response.headers["seatlog-staleness-ms"]) + _read_cache_age_ms(response),
        cursor=response.headers["seatlog-cursor"],
        states=response.body,
    )


def _append_query(path: str, **parameters: str | int | Sequence[int] | None) -> str:
    query = {
        convert_to_camel_case(name): value if isinstance(value, str | int) else ",".join(map(str, value))
        for name, value in parameters.items()
        if value is not None
    }
    return f"{path}?{urllib.parse.urlencode(query)}" if query else path
