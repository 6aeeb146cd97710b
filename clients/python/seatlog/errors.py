class SeatlogError(Exception):
    """A command that raises one of these errors has changed nothing."""


class InvalidRequestError(SeatlogError):
    """The message names the field and the value."""


class AccessDeniedError(SeatlogError):
    """No replica accepts the token or its scopes, or has a trusted certificate."""


class UnavailableError(SeatlogError):
    """No replica answered a read in time."""


class CursorExpiredError(SeatlogError):
    """No replica retains the changes after the cursor, or at the requested time."""
