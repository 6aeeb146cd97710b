package io.seatlog.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.Timer;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks the direction of the module dependencies, and that the modules the simulator replays are deterministic. */
@Tag("slow")
class ArchitectureTest {
    private static final String ROOT_PACKAGE = "io.seatlog";
    private static final Map<String, Set<String>> ALLOWED_DEPENDENCIES = Map.ofEntries(
            entry("command", Set.of()),
            entry("api", Set.of()),
            entry("config", Set.of("storage", "core")),
            entry("storage", Set.of("command")),
            entry("transport", Set.of("storage")),
            entry("seats", Set.of("command")),
            entry("catalog", Set.of("command", "seats")),
            entry("mapping", Set.of("api", "catalog")),
            entry("model", Set.of("catalog", "command")),
            entry("feed", Set.of("command")),
            entry("applier", Set.of("command")),
            entry("core", Set.of("command", "applier")),
            entry("replica", Set.of("command", "applier", "core", "storage", "transport")),
            entry(
                    "server",
                    Set.of(
                            "api",
                            "config",
                            "command",
                            "seats",
                            "catalog",
                            "mapping",
                            "feed",
                            "applier",
                            "replica",
                            "core",
                            "storage",
                            "transport")),
            entry("client", Set.of("api")),
            entry(
                    "reader",
                    Set.of("api", "config", "command", "seats", "catalog", "mapping", "feed", "client", "server")),
            entry("cluster", Set.of("storage", "api", "config", "client", "replica")),
            entry(
                    "bench",
                    Set.of("model", "api", "config", "client", "cluster", "command", "seats", "catalog", "mapping")),
            entry(
                    "cli",
                    Set.of(
                            "storage", "catalog", "mapping", "api", "config", "client", "cluster", "bench", "server",
                            "reader")));
    private static final String[] DETERMINISTIC_PACKAGES = {
        "io.seatlog.command..",
        "io.seatlog.seats..",
        "io.seatlog.catalog..",
        "io.seatlog.applier..",
        "io.seatlog.core..",
        "io.seatlog.client.internal.."
    };
    private static final String[] ACYCLIC_PACKAGES = {
        "io.seatlog.bench..",
        "io.seatlog.transport..",
        "io.seatlog.config..",
        "io.seatlog.cluster..",
        "io.seatlog.applier..",
        "io.seatlog.core.execution..",
        "io.seatlog.reader..",
        "io.seatlog.server",
        "io.seatlog.server.warmup..",
        "io.seatlog.server.heap..",
        "io.seatlog.server.http..",
        "io.seatlog.client.."
    };
    private static final Pattern NONDETERMINISTIC_MEMBER = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(?!arraycopy|getLogger).*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.time\\..*\\.(now|system\\w*)\\(.*",
            "java\\.util\\.(Random|SplittableRandom|Date)\\.<init>\\(\\)",
            "java\\.util\\.random\\.RandomGenerator\\.(of|getDefault)\\(.*",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\..*\\.parallel\\w*\\(.*",
            "java\\.util\\.concurrent\\.(Executors|ForkJoin\\w*|\\w*PoolExecutor|ThreadLocalRandom|locks)\\..*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w*(Async|Timeout)\\(.*",
            "java\\.io\\.(File\\w*|RandomAccessFile|Console)\\..*"));

    /** These restore a large state on the common pool, and their results do not depend on its schedule. */
    private static final Set<String> PARALLEL_CLASSES = Set.of("RecordRestorer", "TableRestorer", "IndexRebuilder");

    private static final Pattern COMMON_POOL_MEMBER =
            Pattern.compile("java\\..*\\.(parallel\\w*|\\w*Async|ForkJoinTask\\.(adapt|fork))\\(.*");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(ROOT_PACKAGE);

    @Test
    void modulesDependOnlyOnTheirAllowedModules() {
        assertThat(CLASSES.stream().map(ArchitectureTest::getModuleName))
                .hasSameElementsAs(ALLOWED_DEPENDENCIES.keySet());
        ALLOWED_DEPENDENCIES.forEach((module, allowedModules) -> noClasses()
                .that()
                .resideInAPackage(ROOT_PACKAGE + "." + module + "..")
                .should()
                .dependOnClassesThat(describe(
                        "belong to a module other than " + allowedModules,
                        target -> target.getPackageName().startsWith(ROOT_PACKAGE)
                                && !getModuleName(target).equals(module)
                                && !allowedModules.contains(getModuleName(target))))
                .check(CLASSES));
    }

    @Test
    void deterministicModulesUseNoIoThreadsClocksOrUnseededRandomness() {
        createDeterminismRule(DETERMINISTIC_PACKAGES).check(CLASSES);
    }

    @Test
    void classesOfAcyclicPackagesFormNoCycle() {
        var topLevelClasses = new SliceAssignment() {
            @Override
            public SliceIdentifier getIdentifierOf(JavaClass javaClass) {
                return resideInAnyPackage(ACYCLIC_PACKAGES).test(javaClass)
                        ? SliceIdentifier.of(
                                javaClass.getBaseComponentType().getName().replaceFirst("\\$.*", ""))
                        : SliceIdentifier.ignore();
            }

            @Override
            public String getDescription() {
                return "top-level classes";
            }
        };
        slices().assignedFrom(topLevelClasses).should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void determinismRuleDetectsEachKindOfViolation() {
        JavaClasses classes = new ClassFileImporter().importClasses(Nondeterministic.class);
        assertThat(String.join(
                        "\n",
                        createDeterminismRule("io.seatlog.cli")
                                .evaluate(classes)
                                .getFailureReport()
                                .getDetails()))
                .contains("System.nanoTime()", "Random.<init>()", "UUID.randomUUID()", "Thread.ofVirtual", "Path.of")
                .doesNotContain("Random.<init>(long)");
    }

    private static ArchRule createDeterminismRule(String... packages) {
        return noClasses()
                .that()
                .resideInAnyPackage(packages)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..", "io.grpc..")
                        .or(belongToAnyOf(
                                Thread.class,
                                Timer.class,
                                Runtime.class,
                                ProcessBuilder.class,
                                SecureRandom.class,
                                Stopwatch.class)))
                .orShould()
                .accessTargetWhere(describe("is nondeterministic", ArchitectureTest::isNondeterministic));
    }

    private static boolean isNondeterministic(JavaAccess<?> access) {
        String target = access.getTarget().getFullName();
        return NONDETERMINISTIC_MEMBER.matcher(target).matches()
                && !(PARALLEL_CLASSES.contains(access.getOriginOwner().getSimpleName())
                        && COMMON_POOL_MEMBER.matcher(target).matches());
    }

    private static String getModuleName(JavaClass javaClass) {
        return javaClass.getPackageName().split("\\.", -1)[2];
    }

    static final class Nondeterministic {
        List<Object> createValues() {
            return List.of(
                    System.nanoTime(),
                    new Random(),
                    new Random(1),
                    UUID.randomUUID(),
                    Thread.ofVirtual(),
                    Path.of("a"));
        }
    }
}
