package io.seatlog.server.http;

/** How long a cache may reuse a route's successful response. No other response is ever stored. */
public enum CachePolicy {
    /** For anything that must be current, such as a linearizable read or a health check. */
    NO_STORE("no-store"),
    /** For content that may be stale and states its age, such as a seat map. */
    ONE_SECOND("max-age=1"),
    /** For files that change only with the release. */
    REVALIDATE("no-cache");

    private final String directive;

    CachePolicy(String directive) {
        this.directive = directive;
    }

    /** Returns the value of the {@code Cache-Control} header. */
    public String getDirective() {
        return directive;
    }
}
