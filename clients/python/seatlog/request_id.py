import time
import uuid

from seatlog.errors import InvalidRequestError


def create_request_id() -> str:
    """Returns a UUIDv7 with the current time."""
    time_digits = f"{time.time_ns() // 1_000_000:012x}"
    return f"{time_digits[:8]}-{time_digits[8:]}-7{str(uuid.uuid4())[15:]}"


def get_request_time_ms(request_id: str) -> int:
    try:
        return uuid.UUID(request_id).int >> 80
    except ValueError:
        raise InvalidRequestError(f"request_id is {request_id!r}; expected a UUIDv7") from None
