package io.seatlog.server.metrics;

import java.util.Objects;

/** Identifies this build. */
public final class BuildInfo {
    private BuildInfo() {}

    public static String getVersion() {
        return Objects.requireNonNullElse(
                BuildInfo.class.getPackage().getImplementationVersion(), "(unpackaged build)");
    }
}
