"""TLS handshakes that a fork does not interrupt. It would copy OpenSSL's locks as held, and the child would hang."""

import contextlib
import http.client
import os
import selectors
import ssl
import threading
import time
from collections.abc import Iterator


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


def open_tls_connection(host: str, port: int, context: ssl.SSLContext, timeout_s: float) -> http.client.HTTPConnection:
    """Waits for the network between the steps, so a silent replica delays no fork."""
    connection = http.client.HTTPSConnection(host, port, timeout=timeout_s, context=context)
    try:
        http.client.HTTPConnection.connect(connection)
        connection.sock.setblocking(False)
        with _guard.exclude_forks():
            connection.sock = context.wrap_socket(connection.sock, server_hostname=host, do_handshake_on_connect=False)
        deadline_s = time.monotonic() + timeout_s
        while event := _advance_handshake(connection.sock):
            with selectors.DefaultSelector() as selector:
                selector.register(connection.sock, event)
                if not selector.select(deadline_s - time.monotonic()):
                    raise TimeoutError(f"the TLS handshake took over {timeout_s} s")
    except BaseException:
        connection.close()
        raise
    return connection


def _advance_handshake(tls_socket: ssl.SSLSocket) -> int:
    """Returns the event of selectors that the next step needs, or 0 after the last."""
    try:
        with _guard.exclude_forks():
            tls_socket.do_handshake()
    except ssl.SSLWantReadError:
        return selectors.EVENT_READ
    except ssl.SSLWantWriteError:
        return selectors.EVENT_WRITE
    return 0
