import contextlib
import math
import os
import queue
import random
import re
import ssl
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from os import PathLike
from typing import TypeVar

from seatlog._attempt import Answer, Attempt, Failure, HttpCall, NoAnswer, Refusal, UnusableId, classify_attempt
from seatlog._members import MemberList
from seatlog._replica import Replica
from seatlog.errors import CursorExpiredError, InvalidRequestError, SeatlogError

T = TypeVar("T")

_ATTEMPT_TIMEOUT_S = 4.0
_SUSPICION_S = 5.0
_RETRY_DELAY_S = 0.2
# Further retries would add to an overload.
_MAX_REFUSALS_PER_REPLICA = 3
_LOOPBACK_HOST = re.compile(r"localhost|127(\.\d+){3}|::1")


@dataclass
class _Target:
    """The state of one replica within one call."""

    replica: Replica
    is_pending: bool = False
    not_before_s: float = 0
    remaining_refusals: int = _MAX_REFUSALS_PER_REPLICA


class _CallState:
    """What the failed attempts of one call have shown."""

    def __init__(self, replicas: Sequence[Replica], is_command: bool) -> None:
        now_s = time.monotonic()
        self._targets = [_Target(replica) for replica in sorted(replicas, key=lambda r: r.suspected_until_s > now_s)]
        self._is_command = is_command
        self._no_answer: NoAnswer | None = None
        self._refusal: Refusal | None = None
        self._rejection: SeatlogError | None = None
        self._unusable_id: UnusableId | None = None

    def record_failure(self, target: _Target, failure: Failure | SeatlogError) -> None:
        target.is_pending = False
        delay_s = _RETRY_DELAY_S
        if isinstance(failure, NoAnswer):
            self._no_answer = failure
        elif isinstance(failure, Refusal):
            self._refusal = failure
            target.remaining_refusals -= 1
            delay_s = failure.retry_after_ms / 1000 or delay_s
        elif isinstance(failure, UnusableId):
            self._unusable_id = failure
        else:
            self._rejection = failure
            # Replicas can differ in their tokens and their retention, but not in what is valid.
            for other in self._targets if isinstance(failure, InvalidRequestError) else [target]:
                other.remaining_refusals = 0
        target.not_before_s = time.monotonic() + delay_s * random.uniform(1, 1.5)

    def list_pending(self) -> list[_Target]:
        return [target for target in self._targets if target.is_pending]

    def find_next_target(self) -> _Target | None:
        # Only an attempt that is still open can return the result.
        if self._unusable_id:
            return None
        is_unresolved = self._is_command and self._no_answer is not None
        candidates = (t for t in self._targets if not t.is_pending and (t.remaining_refusals > 0 or is_unresolved))
        return min(candidates, key=lambda target: target.not_before_s, default=None)

    def conclude_call(self) -> Failure:
        """A command is unknown if any attempt is, and otherwise refused or rejected."""
        if self._unusable_id:
            return self._unusable_id
        pending = self.list_pending()
        no_answer = NoAnswer(f"{pending[0].replica.url.netloc}: no response in time") if pending else self._no_answer
        failure = no_answer or self._refusal
        # A replica that has not answered may still retain the cursor.
        is_inconclusive = isinstance(self._rejection, CursorExpiredError) and failure is not None
        if self._rejection and not (self._is_command and no_answer) and not is_inconclusive:
            raise self._rejection
        return failure or NoAnswer("no attempt in time")


class Failover:
    """Sends a request to one replica after the other, until one answers. Thread-safe."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str | Callable[[], str] | None,
        ca_file: str | PathLike[str] | None,
        timeout_s: float,
        hedge_delay_s: float,
    ) -> None:
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError(f"endpoints is {endpoints!r}; expected a list of at least one URL")
        for name, value in (("timeout_s", timeout_s), ("hedge_delay_s", hedge_delay_s)):
            if not 0 < value < math.inf:
                raise ValueError(f"{name} is {value}; expected a positive number")
        tls_context = ssl.create_default_context(cafile=ca_file)
        self._members = MemberList(endpoints, tls_context)
        for url in (replica.url for replica in self._members.replicas):
            if token is not None and url.scheme == "http" and not _LOOPBACK_HOST.fullmatch(str(url.hostname)):
                raise ValueError(f"endpoint is {url.geturl()!r}; expected https or loopback, because there is a token")
        self._process_id = os.getpid()
        self._token = token
        self._timeout_s = timeout_s
        self._hedge_delay_s = hedge_delay_s

    def send_call(self, call: HttpCall[T]) -> Answer[T] | Failure:
        if self._process_id != os.getpid():
            # After a fork, the processes would read each other's responses, and a lock can be held for good.
            self._members = self._members.copy_without_connections()
            self._process_id = os.getpid()
        headers = self._create_headers(call)
        deadline_s = time.monotonic() + self._timeout_s + call.wait_s
        state = _CallState(self._members.replicas, is_command=call.body is not None)
        self._members.query_if_due(headers)
        completed: queue.SimpleQueue[tuple[_Target, Attempt[T]]] = queue.SimpleQueue()
        hedge_at_s = 0.0

        def run_attempt(target: _Target) -> None:
            completed.put((target, _send_attempt(target.replica, call, headers)))

        while (now_s := time.monotonic()) < deadline_s:
            target = state.find_next_target()
            if target is None and not state.list_pending():
                break
            start_at_s = max(target.not_before_s, hedge_at_s) if target else math.inf
            if target and start_at_s <= now_s and completed.empty():
                for silent in state.list_pending() if hedge_at_s else []:
                    silent.replica.suspected_until_s = now_s + _SUSPICION_S
                target.is_pending = True
                hedge_at_s = now_s + self._hedge_delay_s + call.wait_s
                threading.Thread(target=run_attempt, args=(target,), name="seatlog-attempt", daemon=True).start()
                continue
            with contextlib.suppress(queue.Empty):
                target, attempt = completed.get(timeout=max(0, min(start_at_s, deadline_s) - now_s))
                if isinstance(attempt, Answer):
                    return attempt
                state.record_failure(target, attempt)
                hedge_at_s = 0
        return state.conclude_call()

    def _create_headers(self, call: HttpCall[T]) -> dict[str, str]:
        headers = {} if call.body is None else {"content-type": "application/json"}
        headers.update(self._members.epoch_headers)
        if self._token is not None:
            token = (self._token if isinstance(self._token, str) else self._token()).strip()
            if not re.fullmatch(r"[!-~]+", token):
                raise ValueError("token must be one line of printable ASCII characters without spaces")
            headers["authorization"] = f"Bearer {token}"
        return headers

    def close(self) -> None:
        # The connections and locks of a parent process are not this one's to close.
        if self._process_id == os.getpid():
            self._members.close()


def _send_attempt(replica: Replica, call: HttpCall[T], headers: Mapping[str, str]) -> Attempt[T]:
    """An attempt continues after its call has ended, so that a late response ends the suspicion."""
    result = replica.send_request(call.path, call.body, headers, _ATTEMPT_TIMEOUT_S + call.wait_s)
    attempt = classify_attempt(call, replica.url.netloc, result)
    is_faulty = isinstance(attempt, NoAnswer) or (isinstance(attempt, Refusal) and attempt.status == "NO_QUORUM")
    replica.suspected_until_s = time.monotonic() + _SUSPICION_S if is_faulty else 0
    return attempt
