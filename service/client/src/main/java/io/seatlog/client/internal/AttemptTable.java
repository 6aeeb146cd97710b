package io.seatlog.client.internal;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The attempts that await an answer on one stream. Superseded ones are separate, so that no timeout check scans them. */
final class AttemptTable {
    private final Map<Long, Attempt> activeById = new LinkedHashMap<>();
    private final Map<Long, Attempt> supersededById = new HashMap<>();

    void addAttempt(Attempt attempt) {
        activeById.put(attempt.id, attempt);
    }

    @Nullable
    Attempt findAttempt(long id) {
        Attempt attempt = activeById.get(id);
        return attempt != null ? attempt : supersededById.get(id);
    }

    /** Returns the oldest attempt that is not superseded. */
    @Nullable
    Attempt findOldestActiveAttempt() {
        return activeById.isEmpty() ? null : activeById.values().iterator().next();
    }

    void markSuperseded(Attempt attempt) {
        activeById.remove(attempt.id);
        supersededById.put(attempt.id, attempt);
    }

    void removeAttempt(Long id) {
        activeById.remove(id);
        supersededById.remove(id);
    }

    void removeSupersededAttempts() {
        supersededById.clear();
    }
}
