import io.seatlog.api.Seat;
import io.seatlog.api.SeatState;
import io.seatlog.client.Change;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A copy of the numbered seats. Load it, and then apply the feed from the map's or the backup's cursor. Some of those commands are
 * reflected already, so none checks the old state. The copy is correct once the feed has passed the time of the load.
 */
public class SeatCopy {
    private final Map<Integer, SeatState> states = new HashMap<>();
    private final Map<Integer, Long> expiriesMs = new HashMap<>();

    /** Returns the cursor from which to subscribe. A map has no expiries, so this suits up to 10,000 held seats. */
    public String loadSeatMap(SeatClient client, int firstSeat, int seatCount) {
        SeatMap map = client.getSeatMap(firstSeat, seatCount).join();
        List<CompletableFuture<Seat>> reads = new ArrayList<>();
        for (int seat = firstSeat; seat < firstSeat + seatCount; seat++) {
            setSeat(seat, map.getState(seat), 0);
            if (map.getState(seat) == SeatState.HELD) {
                reads.add(client.getSeat(seat));
            }
        }
        reads.stream().map(CompletableFuture::join)
                .forEach(seat -> setSeat(seat.getSeat(), seat.getState(), seat.getExpiresAtMs()));
        return map.getCursor();
    }

    /** Loads the output of export-backup: a header, then seat,state,owner,expires_at_ms. */
    public void loadExport(String csv) {
        csv.lines().skip(1).map(line -> line.split(",")).forEach(fields -> setSeat(
                Integer.parseInt(fields[0]), SeatState.valueOf(fields[1]), fields.length > 3 ? Long.parseLong(fields[3]) : 0));
    }

    public void applyChange(Change change) {
        if (!change.result().isSuccessful()) {
            return;
        }
        long expiryMs = change.result().expiresAt().map(expiry -> expiry.toEpochMilli()).orElse(0L);
        for (int seat : change.command().seats()) {
            switch (change.command().operation()) {
                case HOLD -> setSeat(seat, SeatState.HELD, expiryMs);
                // The result has only the earliest expiry of the seats.
                case EXTEND -> setSeat(seat, SeatState.HELD, Math.max(expiryMs, expiriesMs.getOrDefault(seat, 0L)));
                case PURCHASE -> setSeat(seat, SeatState.SOLD, 0);
                default -> setSeat(seat, SeatState.FREE, 0);
            }
        }
    }

    public SeatState getState(int seat, long nowMs) {
        SeatState state = states.getOrDefault(seat, SeatState.FREE);
        return state == SeatState.HELD && expiriesMs.get(seat) <= nowMs ? SeatState.FREE : state;
    }

    private void setSeat(int seat, SeatState state, long expiryMs) {
        states.put(seat, state);
        expiriesMs.put(seat, expiryMs);
    }
}
