package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ClassCycleTest {
    @Test
    void topLevelClassesFormNoCycle() {
        MutableGraph<String> graph =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackagesOf(Cluster.class)
                .forEach(source -> source.getDirectDependenciesFromSelf()
                        .forEach(dependency ->
                                graph.putEdge(getTopLevelName(source), getTopLevelName(dependency.getTargetClass()))));
        assertThat(graph.edges())
                .filteredOn(edge -> !edge.source().equals(edge.target()))
                .isNotEmpty()
                .filteredOn(edge -> Graphs.reachableNodes(graph, edge.target()).contains(edge.source()))
                .isEmpty();
    }

    private static String getTopLevelName(JavaClass javaClass) {
        return javaClass.getBaseComponentType().getName().replaceFirst("\\$.*", "");
    }
}
