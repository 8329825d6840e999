package io.trimfan.systemtest;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            // The predefined option for this recognizes only Maven's default output directory.
            .withImportOption(location -> !location.contains("/test-classes/"))
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.trimfan");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            core           | core
            api            | api
            balance        | balance
            client         | api balance
            resident       | core
            stream         | core node transport resident
            publisher      | core node registry transport store resident stream
            model          | core
            node           | core
            store          | balance core node transport
            kafka          | core node registry store root cli
            ingest         | core node store
            storeserver    | core node transport store
            transport      | core node
            registry       | core node
            registryserver | core node registry
            launcher       | core node registry store ingest
            leaf           | core node registry transport model resident stream
            root           | balance core node registry transport store api resident stream
            bench          | core node registry store api client model launcher
            """)
    void moduleUsesOnlyItsAllowedDependencies(String module, String allowedModules) {
        String[] allowedPackages = Pattern.compile(" ")
                .splitAsStream(module + " " + allowedModules)
                .map(name -> "io.trimfan." + name + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage("io.trimfan." + module + "..")
                .should()
                .dependOnClassesThat(resideInAPackage("io.trimfan..").and(not(resideInAnyPackage(allowedPackages))))
                .allowEmptyShould(true)
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycle() {
        slices().matching("io.trimfan.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void onlyTheRegistryServerExtendsZooKeeperInternals() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.trimfan.registryserver..")
                .should()
                .beAssignableTo(resideInAPackage("org.apache.zookeeper.server.."))
                .check(CLASSES);
    }

    @Test
    void coreDoesNoIo() {
        noClasses()
                .that()
                .resideInAPackage("io.trimfan.core..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
                .check(CLASSES);
    }

    @Test
    void benchmarkSharesNoProjectionOrVectorScoringCodeWithTheServers() {
        noClasses()
                .that()
                .resideInAPackage("io.trimfan.bench..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.trimfan\\.(model\\.vector\\..*|core\\..*\\.(Projector|Projection|ColumnBatch))")
                .allowEmptyShould(true)
                .check(CLASSES);
    }
}
