package io.seatlog.feed;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The codec of feed blocks: native code if the temporary directory permits it, and otherwise Java. */
final class Zstd {
    private static final int NATIVE_COMPRESSION_LEVEL = 1;
    private static final boolean IS_NATIVE = loadNativeLibrary();

    private Zstd() {}

    /** The library would delete its extracted file only at an orderly exit of the JVM, which a replica never makes. */
    private static boolean loadNativeLibrary() {
        try {
            Path directory = Files.createTempDirectory("seatlog-zstd-");
            System.setProperty("aircompressor.tmpdir", directory.toString());
            var _ = ZstdNativeCompressor.isEnabled();
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException _) {
            // The library cannot use that directory either.
        }
        return ZstdNativeCompressor.isEnabled();
    }

    /** The Java codec has only its default level. */
    static ZstdCompressor createCompressor() {
        return IS_NATIVE ? ZstdCompressor.create(NATIVE_COMPRESSION_LEVEL) : ZstdCompressor.create();
    }

    static ZstdDecompressor createDecompressor() {
        return ZstdDecompressor.create();
    }
}
