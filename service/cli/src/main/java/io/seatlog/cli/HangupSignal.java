package io.seatlog.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/** Log rotation, a closed terminal and reload scripts send SIGHUP, on which the JVM would shut down. */
final class HangupSignal {
    private static final int SIGHUP = 1;
    private static final MemorySegment SIG_IGN = MemorySegment.ofAddress(1);

    private HangupSignal() {}

    @SuppressWarnings("restricted")
    static void ignoreSignal() {
        Linker linker = Linker.nativeLinker();
        try {
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("signal"),
                            FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS))
                    .invoke(SIGHUP, SIG_IGN);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot ignore SIGHUP", failure);
        }
    }
}
