import contextlib
import functools
import http.client
import math
import ssl
import threading
import time
import urllib.parse
from collections import OrderedDict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Literal

from seatlog._handshake import open_tls_connection

# A TLS handshake costs more than a request, so a burst reuses connections while their number grows.
_MAX_OPENING_CONNECTIONS = 32
_CONNECT_TIMEOUT_S = 4.0
_MAX_IDLE_CONNECTIONS = 256
# A firewall drops an idle connection without notice, and each attempt on one would wait for its timeout.
_MAX_IDLE_S = 5.0
_LARGE_RESPONSE_BYTES = 65_536
_MAX_READ_BYTES = 1 << 20


@dataclass(frozen=True)
class HttpResponse:
    status_code: int
    headers: http.client.HTTPMessage
    body: bytes


@dataclass(frozen=True)
class TransportFailure:
    """The stages unsent and untrusted mean that no byte of the request has left this process."""

    error: Exception
    stage: Literal["unsent", "untrusted", "sent"]


@dataclass(frozen=True, eq=False)
class HttpRequest:
    """The callbacks run in the thread of a connection."""

    path: str
    # A POST has one, and a GET has none.
    body: bytes | None
    headers: Mapping[str, str]
    # Limits the time without input, once the request is sent.
    timeout_s: float
    on_result: Callable[[HttpResponse | TransportFailure], None]
    on_sent: Callable[[], None] = lambda: None
    # Follows each input of a large response, with its received and total bytes. False cancels it.
    on_progress: Callable[[int, int | None], bool] = lambda *_: True


class Replica:
    """The persistent connections to one URL, and the requests that wait for one.

    Thread-safe through atomic operations of its collections. With hundreds of threads, a lock would form a convoy:
    each new owner first waits for the interpreter's lock.
    """

    def __init__(self, endpoint: str, tls_context: ssl.SSLContext) -> None:
        self.url = urllib.parse.urlsplit(endpoint)
        if self.url.scheme not in ("http", "https") or not self.url.hostname:
            raise ValueError(f"endpoint is {endpoint!r}; expected a URL such as https://10.0.0.1:7000")
        # Until this value of time.monotonic(), other replicas are preferred.
        self.suspected_until_s = 0.0
        # The value of time.monotonic() at the last answer that arrived during a backlog.
        self.backlog_answer_s = -math.inf
        self.address = (self.url.hostname, self.url.port or (443 if self.url.scheme == "https" else 80))
        self._tls_context = tls_context
        # With the value of time.monotonic() at their last use.
        self._idle_connections: list[tuple[http.client.HTTPConnection, float]] = []
        self._queued_requests: OrderedDict[HttpRequest, None] = OrderedDict()
        self._opening_permits: list[None] = [None] * _MAX_OPENING_CONNECTIONS
        self._is_closed = False

    def has_backlog(self) -> bool:
        """Whether more requests wait than connections can be opened at once."""
        return len(self._queued_requests) > _MAX_OPENING_CONNECTIONS

    def enqueue_request(self, request: HttpRequest) -> None:
        """Sends the request on the first connection that is free."""
        self._queued_requests[request] = None
        self._dispatch_requests()

    def withdraw_request(self, request: HttpRequest) -> bool:
        """Returns True if the request was still queued. It is then never sent, and has no result."""
        return self._queued_requests.pop(request, True) is None

    def _take_request(self) -> HttpRequest | None:
        try:
            return self._queued_requests.popitem(last=False)[0]
        except KeyError:
            return None

    def _dispatch_requests(self) -> None:
        """Follows each addition of a request, an idle connection or a permit, so that none of them is overlooked."""
        while self._queued_requests and (connection := self._take_idle_connection()):
            request = self._take_request()
            if request is None:
                self._release_connection(connection)
                continue
            try:
                _start_thread(functools.partial(self._serve_requests, connection, request))
            except RuntimeError as error:
                self._release_connection(connection)
                request.on_result(TransportFailure(error, "unsent"))
        if _MAX_OPENING_CONNECTIONS - len(self._opening_permits) < len(self._queued_requests):
            self._start_opening()

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        with contextlib.suppress(IndexError):
            while True:
                connection, used_at_s = self._idle_connections.pop()
                if time.monotonic() - used_at_s < _MAX_IDLE_S and not _is_closed_by_peer(connection):
                    return connection
                connection.close()
        return None

    def _release_connection(self, connection: http.client.HTTPConnection) -> None:
        if len(self._idle_connections) >= _MAX_IDLE_CONNECTIONS:
            connection.close()
        else:
            self._idle_connections.append((connection, time.monotonic()))
        if self._is_closed:
            self.close()

    def _start_opening(self) -> None:
        try:
            self._opening_permits.pop()
        except IndexError:
            return
        try:
            _start_thread(self._open_connection)
        except RuntimeError as error:
            # The process is at its limit of threads.
            self._fail_opening(error)

    def _open_connection(self) -> None:
        try:
            if self.url.scheme == "https":
                connection = open_tls_connection(*self.address, self._tls_context, _CONNECT_TIMEOUT_S)
            else:
                connection = http.client.HTTPConnection(*self.address, timeout=_CONNECT_TIMEOUT_S)
                connection.connect()
        except (OSError, ValueError, http.client.HTTPException) as error:
            self._fail_opening(error)
            self._dispatch_requests()
            return
        self._opening_permits.append(None)
        self._serve_requests(connection, self._take_request_or_release(connection))

    def _fail_opening(self, error: Exception) -> None:
        """Unless nothing listens, only one request fails, since the other connections may work."""
        self._opening_permits.append(None)
        is_untrusted = isinstance(error, ssl.SSLCertVerificationError)
        for _ in range(len(self._queued_requests) if isinstance(error, ConnectionRefusedError) else 1):
            if request := self._take_request():
                request.on_result(TransportFailure(error, "untrusted" if is_untrusted else "unsent"))

    def _serve_requests(self, connection: http.client.HTTPConnection, request: HttpRequest | None) -> None:
        while request:
            request.on_sent()
            result = self._send_request(connection, request)
            # The connection is released first, so that the caller's next request finds it.
            next_request = self._take_request_or_release(connection) if connection.sock else None
            request.on_result(result)
            request = next_request

    def _take_request_or_release(self, connection: http.client.HTTPConnection) -> HttpRequest | None:
        request = self._take_request()
        if request is None:
            self._release_connection(connection)
        self._dispatch_requests()
        return request

    def _send_request(
        self, connection: http.client.HTTPConnection, request: HttpRequest
    ) -> HttpResponse | TransportFailure:
        """Leaves connection.sock at None unless the connection is reusable."""
        method = "GET" if request.body is None else "POST"
        try:
            connection.sock.settimeout(request.timeout_s)
            connection.request(method, self.url.path.rstrip("/") + request.path, request.body, request.headers)
            # An open response would block the connection, or keep its socket open.
            with connection.getresponse() as response:
                return HttpResponse(response.status, response.headers, _read_body(response, request))
        except (OSError, ValueError, http.client.HTTPException) as error:
            connection.close()
            return TransportFailure(error, "sent")

    def close(self) -> None:
        self._is_closed = True
        with contextlib.suppress(IndexError):
            while True:
                self._idle_connections.pop()[0].close()


def _read_body(response: http.client.HTTPResponse, request: HttpRequest) -> bytes:
    total_bytes = response.length
    if total_bytes is not None and total_bytes <= _LARGE_RESPONSE_BYTES:
        return response.read()
    body = bytearray()
    while chunk := response.read1(_MAX_READ_BYTES):
        body += chunk
        if (total_bytes or len(body)) > _LARGE_RESPONSE_BYTES and not request.on_progress(len(body), total_bytes):
            raise ConnectionAbortedError("cancelled")
    if total_bytes and len(body) < total_bytes:
        raise http.client.IncompleteRead(b"", total_bytes - len(body))
    return bytes(body)


def _is_closed_by_peer(connection: http.client.HTTPConnection) -> bool:
    """An unused TLS connection is also readable because of session tickets, which a read consumes."""
    connection.sock.setblocking(False)
    try:
        connection.sock.recv(1)
    except (BlockingIOError, ssl.SSLWantReadError):
        return False
    except OSError:
        pass
    return True


def _start_thread(function: Callable[[], None]) -> None:
    threading.Thread(target=function, name="seatlog-connection", daemon=True).start()
