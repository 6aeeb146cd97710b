"""The progress of large responses. Times are values of time.monotonic()."""

import time
from collections.abc import Sequence

# After this time without input, a transfer has stalled. Its rate is judged only after the same time.
_STALL_S = 1.0


class Transfer:
    def __init__(self) -> None:
        self._start_s = self._last_input_s = time.monotonic()
        self._received_fraction = 1.0
        # Decoding a large response takes longer than receiving it.
        self.is_decoding = False

    def record_progress(self, received_bytes: int, total_bytes: int | None) -> None:
        self._last_input_s = time.monotonic()
        self._received_fraction = received_bytes / total_bytes if total_bytes else 1.0

    def is_active(self) -> bool:
        return self.is_decoding or time.monotonic() < self._last_input_s + _STALL_S

    def is_on_schedule(self, deadline_s: float) -> bool:
        elapsed_s = time.monotonic() - self._start_s
        is_fast = elapsed_s < _STALL_S or elapsed_s <= self._received_fraction * (deadline_s - self._start_s)
        return self.is_decoding or (is_fast and self.is_active())

    def is_outrun(self, transfers: Sequence["Transfer"], deadline_s: float) -> bool:
        """A slow transfer continues only while it leads, since all may share the client's link."""
        has_leader = any(t.is_active() and t._received_fraction > self._received_fraction for t in transfers)
        return has_leader and not self.is_on_schedule(deadline_s)


def is_copy_useless(transfers: Sequence[Transfer], deadline_s: float) -> bool:
    """Whether a further copy of the response would only compete with the transfers for the client's link."""
    return any(t.is_on_schedule(deadline_s) for t in transfers)
