"""What one request to one replica has shown."""

import json
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, Literal, TypeAlias, TypeVar

from seatlog._replica import HttpResponse, TransportFailure
from seatlog.errors import AccessDeniedError, CursorExpiredError, InvalidRequestError, SeatlogError, UnavailableError
from seatlog.types import Executed

T = TypeVar("T")


@dataclass(frozen=True)
class Answer(Generic[T]):
    value: T


@dataclass(frozen=True)
class Refusal:
    status: Literal["OVERLOADED", "NO_QUORUM"]
    retry_after_ms: int
    cause: str


@dataclass(frozen=True)
class NoAnswer:
    cause: str


@dataclass(frozen=True)
class UnusableId:
    """No further attempt with the request ID executes, but another attempt may have."""

    status: Literal["REQUEST_EXPIRED", "REQUEST_ID_CONFLICT"]
    cause: str


Failure: TypeAlias = Refusal | NoAnswer | UnusableId
Attempt: TypeAlias = Answer[T] | Failure | SeatlogError


@dataclass(frozen=True)
class HttpCall(Generic[T]):
    path: str
    # Converts a 200 response, and raises if it is malformed.
    parse_response: Callable[[HttpResponse], T]
    # Only a command has one.
    body: bytes | None = None
    # For how long the replica may delay its response on purpose.
    wait_s: float = 0
    # Gives the path of a later attempt, which may only wait for the rest of wait_s. Its argument is in milliseconds.
    format_retry_path: Callable[[int], str] | None = None
    # The caller cannot limit the size of the response, so the timeout does not end its transfer.
    has_unbounded_response: bool = False
    # The answer of a 404 response, which is otherwise an error.
    missing: Answer[T] | None = None


def classify_attempt(call: HttpCall[T], address: str, result: HttpResponse | TransportFailure) -> Attempt[T]:
    if isinstance(result, TransportFailure):
        cause = f"{address}: {result.error!r}"
        if result.stage == "untrusted":
            return AccessDeniedError(cause)
        return NoAnswer(cause) if result.stage == "sent" else Refusal("NO_QUORUM", 0, cause)
    # A proxy can send any status and any body after it has forwarded the request.
    if "seatlog-response" not in result.headers:
        return NoAnswer(f"{address}: HTTP {result.status_code}, which is not a replica's response")
    try:
        return _classify_response(call, address, result)
    except (ValueError, TypeError, KeyError, AttributeError) as error:
        return NoAnswer(f"{address}: a malformed response: {error!r}")


def _classify_response(call: HttpCall[T], address: str, response: HttpResponse) -> Attempt[T]:
    if response.status_code == 200:
        value = call.parse_response(response)
        if isinstance(value, Executed) and (value.status == "REQUEST_EXPIRED" or value.status == "REQUEST_ID_CONFLICT"):
            return UnusableId(value.status, f"{address}: {value.status}")
        return Answer(value)
    body = json.loads(response.body)
    message = body.get("error") or body["status"]
    cause = f"{address}: {message}"
    match response.status_code:
        case 429:
            return Refusal("OVERLOADED", body.get("retryAfterMs", 0), cause)
        case 503:
            return Refusal("NO_QUORUM", body.get("retryAfterMs", 0), cause)
        case 401 | 403:
            return AccessDeniedError(cause)
        case 410:
            return CursorExpiredError(cause)
        # A read replica without a feed.
        case 501:
            return UnavailableError(cause)
        # A wrong URL must not read as a missing cart.
        case 404 if call.missing and not message.startswith("path is"):
            return call.missing
    return InvalidRequestError(message) if 400 <= response.status_code < 500 else NoAnswer(cause)
