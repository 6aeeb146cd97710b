import http.client
import selectors
import ssl
import threading
import time
import urllib.parse
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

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


class Replica:
    """The persistent connections to one URL. Thread-safe."""

    def __init__(self, endpoint: str, tls_context: ssl.SSLContext) -> None:
        self.url = urllib.parse.urlsplit(endpoint)
        if self.url.scheme not in ("http", "https") or not self.url.hostname:
            raise ValueError(f"endpoint is {endpoint!r}; expected a URL such as https://10.0.0.1:7000")
        # Until this value of time.monotonic(), other replicas are preferred.
        self.suspected_until_s = 0.0
        self.address = (self.url.hostname, self.url.port or (443 if self.url.scheme == "https" else 80))
        self._tls_context = tls_context
        self._lock = threading.Lock()
        # With the value of time.monotonic() at their last use.
        self._idle_connections: list[tuple[http.client.HTTPConnection, float]] = []
        self._is_closed = False

    def send_request(
        self, path: str, body: bytes | None, headers: Mapping[str, str], timeout_s: float
    ) -> HttpResponse | TransportFailure:
        """Sends a POST if there is a body, and otherwise a GET. timeout_s limits the time without input."""
        try:
            connection = self._take_idle_connection() or self._open_connection(timeout_s)
        except OSError as error:
            return TransportFailure(error, "untrusted" if isinstance(error, ssl.SSLCertVerificationError) else "unsent")
        try:
            connection.sock.settimeout(timeout_s)
            connection.request("GET" if body is None else "POST", self.url.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            result = HttpResponse(response.status, response.headers, response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return TransportFailure(error, "sent")
        with self._lock:
            if self._is_closed or response.will_close or len(self._idle_connections) >= _MAX_IDLE_CONNECTIONS:
                connection.close()
            else:
                self._idle_connections.append((connection, time.monotonic()))
        return result

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        with self._lock:
            while self._idle_connections:
                connection, used_at_s = self._idle_connections.pop()
                # An idle connection is readable only if the replica has closed it.
                with selectors.DefaultSelector() as selector:
                    selector.register(connection.sock, selectors.EVENT_READ)
                    if time.monotonic() - used_at_s < _MAX_IDLE_S and not selector.select(0):
                        return connection
                connection.close()
        return None

    def _open_connection(self, timeout_s: float) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(*self.address, timeout=timeout_s, context=self._tls_context)
            if self.url.scheme == "https"
            else http.client.HTTPConnection(*self.address, timeout=timeout_s)
        )
        connection.connect()
        return connection

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            while self._idle_connections:
                self._idle_connections.pop()[0].close()
