"""TLS handshakes that a fork does not interrupt. It would copy OpenSSL's locks as held, and the child would hang."""

import contextlib
import functools
import http.client
import os
import selectors
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, cast


class _ForkGuard:
    """Lets any number of threads compute a step of a handshake, or one fork."""

    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._condition = threading.Condition()
        self._step_count = 0
        self._fork_count = 0

    @contextlib.contextmanager
    def exclude_forks(self) -> Iterator[None]:
        with self._condition:
            self._condition.wait_for(lambda: self._fork_count == 0)
            self._step_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._step_count -= 1
                self._condition.notify_all()

    def begin_fork(self) -> None:
        with self._condition:
            self._fork_count += 1
            self._condition.wait_for(lambda: self._step_count == 0)

    def end_fork(self) -> None:
        with self._condition:
            self._fork_count -= 1
            self._condition.notify_all()


_guard = _ForkGuard()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_guard.begin_fork, after_in_parent=_guard.end_fork, after_in_child=_guard.reset_state)


class _GuardedSocket(ssl.SSLSocket):
    """The handshake ends with the session tickets, which the first read processes."""

    _has_read = False

    def read(self, len: int = 1024, buffer: Any = None) -> Any:
        if self._has_read:
            return super().read(len, buffer)
        result = self.run_steps(functools.partial(super().read, len, buffer))
        self._has_read = True
        return result

    def run_steps(self, operation: Callable[[], Any]) -> Any:
        """Waits for the network between the steps, so a silent replica delays no fork."""
        timeout_s = self.gettimeout() or 0.0
        deadline_s = time.monotonic() + timeout_s
        self.setblocking(False)
        try:
            while True:
                try:
                    with _guard.exclude_forks():
                        return operation()
                except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                    if timeout_s == 0:
                        raise
                    event = selectors.EVENT_READ if isinstance(error, ssl.SSLWantReadError) else selectors.EVENT_WRITE
                with selectors.DefaultSelector() as selector:
                    selector.register(self, event)
                    if not selector.select(deadline_s - time.monotonic()):
                        raise TimeoutError(f"no TLS input within {timeout_s} s")
        finally:
            self.settimeout(timeout_s)


def open_tls_connection(host: str, port: int, context: ssl.SSLContext, timeout_s: float) -> http.client.HTTPConnection:
    context.sslsocket_class = _GuardedSocket
    connection = http.client.HTTPSConnection(host, port, timeout=timeout_s, context=context)
    try:
        http.client.HTTPConnection.connect(connection)
        with _guard.exclude_forks():
            connection.sock = context.wrap_socket(connection.sock, server_hostname=host, do_handshake_on_connect=False)
        cast(_GuardedSocket, connection.sock).run_steps(connection.sock.do_handshake)
    except BaseException:
        connection.close()
        raise
    return connection
