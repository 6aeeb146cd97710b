import contextlib
import math
import os
import queue
import random
import re
import ssl
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from os import PathLike
from typing import Literal, TypeVar

from seatlog._attempt import Answer, Attempt, Failure, HttpCall, NoAnswer, Refusal, UnusableId, classify_attempt
from seatlog._members import MemberList
from seatlog._replica import HttpRequest, HttpResponse, Replica, TransportFailure
from seatlog._transfer import Transfer, is_copy_useless
from seatlog.errors import CursorExpiredError, InvalidRequestError, SeatlogError, UnavailableError

T = TypeVar("T")

_ATTEMPT_TIMEOUT_S = 4.0
_SUSPICION_S = 5.0
_RETRY_DELAY_S = 0.2
_MAX_RETRY_DELAY_S = 1.6
# Further retries would add to an overload.
_MAX_REFUSALS_PER_REPLICA = 3
# The fraction of its timeout after which a call leaves a backlog. Sent later, it would probably end as unknown.
_MAX_BACKLOG_FRACTION = 0.75
_LOOPBACK_HOST = re.compile(r"localhost|127(\.\d+){3}|::1")


@dataclass
class _Target:
    """The state of one replica within one call."""

    replica: Replica
    # The attempt that is queued or sent, and has no result yet.
    request: HttpRequest | None = None
    is_sent: bool = False
    # The large response of that attempt.
    transfer: Transfer | None = None
    not_before_s: float = 0
    remaining_refusals: int = _MAX_REFUSALS_PER_REPLICA
    retry_delay_s: float = _RETRY_DELAY_S


class _CallState:
    """What the failed attempts of one call have shown."""

    def __init__(self, replicas: Sequence[Replica], is_command: bool, is_long_poll: bool) -> None:
        now_s = time.monotonic()
        # A long poll would lose its whole wait at a silent replica, so it ignores that a suspicion has ended.
        ranked = sorted(replicas, key=lambda r: r.suspected_until_s if is_long_poll else r.suspected_until_s > now_s)
        self._targets = [_Target(replica) for replica in ranked]
        self._is_command = is_command
        self.has_ended = False
        self._no_answer: NoAnswer | None = None
        self._refusal: Refusal | None = None
        self._rejection: SeatlogError | None = None
        self._unusable_id: UnusableId | None = None

    def record_failure(self, target: _Target, failure: Failure | SeatlogError) -> None:
        target.request = target.transfer = None
        delay_s = target.retry_delay_s
        # Without a backoff, the retries of a few hundred calls saturate the interpreter.
        target.retry_delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
        if isinstance(failure, NoAnswer):
            self._no_answer = failure
        elif isinstance(failure, Refusal):
            self._refusal = failure
            target.remaining_refusals -= 1
            if target.remaining_refusals > 0:
                delay_s = failure.retry_after_ms / 1000 or delay_s
            else:
                delay_s = max(failure.retry_after_ms / 1000, delay_s)
        elif isinstance(failure, UnusableId):
            self._unusable_id = failure
        else:
            if not (self._rejection and isinstance(failure, UnavailableError)):
                self._rejection = failure
            # Replicas can differ in their tokens and their retention, but not in what is valid.
            for other in self._targets if isinstance(failure, InvalidRequestError) else [target]:
                other.remaining_refusals = 0
        target.not_before_s = time.monotonic() + delay_s * random.uniform(1, 1.5)

    def list_pending(self) -> list[_Target]:
        return [target for target in self._targets if target.request]

    def list_transfers(self) -> list[Transfer]:
        return [transfer for target in self._targets if (transfer := target.transfer)]

    def withdraw_attempts(self) -> list[_Target]:
        """Takes the attempts that still wait for a connection out of their queues, and returns their targets."""
        withdrawn = [t for t in self._targets if t.request and not t.is_sent and t.replica.withdraw_request(t.request)]
        for target in withdrawn:
            target.request = None
            target.not_before_s = time.monotonic()
        return withdrawn

    def is_in_backlog(self) -> bool:
        """Whether the call only waits behind others of this client, and can still be refused."""
        pending = self.list_pending()
        may_have_executed = any(t.is_sent for t in pending) or (self._is_command and self._no_answer is not None)
        return not may_have_executed and any(target.replica.has_backlog() for target in pending)

    def find_next_target(self) -> _Target | None:
        # Only an attempt that is still open can return the result.
        if self._unusable_id:
            return None
        is_unresolved = self._is_command and self._no_answer is not None
        candidates = (t for t in self._targets if not t.request and (t.remaining_refusals > 0 or is_unresolved))
        return min(candidates, key=lambda target: target.not_before_s, default=None)

    def conclude_call(self) -> Failure:
        """A command is unknown if any attempt is, and otherwise refused or rejected."""
        for target in self.withdraw_attempts():
            is_overloaded = time.monotonic() - target.replica.backlog_answer_s < _SUSPICION_S
            cause = f"{target.replica.url.netloc}: no free connection in time"
            self._refusal = Refusal("OVERLOADED" if is_overloaded else "NO_QUORUM", int(_RETRY_DELAY_S * 1000), cause)
        if self._unusable_id:
            return self._unusable_id
        pending = self.list_pending()
        no_answer = NoAnswer(f"{pending[0].replica.url.netloc}: no response in time") if pending else self._no_answer
        failure = no_answer or self._refusal
        # A replica that has not answered may still have the changes.
        is_inconclusive = isinstance(self._rejection, CursorExpiredError | UnavailableError) and failure is not None
        if self._rejection and not (self._is_command and no_answer) and not is_inconclusive:
            raise self._rejection
        return failure or Refusal("OVERLOADED", 0, "no attempt in time")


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
        state = _CallState(self._members.replicas, is_command=call.body is not None, is_long_poll=call.wait_s > 0)
        self._members.query_if_due(headers)
        try:
            return self._run_attempts(call, headers, state) or state.conclude_call()
        finally:
            state.has_ended = True
            state.withdraw_attempts()

    def _run_attempts(self, call: HttpCall[T], headers: dict[str, str], state: _CallState) -> Answer[T] | None:
        wait_end_s = time.monotonic() + call.wait_s
        deadline_s = wait_end_s + self._timeout_s
        backlog_deadline_s = time.monotonic() + self._timeout_s * _MAX_BACKLOG_FRACTION
        events: queue.SimpleQueue[tuple[_Target, Attempt[T] | Literal["sent", "cancelled"]]] = queue.SimpleQueue()
        hedge_at_s = 0.0
        path, wait_s = call.path, call.wait_s
        is_retry = False

        def start_attempt(target: _Target) -> None:
            is_cancelled = False

            def handle_progress(received_bytes: int, total_bytes: int | None) -> bool:
                nonlocal is_cancelled
                # The response to a command is its only evidence.
                if call.body is not None:
                    return True
                is_useless = target.transfer.is_outrun if target.transfer else is_copy_useless
                is_cancelled = state.has_ended or is_useless(state.list_transfers(), deadline_s)
                if not is_cancelled:
                    target.transfer = target.transfer or Transfer()
                    target.transfer.record_progress(received_bytes, total_bytes)
                return not is_cancelled

            # It also runs after the call has ended, so that a late response ends the suspicion.
            def handle_result(result: HttpResponse | TransportFailure) -> None:
                if is_cancelled:
                    is_slow = target.transfer and not target.transfer.is_on_schedule(deadline_s)
                    target.replica.suspected_until_s = time.monotonic() + _SUSPICION_S if is_slow else 0
                    events.put((target, "cancelled"))
                    return
                if target.transfer:
                    target.transfer.is_decoding = True
                attempt = classify_attempt(call, target.replica.url.netloc, result)
                _record_attempt(target.replica, attempt)
                events.put((target, attempt))

            def handle_sent() -> None:
                target.is_sent = True
                events.put((target, "sent"))

            target.is_sent = False
            timeout_s = _ATTEMPT_TIMEOUT_S + wait_s
            target.request = HttpRequest(
                path, call.body, headers, timeout_s, handle_result, handle_sent, handle_progress
            )
            target.replica.enqueue_request(target.request)

        while True:
            now_s = time.monotonic()
            target, pending = state.find_next_target(), state.list_pending()
            if target is None and not pending:
                return None
            # While a replica answers a backlog, the delay is this client's own, and a hedge would add to it.
            backlog_answer_s = max((other.replica.backlog_answer_s for other in pending), default=-math.inf)
            due_at_s = max(hedge_at_s, backlog_answer_s + self._hedge_delay_s) if hedge_at_s else 0
            start_at_s = max(target.not_before_s, due_at_s) if target and now_s < deadline_s else math.inf
            transfers = state.list_transfers()
            if is_copy_useless(transfers, deadline_s):
                start_at_s = max(start_at_s, now_s + self._hedge_delay_s)
            is_extended = call.has_unbounded_response and any(transfer.is_active() for transfer in transfers)
            end_at_s = max(deadline_s, now_s + self._hedge_delay_s) if is_extended else deadline_s
            if events.empty():
                if now_s >= end_at_s or (now_s >= backlog_deadline_s and state.is_in_backlog()):
                    return None
                if target and start_at_s <= now_s:
                    for silent in pending if hedge_at_s else []:
                        silent.replica.suspected_until_s = now_s + _SUSPICION_S
                    hedge_at_s = now_s + self._hedge_delay_s
                    if is_retry and call.format_retry_path:
                        wait_s = max(0, wait_end_s - now_s)
                        path = call.format_retry_path(int(wait_s * 1000))
                    is_retry = True
                    start_attempt(target)
                    continue
            wake_at_s = min(start_at_s, backlog_deadline_s if now_s < backlog_deadline_s else end_at_s)
            with contextlib.suppress(queue.Empty):
                target, attempt = events.get(timeout=max(0, wake_at_s - now_s))
                if isinstance(attempt, Answer):
                    return attempt
                if attempt == "cancelled":
                    target.request = target.transfer = None
                    target.not_before_s = time.monotonic()
                elif attempt == "sent":
                    hedge_at_s = time.monotonic() + self._hedge_delay_s + wait_s
                    state.withdraw_attempts()
                else:
                    state.record_failure(target, attempt)
                    hedge_at_s = 0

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


def _record_attempt(replica: Replica, attempt: Attempt[T]) -> None:
    is_faulty = isinstance(attempt, NoAnswer) or (isinstance(attempt, Refusal) and attempt.status == "NO_QUORUM")
    replica.suspected_until_s = time.monotonic() + _SUSPICION_S if is_faulty else 0
    if not is_faulty and replica.has_backlog():
        replica.backlog_answer_s = time.monotonic()
