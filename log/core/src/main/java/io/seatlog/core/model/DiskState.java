package io.seatlog.core.model;

/** What a replica knows about the completeness of its log. The ordinals are part of the log format. */
public enum DiskState {
    /** The log holds every vote and promise on a timestamp that is not decided in it. */
    CURRENT,

    /** Synced records are missing: the disk was empty, damaged or rolled back. */
    LOST,

    /** Synced records may be missing, because no position marker shows where the log ended. */
    UNVERIFIED
}
