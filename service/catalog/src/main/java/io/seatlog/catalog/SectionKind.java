package io.seatlog.catalog;

/** Whether a section has numbered seats in rows, or only a quantity. */
public enum SectionKind {
    SEATED,
    GENERAL
}
