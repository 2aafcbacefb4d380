package org.baton.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackageRuleTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.baton");

  /** The packages below {@code org.baton.core}, from the lowest layer to the highest. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("text", "timing", "latency", "memory", "platform", "stack", "system"),
          List.of("state", "block", "slot", "credit", "service"),
          List.of("storage"),
          List.of("node"),
          List.of("member"),
          List.of("assembly"));

  @Test
  void packagesFormNoCycle() {
    slices().matching("org.baton.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void everyCoreClassIsInALayer() {
    classes()
        .that()
        .resideInAPackage("org.baton.core..")
        .should()
        .resideInAnyPackage(listPackages(0, LAYERS.size()))
        .check(CLASSES);
  }

  @Test
  void noLayerDependsOnAHigherOne() {
    for (int nextLayer = 1; nextLayer < LAYERS.size(); nextLayer++) {
      noClasses()
          .that()
          .resideInAnyPackage(listPackages(nextLayer - 1, nextLayer))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(listPackages(nextLayer, LAYERS.size()))
          .check(CLASSES);
    }
  }

  private static String[] listPackages(int fromLayer, int toLayer) {
    return LAYERS.subList(fromLayer, toLayer).stream()
        .flatMap(List::stream)
        .map(name -> "org.baton.core." + name + "..")
        .toArray(String[]::new);
  }
}
