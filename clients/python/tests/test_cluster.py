"""ClientLibrariesTest starts the cluster, and passes its URLs and the process ID of the first replica."""

import dataclasses
import os
import re
import signal
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from seatlog import (
    CartItem,
    CartRef,
    Change,
    Executed,
    InvalidRequestError,
    Result,
    Seat,
    SeatlogClient,
    SectionLayout,
    SoldCart,
    create_request_id,
)

# The test of the Node.js client uses other seats and IDs of the same cluster.
LARGE_ID = 2**63 - 2
TTL_MS = 600_000


def require_success(result: Result) -> Executed:
    assert isinstance(result, Executed) and result.status == "OK", result
    return result


def get_version(result: Result) -> int:
    version = require_success(result).version
    assert version is not None, result
    return version


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.05)


class ClusterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(SeatlogClient(os.environ["SEATLOG_ENDPOINTS"].split(","), timeout_s=40))

    def test_commands_on_numbered_seats(self) -> None:
        client = self.client
        result = require_success(
            client.hold_seats([11, 12], owner=LARGE_ID, ttl_ms=TTL_MS, request_id=create_request_id())
        )
        self.assertFalse(result.is_expired())
        self.assertEqual(
            client.hold_seats([11, 12], owner=LARGE_ID, ttl_ms=TTL_MS, request_id=result.request_id), result
        )
        self.assertEqual(client.hold_seats([11, 12], owner=LARGE_ID, ttl_ms=TTL_MS).status, "SEAT_UNAVAILABLE")
        require_success(client.extend_seats([11, 12], owner=LARGE_ID, ttl_ms=TTL_MS))
        require_success(client.purchase_seats([12], owner=LARGE_ID))
        self.assertEqual(client.get_seat(12), Seat(seat=12, state="SOLD", owner=LARGE_ID))
        wait_until(lambda: client.get_seat_map(first_seat=11).get_state(12) == "SOLD")
        seat_map = client.get_seat_map(first_seat=11, seat_count=3)
        self.assertEqual([seat_map.get_state(11), seat_map.get_state(13)], ["HELD", "FREE"])
        self.assertRaises(IndexError, seat_map.get_state, 10)
        require_success(client.release_seats([11], owner=LARGE_ID))
        require_success(client.refund_seats([12], owner=LARGE_ID))
        self.assertRaisesRegex(InvalidRequestError, "seat is -1", client.get_seat, -1)
        wait_until(lambda: len(client.read_changes(start="oldest", seats=[12]).changes) == 4)
        change = client.read_changes(start="oldest", seats=[12]).changes[0]
        self.assertEqual((change.operation, change.seats, change.owner), ("hold", (11, 12), LARGE_ID))
        self.assertEqual(client.get_ownership(12, time_ms=change.timestamp_ms).owner, LARGE_ID)

    def test_commands_on_events_and_carts(self) -> None:
        client = self.client
        event = LARGE_ID

        def create_items(count: int, first_seat: int | None = None) -> tuple[CartItem]:
            return (CartItem(event=event, section=0, count=count, first_seat=first_seat),)

        sections = [SectionLayout(kind="SEATED", capacity=8, row_length=4)]
        require_success(client.create_event(event, sections, state="CLOSED", limit_group=11, ticket_limit=8))
        require_success(client.open_event(event))
        require_success(client.block_seats(event, create_items(1, 7), channel="press"))
        require_success(client.import_carts([SoldCart(cart_id=11, owner=11, items=create_items(1, 0))]))

        cart = CartRef(cart_id=12, owner=11, events=[event])
        hold = require_success(client.hold_cart(12, create_items(2), owner=11, ttl_ms=TTL_MS))
        self.assertEqual(hold.items, create_items(2, 1))
        version = get_version(client.extend_cart(cart, version=get_version(hold), ttl_ms=TTL_MS))
        require_success(client.exchange_cart(cart, create_items(2, 4), version=version))
        require_success(client.transfer_cart(cart, version=get_version(client.purchase_cart(cart)), new_owner=12))
        transferred = CartRef(cart_id=12, owner=12, events=[event])
        require_success(client.scan_cart(transferred))
        self.assertIsNone(client.find_cart(cart))
        found = client.find_cart(transferred)
        assert found is not None
        self.assertEqual(found.scanned_events, (event,))
        self.assertEqual(client.find_cart(found), found)

        require_success(client.hold_cart(13, create_items(1), owner=11, ttl_ms=TTL_MS))
        require_success(client.release_cart(CartRef(cart_id=13, owner=11, events=[event])))
        require_success(client.refund_cart(CartRef(cart_id=11, owner=11, events=[event])))
        wait_until(lambda: (section := client.find_section_map(event, 0)) and section.states == "FFFFSSFB")
        wait_until(lambda: [owned.cart_id for owned in client.list_carts(12, limit=5).carts] == [12])
        wait_until(lambda: (info := client.find_event(event)) and info.sections[0].sold == 2)
        self.assertIsNone(client.find_event(999))

        require_success(client.unblock_seats(event, create_items(1, 7), channel="press"))
        require_success(client.close_event(event))
        require_success(client.cancel_event(event))
        require_success(client.archive_event(event))
        require_success(client.retire_limit_group(11))
        changes: dict[str, Change] = {}
        page = client.read_changes(start="oldest", events=[event])
        while "archiveEvent" not in changes:
            changes.update((change.operation, change) for change in page.changes)
            page = client.read_changes(cursor=page.cursor, events=[event], wait_ms=50)
        self.assertEqual((changes["createEvent"].limit_group, changes["createEvent"].ticket_limit), (11, 8))
        self.assertEqual((changes["scan"].events, changes["scan"].event), ((event,), event))

    def test_change_has_every_field_of_the_schema(self) -> None:
        schema = (Path(__file__).parents[3] / "service/api/src/main/proto/seatlog/v1/catalog.proto").read_text()
        messages = schema[schema.index("message CatalogRequest {") : schema.index("message CatalogRequestBatch")]
        messages = re.sub(r"oneof command {.*?}", "", messages, flags=re.DOTALL)
        # Only reads and refusals have the last two, and the feed has neither.
        expected_names = set(re.findall(r"(\w+) = \d+;", messages)) - {"scanned_events", "retry_after_ms"}
        self.assertLessEqual(expected_names, {field.name for field in dataclasses.fields(Change)})

    def test_every_sale_executes_once_while_the_nearest_replica_is_killed(self) -> None:
        """A second execution would give SEAT_UNAVAILABLE, ALREADY_PURCHASED or CART_EXISTS, and a lost one NOT_HELD."""
        client = self.client
        sale_ids = range(500, 692)
        require_success(client.create_event(2, [SectionLayout(kind="GENERAL", capacity=len(sale_ids))], state="OPEN"))

        def run_sale(sale_id: int) -> None:
            if sale_id == sale_ids[len(sale_ids) // 2]:
                os.kill(int(os.environ["SEATLOG_REPLICA_PID"]), signal.SIGKILL)
            require_success(client.hold_seats([sale_id], owner=sale_id, ttl_ms=TTL_MS))
            require_success(client.purchase_seats([sale_id], owner=sale_id))
            require_success(
                client.hold_cart(sale_id, [CartItem(event=2, section=0, count=1)], owner=sale_id, ttl_ms=TTL_MS)
            )
            require_success(client.purchase_cart(CartRef(cart_id=sale_id, owner=sale_id, events=[2])))
            self.assertEqual(client.get_seat(sale_id), Seat(seat=sale_id, state="SOLD", owner=sale_id))

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(run_sale, sale_ids))
        wait_until(lambda: (info := client.find_event(2)) and info.sections[0].sold == len(sale_ids))
