import contextlib
import copy
import functools
import json
import ssl
import threading
import time
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from typing import Any

from seatlog._replica import HttpRequest, HttpResponse, Replica, TransportFailure

_FIRST_QUERY_DELAY_S = 1.0
_QUERY_INTERVAL_S = 10.0

_Address = tuple[str, int]


def _read_address(member: Mapping[str, Any]) -> _Address:
    return member["host"].lower(), member["httpPort"]


class MemberList:
    """The replicas of a client, which follow the members of the cluster. Thread-safe."""

    def __init__(self, endpoints: Sequence[str], tls_context: ssl.SSLContext) -> None:
        self.replicas = [Replica(endpoint, tls_context) for endpoint in endpoints]
        # Makes a replica of an earlier epoch refuse the request.
        self.epoch_headers: Mapping[str, str] = {}
        self._tls_context = tls_context
        self._lock = threading.Lock()
        # The addresses that have been members. Any other endpoint can be a proxy or a read replica, and stays.
        self._member_addresses: set[_Address] = set()
        # The caller has left out the members with lower IDs on purpose.
        self._first_new_id: int | None = None
        self._cluster_id = ""
        self._epoch = 0
        self._query_at_s = time.monotonic() + _FIRST_QUERY_DELAY_S
        self._is_closed = False

    def copy_without_connections(self) -> "MemberList":
        """Takes no lock, which a thread of the parent process may have held."""
        members = copy.copy(self)
        members.replicas = [Replica(replica.url.geturl(), self._tls_context) for replica in self.replicas]
        members._lock = threading.Lock()
        return members

    def query_if_due(self, headers: Mapping[str, str]) -> None:
        """Asks every endpoint in the background, since any one can be dead, cut off, a reader or a proxy."""
        # Every call gets here, so waiting for the lock would form a convoy. A later call repeats the check.
        if not self._lock.acquire(blocking=False):
            return
        try:
            if time.monotonic() < self._query_at_s:
                return
            self._query_at_s = time.monotonic() + _FIRST_QUERY_DELAY_S
        finally:
            self._lock.release()
        for source in self.replicas:
            on_result = functools.partial(self._handle_result, source)
            source.enqueue_request(HttpRequest("/v1/members", None, headers, _QUERY_INTERVAL_S, on_result))

    def _handle_result(self, source: Replica, result: HttpResponse | TransportFailure) -> None:
        if isinstance(result, TransportFailure) or result.status_code == HTTPStatus.SERVICE_UNAVAILABLE:
            return
        with self._lock:
            self._query_at_s = time.monotonic() + _QUERY_INTERVAL_S
            if result.status_code == HTTPStatus.OK and "seatlog-response" in result.headers and not self._is_closed:
                # A malformed answer changes no replica, and the next query follows anyway.
                with contextlib.suppress(ValueError, KeyError, TypeError):
                    self._apply_response(source, json.loads(result.body))

    def _apply_response(self, source: Replica, response: Mapping[str, Any]) -> None:
        cluster_id, epoch = response["clusterId"], response["epoch"]
        if epoch == 0 or (cluster_id == self._cluster_id and epoch < self._epoch):
            return
        self._cluster_id, self._epoch = cluster_id, epoch
        self.epoch_headers = {} if epoch == 1 else {"seatlog-min-epoch": f"{cluster_id}/{epoch}"}
        if _read_address(response["self"]) != source.address:
            # The client is behind a proxy, or uses other names.
            return

        ids_by_address = {_read_address(member): member["id"] for member in response["members"]}
        if self._first_new_id is None:
            # After an earlier change, a list of endpoints may be outdated. A single one is a choice.
            self._first_new_id = 0 if epoch > 1 and len(self.replicas) > 1 else max(ids_by_address.values()) + 1
        self._member_addresses |= {source.address, *ids_by_address}
        removed_addresses = self._member_addresses - ids_by_address.keys()
        listed_addresses = {replica.address for replica in self.replicas}
        has_member = not listed_addresses.isdisjoint(ids_by_address)
        added = [
            Replica(f"{source.url.scheme}://{f'[{host}]' if ':' in host else host}:{port}", self._tls_context)
            for (host, port), member_id in ids_by_address.items()
            if (host, port) not in listed_addresses and (member_id >= self._first_new_id or not has_member)
        ]
        for replica in self.replicas:
            if replica.address in removed_addresses:
                replica.close()
        self.replicas = [replica for replica in self.replicas if replica.address not in removed_addresses] + added

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for replica in self.replicas:
                replica.close()
