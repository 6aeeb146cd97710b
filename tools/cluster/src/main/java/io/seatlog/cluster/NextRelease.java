package io.seatlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

/** A second build for upgrade tests: this one, with other rules and another checkpoint format in the next cluster version. */
final class NextRelease {
    private NextRelease() {}

    /** Compiles the classes that must precede this build's on the class path into {@code outputDirectory}. */
    static void compileClasses(Path outputDirectory) throws IOException {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        if (compiler == null) {
            throw new IOException(
                    "the fault upgrade compiles a second build, but " + System.getProperty("java.home") + " is no JDK");
        }
        Files.createDirectories(outputDirectory);
        Path source = Files.writeString(
                outputDirectory.resolve("Release.java"), Resources.readText("next-release/Release.java"));
        var errors = new ByteArrayOutputStream();
        String classPath = System.getProperty("java.class.path");
        if (compiler.run(
                        null,
                        errors,
                        errors,
                        "-proc:none",
                        "-cp",
                        classPath,
                        "-d",
                        outputDirectory.toString(),
                        source.toString())
                != 0) {
            throw new IOException("cannot compile " + source + ":\n" + errors.toString(UTF_8));
        }
    }
}
