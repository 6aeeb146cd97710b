import contextlib
import json
import os
import socket
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TypeAlias
from unittest import mock

from seatlog import (
    AccessDeniedError,
    CartRef,
    CursorExpiredError,
    InvalidRequestError,
    Refused,
    Result,
    SeatlogClient,
    UnavailableError,
    Unknown,
)

Script: TypeAlias = Callable[[BaseHTTPRequestHandler, str], object]


def create_script(status_code: int, is_marked: bool = True, **fields: object) -> Script:
    def send_response(handler: BaseHTTPRequestHandler, request_id: str) -> None:
        handler.send_response_only(status_code)
        if is_marked:
            handler.send_header("Seatlog-Response", "1")
        handler.end_headers()
        handler.wfile.write(json.dumps({"requestId": request_id, **fields}).encode())

    return send_response


EXECUTE = create_script(200, status="OK")
REFUSE = create_script(429, status="OVERLOADED", retryAfterMs=1)
REJECT = create_script(400, error="owner is 0")
DENY = create_script(401, error="wrong token")
FAILURES: dict[str, Script] = {
    "a proxy's 504": create_script(504, is_marked=False, error="upstream timeout"),
    "a proxy's 400": create_script(400, is_marked=False, error="bad request"),
    "a proxy's 503": create_script(503, is_marked=False, status="NO_QUORUM"),
    "a proxy's 200": create_script(200, is_marked=False, status="NOT_HELD"),
    "another command's result": create_script(200, requestId="other", status="NOT_HELD"),
    "an unknown outcome": create_script(504, status="OUTCOME_UNKNOWN"),
    "a closed connection": lambda *_: None,
    "silence": lambda handler, _: handler.rfile.read(1),
}


def create_slow_page(part_count: int, sent_parts: list[int], delay_s: float = 0, stalls: bool = False) -> Script:
    """Sends a page of the feed in parts of 70 KB, one each 100 ms."""

    def send_page(handler: BaseHTTPRequestHandler, _: str) -> None:
        end = json.dumps({"changes": [], "cursor": "c", "cursorMs": 0, "hasMore": False, "stalenessMs": 0}).encode()
        time.sleep(delay_s)
        handler.send_response_only(200)
        handler.send_header("Seatlog-Response", "1")
        handler.send_header("Content-Length", str(part_count * 70_000 + len(end)))
        handler.end_headers()
        with contextlib.suppress(OSError):
            for index in range(part_count):
                handler.wfile.write(b" " * 70_000)
                sent_parts.append(index)
                time.sleep(0.1)
            handler.rfile.read(1) if stalls else handler.wfile.write(end)

    return send_page


def hold_seat(client: SeatlogClient) -> Result:
    return client.hold_seats([1], owner=1, ttl_ms=1000)


class FailoverTest(unittest.TestCase):
    def setUp(self) -> None:
        self.answer_members_query = create_script(404)

    def start_replica(self, script: Script | None, received_bodies: list[bytes]) -> ThreadingHTTPServer:
        test = self

        class Handler(BaseHTTPRequestHandler):
            def handle_request(self) -> None:
                if self.path == "/v1/members":
                    test.answer_members_query(self, "")
                    return
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                received_bodies.append(body)
                if script:
                    script(self, json.loads(body)["requestId"] if body else "")

            do_GET = do_POST = handle_request  # noqa: N815

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.addCleanup(server.server_close)
        if script:
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            self.addCleanup(server.shutdown)
        return server

    def connect_client(self, *scripts: Script | None, timeout_s: float = 20) -> SeatlogClient:
        """A script of None is a replica that does not listen."""
        self.received_bodies: list[bytes] = []
        servers = [self.start_replica(script, self.received_bodies) for script in scripts]
        for script, server in zip(scripts, servers, strict=True):
            if script is None:
                server.server_close()
        endpoints = [f"http://127.0.0.1:{server.server_port}" for server in servers]
        return self.enterContext(SeatlogClient(endpoints, timeout_s=timeout_s, hedge_delay_s=0.2))

    def test_repeats_the_same_request_at_the_next_replica(self) -> None:
        for name, failure in FAILURES.items():
            with self.subTest(name):
                self.assertEqual(self.connect_client(failure, EXECUTE).hold_cart(1, [], owner=1, ttl_ms=1).status, "OK")
                self.assertEqual(len(set(self.received_bodies)), 1)

    def test_expired_request_id_is_unknown_unless_an_open_attempt_has_the_result(self) -> None:
        expire = create_script(200, status="REQUEST_EXPIRED")
        has_expired = threading.Event()

        def expire_and_notify(handler: BaseHTTPRequestHandler, request_id: str) -> None:
            expire(handler, request_id)
            has_expired.set()

        def execute_late(handler: BaseHTTPRequestHandler, request_id: str) -> None:
            has_expired.wait()
            time.sleep(0.2)
            EXECUTE(handler, request_id)

        result = hold_seat(self.connect_client(expire))
        self.assertEqual((type(result), result.status), (Unknown, "REQUEST_EXPIRED"))
        self.assertEqual(hold_seat(self.connect_client(execute_late, expire_and_notify)).status, "OK")

    def test_refuses_the_calls_that_get_no_connection_and_opens_few_at_once(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=256))
        client = self.enterContext(SeatlogClient([f"https://127.0.0.1:{listener.getsockname()[1]}"], timeout_s=0.5))
        with ThreadPoolExecutor(200) as executor:
            self.assertEqual({type(result) for result in executor.map(hold_seat, [client] * 200)}, {Refused})
        listener.setblocking(False)
        with self.assertRaises(BlockingIOError):
            for _ in range(100):
                self.enterContext(listener.accept()[0])

    def test_receives_one_copy_of_a_large_response(self) -> None:
        sent_parts: list[int] = []
        # The second replica is asked before the first has begun.
        client = self.connect_client(*[create_slow_page(20, sent_parts, delay_s=0.3)] * 4)
        self.assertEqual(client.read_changes().cursor, "c")
        self.assertLess(len(sent_parts), 35)

    def test_passes_a_page_of_the_feed_that_takes_longer_than_the_timeout(self) -> None:
        self.assertEqual(self.connect_client(create_slow_page(30, []), timeout_s=2).read_changes().cursor, "c")

    def test_leaves_a_replica_whose_large_response_stalls(self) -> None:
        client = self.connect_client(create_slow_page(1, [], stalls=True), create_slow_page(1, []))
        self.assertEqual(client.read_changes().cursor, "c")

    def test_passes_two_replicas_whose_large_responses_are_too_slow(self) -> None:
        sent_parts: list[int] = []
        slow_page = create_slow_page(1000, sent_parts)
        client = self.connect_client(slow_page, slow_page, create_slow_page(1, []))
        self.assertEqual(client.read_changes().cursor, "c")
        self.assertLess(len(sent_parts), 500)

    def test_backs_off_while_an_outcome_is_unknown(self) -> None:
        result = hold_seat(self.connect_client(FAILURES["an unknown outcome"], timeout_s=3))
        self.assertIsInstance(result, Unknown)
        self.assertLessEqual(len(self.received_bodies), 5)

    def test_ignores_the_response_to_another_read(self) -> None:
        client = self.connect_client(*(create_script(200, seat=seat, state="FREE") for seat in (2, 1)))
        self.assertEqual(client.get_seat(1).seat, 1)

    def test_reuses_a_connection_neither_after_a_fork_nor_after_a_long_pause(self) -> None:
        ports = []

        def execute_and_keep_alive(handler: BaseHTTPRequestHandler, request_id: str) -> None:
            ports.append(handler.client_address[1])
            body = json.dumps({"requestId": request_id, "status": "OK"})
            head = f"HTTP/1.1 200 OK\r\nSeatlog-Response: 1\r\nContent-Length: {len(body)}\r\n\r\n"
            handler.wfile.write((head + body).encode())
            handler.close_connection = False

        client = self.connect_client(execute_and_keep_alive)
        hold_seat(client)
        if (child_id := os.fork()) == 0:
            try:
                hold_seat(client)
            finally:
                os._exit(0)
        os.waitpid(child_id, 0)
        hold_seat(client)
        with mock.patch("seatlog._replica._MAX_IDLE_S", 0):
            hold_seat(client)
        self.assertEqual([port == ports[0] for port in ports], [True, False, True, False])

        with mock.patch("seatlog._replica._start_thread", side_effect=RuntimeError("can't start new thread")):
            self.assertIsInstance(hold_seat(client), Refused)

    def test_fork_copies_no_lock_of_a_handshake(self) -> None:
        self.check_fork_during("do_handshake")

    def test_fork_copies_no_lock_of_the_read_that_gets_the_session_tickets(self) -> None:
        with mock.patch("ssl.SSLSocket.do_handshake"), mock.patch("ssl.SSLSocket.sendall"):
            self.check_fork_during("read")

    @unittest.expectedFailure
    def test_fork_copies_no_lock_of_a_call_in_another_thread(self) -> None:
        with mock.patch("ssl.SSLSocket.do_handshake"):
            self.check_fork_during("sendall")

    def check_fork_during(self, method_name: str) -> None:
        """handshake_lock stands for the locks that OpenSSL takes without the interpreter's lock."""
        handshake_lock, is_connecting, has_forked = threading.Lock(), threading.Event(), threading.Event()

        def compute_under_lock(*_: object) -> None:
            with handshake_lock:
                is_connecting.set()
                # A fork that waits for this step ends it by the timeout.
                has_forked.wait(1)
            raise ConnectionResetError

        port = self.start_replica(EXECUTE, []).server_port
        with (
            SeatlogClient([f"https://127.0.0.1:{port}"], timeout_s=2) as client,
            mock.patch(f"ssl.SSLSocket.{method_name}", side_effect=compute_under_lock),
            ThreadPoolExecutor(1) as pool,
        ):
            pool.submit(hold_seat, client)
            is_connecting.wait()
            if (child_id := os.fork()) == 0:
                os._exit(int(handshake_lock.locked()))
            has_forked.set()
        self.assertEqual(os.waitpid(child_id, 0)[1], 0)

    def test_learns_the_members_although_the_first_endpoint_is_dead(self) -> None:
        dead, refusing, executing = (self.start_replica(script, []) for script in (None, REFUSE, EXECUTE))
        dead.server_close()
        members = [
            {"id": index, "host": "127.0.0.1", "httpPort": server.server_port}
            for index, server in enumerate((refusing, executing))
        ]
        self.answer_members_query = create_script(200, clusterId="c", epoch=3, self=members[0], members=members)

        endpoints = [f"http://127.0.0.1:{server.server_port}" for server in (dead, refusing)]
        with SeatlogClient(endpoints) as client, mock.patch("seatlog._failover._SUSPICION_S", 0):
            self.assertTrue(any(hold_seat(client).status == "OK" for _ in range(20)))

    def test_moves_from_a_removed_member_to_its_successor_and_names_the_epoch_there(self) -> None:
        min_epochs = []

        def execute_and_record(handler: BaseHTTPRequestHandler, request_id: str) -> None:
            min_epochs.append(handler.headers["seatlog-min-epoch"])
            EXECUTE(handler, request_id)

        ports = [self.start_replica(script, []).server_port for script in (REFUSE, execute_and_record)]
        removed, successor = ({"id": index, "host": "127.0.0.1", "httpPort": port} for index, port in enumerate(ports))
        self.answer_members_query = create_script(200, clusterId="c", epoch=3, self=removed, members=[successor])

        with SeatlogClient([f"http://127.0.0.1:{ports[0]}"]) as client:
            for _ in range(200):
                if hold_seat(client).status == "OK":
                    break
                time.sleep(0.05)
        self.assertEqual(min_epochs, ["c/3"])

    def test_stays_unknown_although_the_others_refuse_and_reject(self) -> None:
        for name, failure in FAILURES.items():
            with self.subTest(name):
                self.assertIsInstance(
                    hold_seat(self.connect_client(failure, REFUSE, REJECT, DENY, timeout_s=0.6)), Unknown
                )

    def test_prefers_the_replica_that_answered(self) -> None:
        requests: list[str] = []

        def stay_silent(handler: BaseHTTPRequestHandler, request_id: str) -> None:
            requests.append(request_id)
            handler.rfile.read(1)

        client = self.connect_client(stay_silent, EXECUTE)
        hold_seat(client)
        hold_seat(client)
        self.assertEqual(len(requests), 1)

    def test_is_refused_if_every_replica_refuses_or_does_not_listen(self) -> None:
        self.assertIsInstance(hold_seat(self.connect_client(REFUSE, None)), Refused)
        self.assertEqual(len(self.received_bodies), 3)

    def test_tries_another_replica_after_a_wrong_token_but_not_after_invalid_input(self) -> None:
        self.assertEqual(hold_seat(self.connect_client(DENY, EXECUTE)).status, "OK")
        self.assertRaises(AccessDeniedError, hold_seat, self.connect_client(DENY, DENY))
        self.assertRaisesRegex(InvalidRequestError, "owner is 0", hold_seat, self.connect_client(REJECT, EXECUTE))

    def test_waits_for_an_earlier_attempt_after_a_rejection(self) -> None:
        def delay_script(script: Script) -> Script:
            def send_late_response(handler: BaseHTTPRequestHandler, request_id: str) -> None:
                time.sleep(0.5)
                script(handler, request_id)

            return send_late_response

        self.assertEqual(hold_seat(self.connect_client(delay_script(EXECUTE), REJECT)).status, "OK")
        self.assertRaises(InvalidRequestError, hold_seat, self.connect_client(delay_script(REFUSE), REJECT))

    def test_cursor_has_expired_only_if_every_replica_says_so(self) -> None:
        expire = create_script(410, error="expired")
        self.assertRaises(CursorExpiredError, self.connect_client(expire, expire).read_changes, cursor="a")
        self.assertRaises(UnavailableError, self.connect_client(expire, REFUSE).read_changes, cursor="a")

    def test_reader_without_a_feed_does_not_hide_an_expired_cursor(self) -> None:
        expire, lack_feed = create_script(410, error="expired"), create_script(501, error="no feed")
        self.assertRaises(CursorExpiredError, self.connect_client(lack_feed, expire, lack_feed).read_changes)
        self.assertRaisesRegex(UnavailableError, "OVERLOADED", self.connect_client(lack_feed, REFUSE).read_changes)
        self.assertRaisesRegex(UnavailableError, "no feed", self.connect_client(lack_feed).read_changes)

    def test_hedge_of_a_long_poll_does_not_repeat_its_wait(self) -> None:
        paths: list[str] = []

        def send_page(handler: BaseHTTPRequestHandler, request_id: str) -> None:
            paths.append(handler.path)
            create_slow_page(0, [])(handler, request_id)

        self.connect_client(send_page).read_changes(cursor="a", wait_ms=300)
        seats = [1]
        self.connect_client(lambda *_: seats.append(2), send_page).read_changes(seats=seats)
        self.connect_client(FAILURES["silence"], send_page).read_changes(cursor="a", wait_ms=300)
        queries = [path.removeprefix("/v1/changes?") for path in paths]
        self.assertEqual(queries, ["cursor=a&waitMs=300", "seat=1&waitMs=0", "cursor=a&waitMs=0"])

    def test_long_poll_avoids_a_silent_replica_beyond_its_suspicion(self) -> None:
        paths: list[str] = []

        def stay_silent(handler: BaseHTTPRequestHandler, _: str) -> None:
            paths.append(handler.path)
            handler.rfile.read(1)

        client = self.connect_client(stay_silent, create_slow_page(0, []))
        with mock.patch("seatlog._failover._SUSPICION_S", 0):
            client.read_changes(cursor="first", wait_ms=1)
            client.read_changes(cursor="second", wait_ms=5000)
        self.assertNotIn("second", "".join(paths))

    def test_adds_the_age_in_a_cache_to_staleness_ms(self) -> None:
        def send_cached_response(handler: BaseHTTPRequestHandler, _: str) -> None:
            handler.send_response_only(200)
            handler.send_header("Age", "2")
            for name in ("Response", "First-Seat", "Seat-Count", "As-Of-Ms", "Staleness-Ms", "Cursor"):
                handler.send_header(f"Seatlog-{name}", "1")
            handler.end_headers()
            event = {"eventId": 7, "state": "OPEN", "version": 1, "asOfMs": 1, "stalenessMs": 1}
            handler.wfile.write(b"0" if handler.path == "/v1/seat-map" else json.dumps(event).encode())

        client = self.connect_client(send_cached_response)
        event = client.find_event(7)
        self.assertEqual((event and event.staleness_ms, client.get_seat_map().staleness_ms), (2001, 2001))

    def test_404_of_a_proxy_is_no_missing_cart(self) -> None:
        client = self.connect_client(create_script(404, is_marked=False, error="not found"), timeout_s=0.3)
        self.assertRaises(UnavailableError, client.find_cart, CartRef(cart_id=1, owner=1, events=[1]))

    def test_call_waits_for_no_lock_of_its_client(self) -> None:
        """Hundreds of threads would form a convoy at such a lock."""
        endpoint = f"http://127.0.0.1:{self.start_replica(EXECUTE, []).server_port}"
        locks = [threading.Lock() for _ in range(16)]
        with (
            mock.patch("threading.Lock", side_effect=locks),
            mock.patch("seatlog._members._FIRST_QUERY_DELAY_S", 0),
        ):
            client = SeatlogClient([endpoint], timeout_s=20)
        self.enterContext(client)

        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as held_locks:
            for lock in locks:
                held_locks.enter_context(lock)
            self.assertEqual(pool.submit(hold_seat, client).result(timeout=30).status, "OK")

    def test_rejects_a_token_without_tls(self) -> None:
        self.assertRaisesRegex(ValueError, "expected https", SeatlogClient, ["http://seats.example"], token="secret")
