package io.seatlog.server.http;

/** How long a cache may reuse a route's successful response. No other response is ever stored. */
public enum CachePolicy {
    /** For anything that must be current, such as a linearizable read or a health check. */
    NO_STORE("no-store"),
    /** For content that may be stale and states its age, such as a seat map. */
    ONE_SECOND("max-age=1"),
    /** For files that change only with the release, and content that a cache could make too old. */
    REVALIDATE("no-cache");

    /** A cache that counts whole seconds, as nginx does, keeps an entry of {@link #ONE_SECOND} for this long. */
    private static final long MAX_CACHED_MILLIS = 2_000;

    private final String directive;

    CachePolicy(String directive) {
        this.directive = directive;
    }

    /** Returns the policy under which no cache makes a stale read older than {@code maxStalenessMillis}. */
    public static CachePolicy selectForStaleRead(long stalenessMillis, long maxStalenessMillis) {
        return maxStalenessMillis - stalenessMillis >= MAX_CACHED_MILLIS ? ONE_SECOND : REVALIDATE;
    }

    /** Returns the value of the {@code Cache-Control} header. */
    public String getDirective() {
        return directive;
    }
}
