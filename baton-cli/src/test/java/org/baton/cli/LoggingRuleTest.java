package org.baton.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.baton.core.text.PlainTextLogger;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LoggingRuleTest {
  @Test
  void onlyPlainTextLoggerGetsABackendLogger() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(PlainTextLogger.class)
        .should()
        .callMethod(LoggerFactory.class, "getLogger", Class.class)
        .orShould()
        .callMethod(LoggerFactory.class, "getLogger", String.class)
        .because("a backend can block the protocol thread")
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("org.baton"));
  }
}
