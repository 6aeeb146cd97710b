package io.seatlog.cli;

import static io.seatlog.cli.Manual.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Checks that links, log messages and alert rules lead to existing pages and sections of the manual. */
class ManualLinksTest {
    private static final Path DOCS = ROOT.resolve("docs");
    private static final Set<String> GENERATED_DIRECTORIES = Set.of(".git", "target", "node_modules");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([\\w./@-]*)(?:#([\\w-]+))?\\)");
    private static final Pattern MANUAL_REFERENCE = Pattern.compile("docs/([\\w-]+\\.md)(?:#([\\w-]+))?");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

    @Test
    void linksOfTheManualHaveTargets() throws IOException {
        List<Path> pages = new ArrayList<>(listFiles(DOCS, "md"));
        pages.addAll(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : pages) {
            for (Matcher link = RELATIVE_LINK.matcher(Files.readString(page)); link.find(); ) {
                if (!hasTarget(link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)), link.group(2))) {
                    brokenLinks.add(ROOT.relativize(page) + ": " + link.group());
                }
            }
        }
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void referencesFromSourcesHaveTargets() throws IOException {
        List<String> brokenReferences = new ArrayList<>();
        for (Path file : listFiles(ROOT, "java|proto|ya?ml|js|ts|py|conf|cfg|service")) {
            for (Matcher reference = MANUAL_REFERENCE.matcher(Files.readString(file)); reference.find(); ) {
                if (!hasTarget(DOCS.resolve(reference.group(1)), reference.group(2))) {
                    brokenReferences.add(ROOT.relativize(file) + ": " + reference.group());
                }
            }
        }
        assertThat(brokenReferences).isEmpty();
    }

    @Test
    void indexLinksToEveryPage() throws IOException {
        Path index = DOCS.resolve("README.md");
        assertThat(Files.readString(index))
                .contains(listFiles(DOCS, "md").stream()
                        .filter(page -> !page.equals(index))
                        .map(page -> "](" + DOCS.relativize(page) + ")")
                        .toList());
    }

    @Test
    void everySettingIsDocumented() throws IOException {
        String page = Files.readString(DOCS.resolve("configuration.md"));
        for (Setting setting : Setting.values()) {
            assertThat(page).contains("| `" + setting.name().toLowerCase(Locale.ROOT) + "` |");
        }
    }

    private static boolean hasTarget(Path file, @Nullable String anchor) throws IOException {
        if (anchor == null || !Files.exists(file)) {
            return Files.exists(file);
        }
        return HEADING.matcher(Files.readString(file))
                .results()
                .map(heading -> heading.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", ""))
                .anyMatch(heading -> heading.replace(' ', '-').equals(anchor));
    }

    /** @param extensions a regular expression */
    private static List<Path> listFiles(Path root, String extensions) throws IOException {
        Pattern fileName = Pattern.compile(".*\\.(" + extensions + ")");
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(root, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                return GENERATED_DIRECTORIES.stream().anyMatch(directory::endsWith)
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (fileName.matcher(file.toString()).matches()) {
                    files.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        assertThat(files).isNotEmpty();
        return files;
    }
}
