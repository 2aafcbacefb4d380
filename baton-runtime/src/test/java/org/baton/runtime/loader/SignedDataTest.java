package org.baton.runtime.loader;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignedDataTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String PURPOSE =
      "3a" + HEX.formatHex("Baton swap request, version 1".getBytes(US_ASCII));
  private static final List<ModuleSpec> MODULES =
      List.of(
          ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "d"),
          ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "m"),
          new ModuleSpec(ModuleKind.TOTAL_ORDER, "o", Map.of("b", "2", "a", "1"), "h"));

  /** Release 0.1.0 encoded the expected bytes. */
  @ParameterizedTest
  @CsvSource({
    "SWAP, 026702690006000264000002026d000004026f0402610231026202320268d00f",
    "DRY_RUN, 026702690206000264000002026d000004026f0402610231026202320268d00f",
    "ROLLBACK, 026702690400d00f",
  })
  void version1NeverChanges(SwapRequest.Mode mode, String expectedFields) {
    List<ModuleSpec> modules = mode == SwapRequest.Mode.ROLLBACK ? List.of() : MODULES;
    var request = new SwapRequest("i", mode, modules, List.of(), "");

    assertThat(
            HEX.formatHex(Authorization.encodeSignedData(request, "g", 1000, HEX.parseHex("cafe"))))
        .isEqualTo(PURPOSE + expectedFields + "cafe");
  }

  @Test
  void everyFieldOfAComponentIsSigned() {
    ModuleSpec main = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "o");
    ModuleSpec module =
        main.withProvider("S", new ModuleSpec(main.kind(), "p", Map.of("a", "1"), "h"));
    var request = SwapRequest.of(module).withId("i");

    assertThat(HEX.formatHex(Authorization.encodeSignedData(request, "g", 1000, new byte[0])))
        .isEqualTo(PURPOSE + "026702690004" + "04026f0000" + "0606532f7002026102310268" + "d00f");
  }

  @Test
  void comparisonSettingsAreSigned() {
    var request = new SwapRequest("i", SwapRequest.Mode.SWAP, MODULES, List.of(), "");
    Duration first = Duration.ofMillis(1);
    Duration second = Duration.ofMillis(2);

    assertThat(
            List.of(
                request,
                request.withShadow(first),
                request.withShadow(second),
                request.withDeclaredLatency(first),
                request.withDeclaredLatency(second)))
        .map(it -> HEX.formatHex(Authorization.encodeSignedData(it, "g", 1000, new byte[0])))
        .doesNotHaveDuplicates();
  }

  /** Each voter verifies the request from the log, which lacks them below level 3. */
  @Test
  void expectedModulesAreNotSigned() {
    var request = new SwapRequest("i", SwapRequest.Mode.SWAP, MODULES, List.of(), "");
    SwapRequest conditional = request.withExpectedModules(MODULES);

    assertThat(Authorization.encodeSignedData(conditional, "g", 1000, new byte[0]))
        .isEqualTo(Authorization.encodeSignedData(request, "g", 1000, new byte[0]));
  }

  /**
   * The modules' hashes stand for the artifacts. The expected modules can only prevent the signed
   * change.
   */
  @Test
  void requestHasNoOtherUnsignedField() {
    assertThat(List.of(SwapRequest.class, ModuleSpec.class, ModuleSpec.Component.class))
        .flatMap(type -> List.of(type.getRecordComponents()))
        .map(RecordComponent::getName)
        .as("a new field needs a new version in Authorization")
        .containsExactly(
            "id",
            "mode",
            "modules",
            "artifacts",
            "authorization",
            "shadow",
            "declaredLatency",
            "expectedModules",
            "kind",
            "name",
            "parameters",
            "artifactHash",
            "components",
            "name",
            "parameters",
            "artifactHash",
            "service");
  }
}
