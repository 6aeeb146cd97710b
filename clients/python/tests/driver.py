"""Answers each line of ClientConformanceTest with one line. The arguments are the endpoints."""

import sys

from seatlog import InvalidRequestError, SeatlogClient, UnavailableError

# A command must not be what moves the consumer to another replica.
with SeatlogClient(sys.argv[1:]) as client, SeatlogClient(sys.argv[1:]) as consumer:
    cursor = None
    for line in sys.stdin:
        try:
            match line.split():
                case ["hold", seat, owner, request_id]:
                    result = client.hold_seats([int(seat)], owner=int(owner), ttl_ms=600_000, request_id=request_id)
                    answer = f"{type(result).__name__.lower()} {result.status}"
                case ["read", seat]:
                    answer = client.get_seat(int(seat)).state
                case _:
                    page = consumer.read_changes(cursor=cursor, start=None if cursor else "oldest", wait_ms=500)
                    cursor = page.cursor
                    answer = " ".join(str(number) for change in page.changes for number in change.seats)
        except InvalidRequestError:
            answer = "invalid"
        except UnavailableError:
            answer = "unavailable"
        print(answer, flush=True)
