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

# A TLS handshake costs more than a request, so a burst reuses connections while their number grows.
_MAX_OPENING_CONNECTIONS = 32
_CONNECT_TIMEOUT_S = 4.0
_MAX_IDLE_CONNECTIONS = 256
# A firewall drops an idle connection without notice, and each attempt on one would wait for its timeout.
_MAX_IDLE_S = 5.0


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


class Replica:
    """The persistent connections to one URL, and the requests that wait for one. Thread-safe."""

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
        self._lock = threading.Lock()
        # With the value of time.monotonic() at their last use.
        self._idle_connections: list[tuple[http.client.HTTPConnection, float]] = []
        self._queued_requests: OrderedDict[HttpRequest, None] = OrderedDict()
        self._opening_count = 0
        self._is_closed = False

    def has_backlog(self) -> bool:
        """Whether more requests wait than connections can be opened at once."""
        return len(self._queued_requests) > _MAX_OPENING_CONNECTIONS

    def enqueue_request(self, request: HttpRequest) -> None:
        """Sends the request on the first connection that is free."""
        with self._lock:
            connection = self._take_idle_connection()
            if connection is None:
                self._queued_requests[request] = None
        if connection is None:
            self._start_opening()
        else:
            _start_thread(lambda: self._serve_requests(connection, request))

    def withdraw_request(self, request: HttpRequest) -> bool:
        """Returns True if the request was still queued. It is then never sent, and has no result."""
        with self._lock:
            is_queued = request in self._queued_requests
            self._queued_requests.pop(request, None)
            return is_queued

    def _take_request(self) -> HttpRequest | None:
        return self._queued_requests.popitem(last=False)[0] if self._queued_requests else None

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        while self._idle_connections:
            connection, used_at_s = self._idle_connections.pop()
            if time.monotonic() - used_at_s < _MAX_IDLE_S and not _is_closed_by_peer(connection):
                return connection
            connection.close()
        return None

    def _start_opening(self) -> None:
        with self._lock:
            if self._opening_count >= min(len(self._queued_requests), _MAX_OPENING_CONNECTIONS):
                return
            self._opening_count += 1
        try:
            _start_thread(self._open_connection)
        except RuntimeError as error:
            # The process is at its limit of threads.
            self._fail_opening(error)

    def _open_connection(self) -> None:
        try:
            connection = (
                http.client.HTTPSConnection(*self.address, timeout=_CONNECT_TIMEOUT_S, context=self._tls_context)
                if self.url.scheme == "https"
                else http.client.HTTPConnection(*self.address, timeout=_CONNECT_TIMEOUT_S)
            )
            connection.connect()
        except (OSError, ValueError, http.client.HTTPException) as error:
            self._fail_opening(error)
            self._start_opening()
            return
        with self._lock:
            self._opening_count -= 1
            request = self._take_request_or_release(connection)
        self._start_opening()
        self._serve_requests(connection, request)

    def _fail_opening(self, error: Exception) -> None:
        """Only one request fails, since the other connections may work."""
        with self._lock:
            self._opening_count -= 1
            request = self._take_request()
        if request:
            is_untrusted = isinstance(error, ssl.SSLCertVerificationError)
            request.on_result(TransportFailure(error, "untrusted" if is_untrusted else "unsent"))

    def _serve_requests(self, connection: http.client.HTTPConnection, request: HttpRequest | None) -> None:
        while request:
            request.on_sent()
            result = self._send_request(connection, request)
            # The connection is released first, so that the caller's next request finds it.
            with self._lock:
                next_request = self._take_request_or_release(connection) if connection.sock else None
            request.on_result(result)
            request = next_request

    def _take_request_or_release(self, connection: http.client.HTTPConnection) -> HttpRequest | None:
        if request := self._take_request():
            return request
        if self._is_closed or len(self._idle_connections) >= _MAX_IDLE_CONNECTIONS:
            connection.close()
        else:
            self._idle_connections.append((connection, time.monotonic()))
        return None

    def _send_request(
        self, connection: http.client.HTTPConnection, request: HttpRequest
    ) -> HttpResponse | TransportFailure:
        """Leaves connection.sock at None unless the connection is reusable."""
        method = "GET" if request.body is None else "POST"
        try:
            connection.sock.settimeout(request.timeout_s)
            connection.request(method, self.url.path.rstrip("/") + request.path, request.body, request.headers)
            response = connection.getresponse()
            return HttpResponse(response.status, response.headers, response.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            connection.close()
            return TransportFailure(error, "sent")

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            while self._idle_connections:
                self._idle_connections.pop()[0].close()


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
