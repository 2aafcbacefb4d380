package org.baton.runtime.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.loader.TestJars.FACTORY_CLASS_FILE;
import static org.baton.runtime.loader.TestJars.SERVICE_FILE;
import static org.baton.runtime.loader.TestJars.compileJar;
import static org.baton.runtime.loader.TestJars.editJar;
import static org.baton.runtime.loader.TestJars.selectSample;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Artifact;
import org.baton.api.Credentials;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader.Expired;
import org.baton.core.platform.ModuleLoader.Grant;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.spi.ModuleFactory;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.ReloadingCredentials;
import org.baton.transport.security.Role;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthorizationTest {
  private static final String GROUP = "orders";
  private static final Duration VALIDITY = Duration.ofDays(1);

  /** The jar's static initializer sets this property. */
  private static final String EXECUTED_PROPERTY = "baton.test.jar-executed";

  @TempDir static Path directory;
  private static Artifact jar;
  private static Credentials member;
  private static Credentials operator;
  private static Credentials foreignOperator;
  private static Credentials otherGroupOperator;

  private final JarModuleLoader loader = createLoader(member);

  @BeforeAll
  static void createCredentials() throws IOException {
    jar =
        compileJar(
            directory,
            "static { System.setProperty(\"%s\", \"true\"); }".formatted(EXECUTED_PROPERTY));
    CredentialGenerator.generateAll(directory, GROUP, VALIDITY);
    CredentialGenerator.generateAll(directory.resolve("foreign"), GROUP, VALIDITY);
    member = Credentials.inDirectory(directory, "member");
    operator = CredentialGenerator.issue(directory, "release", Role.OPERATOR, GROUP, VALIDITY);
    foreignOperator = Credentials.inDirectory(directory.resolve("foreign"), "operator");
    otherGroupOperator =
        CredentialGenerator.issue(directory, "quotes", Role.OPERATOR, "quotes", VALIDITY);
  }

  @BeforeEach
  void clearExecutedProperty() {
    System.clearProperty(EXECUTED_PROPERTY);
  }

  @Test
  void acceptsWhatAnOperatorSigned() throws Refused {
    SwapRequest signed = signAs(operator);

    assertThat(loader.authorize(signed.withArtifacts()).map(Grant::operator)).contains("release");
    assertThat(verifyAndLoad(jar, List.of(signed)).describe().name()).isEqualTo("sample");
    assertThat(System.getProperty(EXECUTED_PROPERTY)).isEqualTo("true");
  }

  @Test
  void signatureCoversTheShadowAndTheDeclaredLatency() throws Refused {
    Duration duration = Duration.ofMillis(100);
    SwapRequest signed = SwapSigner.sign(operator, GROUP, createRequest().withShadow(duration));

    assertThat(loader.authorize(signed)).isPresent();
    assertThat(verifyAndLoad(jar, List.of(signed)).describe().name()).isEqualTo("sample");
    assertRequestRefused(signed.withShadow(Duration.ZERO), "altered after signing");
    assertRequestRefused(signed.withDeclaredLatency(duration), "altered after signing");
    assertRequestRefused(signAs(operator).withDeclaredLatency(duration), "altered after signing");
  }

  @Test
  void signingKeepsTheJarAndItsHash() {
    SwapRequest signed = signAs(operator);

    assertThat(signed.modules()).isEqualTo(createRequest().modules());
    assertThat(signed.artifacts()).containsExactly(jar);
  }

  @Test
  void needsNoSignatureWithSecurityDisabled() throws Refused {
    var config = MemberConfig.builder(GROUP, "127.0.0.1:0").memoryOnly().disableSecurity().build();
    assertThat(new JarModuleLoader(config, Optional.empty()).authorize(createRequest())).isEmpty();
  }

  @Test
  void refusesAMemberCredential() {
    assertSignerRefused(member, "lacks the operator role in group 'orders'");
  }

  @Test
  void refusesAnotherAuthority() {
    assertSignerRefused(foreignOperator, "no valid path to a trusted authority");
  }

  @Test
  void refusesAnotherGroup() {
    assertSignerRefused(otherGroupOperator, "lacks the operator role in group 'orders'");
    assertRequestRefused(SwapSigner.sign(operator, "quotes", createRequest()), "another group");
  }

  @Test
  void refusesAnExpiredRequest() {
    Instant expiry = Instant.now().minusSeconds(1);
    assertRequestRefused(SwapSigner.sign(operator, GROUP, createRequest(), expiry), "expired at");
  }

  @ParameterizedTest
  @CsvSource({"-1, expired at", "25, over a day after"})
  void onlyAValidSignatureIsRefusedForTheTimeAlone(long hoursToExpiry, String expectedCause) {
    Instant expiry = Instant.now().plus(Duration.ofHours(hoursToExpiry));
    SwapRequest signed = SwapSigner.sign(operator, GROUP, createRequest(), expiry);

    assertThatThrownBy(() -> loader.authorize(signed))
        .isInstanceOf(Expired.class)
        .hasMessageContaining(expectedCause);
    assertThatThrownBy(() -> loader.authorize(signed.withId("other")))
        .isExactlyInstanceOf(Refused.class);
  }

  @Test
  void grantHasTheSignedExpiry() throws Refused {
    Instant expiry = Instant.now().plusSeconds(600);

    assertThat(loader.authorize(SwapSigner.sign(operator, GROUP, createRequest(), expiry)))
        .contains(new Grant("release", expiry.toEpochMilli()));
  }

  @Test
  void refusesAnAlteredRequest() {
    SwapRequest signed = signAs(operator);
    ModuleSpec spec = signed.modules().getFirst();
    assertRequestRefused(signed.withId("other"), "altered");
    assertRequestRefused(signed.asDryRun(), "altered");
    for (ModuleSpec altered :
        List.of(
            spec.withParameters(Map.of("a", "2")),
            new ModuleSpec(spec.kind(), "other", spec.parameters(), spec.artifactHash()),
            new ModuleSpec(spec.kind(), spec.name(), spec.parameters(), "0".repeat(64)))) {
      assertRequestRefused(
          new SwapRequest(
              signed.id(), signed.mode(), List.of(altered), List.of(), signed.authorization()),
          "altered");
    }
  }

  @Test
  void refusesAMissingOrMalformedAuthorization() {
    assertRequestRefused(createRollback(""), "not signed");
    assertRequestRefused(createRollback("2.AAAA"), "unsupported format version");
    assertRequestRefused(createRollback("1.?"), "malformed");
    assertRequestRefused(createRollback("1.AAAA"), "not signed");
  }

  @Test
  void refusesAnAuthorizationWithAnyByteChanged() throws Refused {
    String valid = SwapSigner.sign(operator, GROUP, createRollback("")).authorization();
    assertThat(loader.authorize(createRollback(valid))).isPresent();
    byte[] bytes = Base64.getDecoder().decode(valid.substring(2));
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] ^= 2;
      assertRequestRefused(createRollback("1." + Base64.getEncoder().encodeToString(bytes)), "");
      bytes[index] ^= 2;
    }
  }

  @Test
  void refusesAnUnsignedJar() {
    assertJarRefused(jar, List.of(), "the jar is not signed by an operator");
    assertJarRefused(jar, List.of(createRequest()), "the jar is not signed by an operator");
  }

  @Test
  void refusesAnAlteredJar() throws IOException {
    SwapRequest signed = signAs(operator);
    for (Artifact altered :
        List.of(
            editJar(jar, files -> files.get(FACTORY_CLASS_FILE)[20] ^= 1),
            editJar(jar, files -> files.remove(SERVICE_FILE)),
            editJar(jar, files -> files.put("sample/Added.class", new byte[1])))) {
      ModuleSpec spec = selectSample(altered).withParameters(Map.of("a", "1"));
      var redirected =
          new SwapRequest(
              signed.id(), signed.mode(), List.of(spec), List.of(), signed.authorization());

      assertThatThrownBy(() -> loader.load(selectSample(jar), altered))
          .hasMessageContaining("is missing");
      assertJarRefused(altered, List.of(signed), "no request names its hash");
      assertJarRefused(altered, List.of(redirected), "altered after signing");
    }
  }

  @Test
  void oneValidSignatureSufficesForAJar() throws Refused {
    List<SwapRequest> requests = List.of(signAs(foreignOperator), signAs(operator));

    assertThat(verifyAndLoad(jar, requests).describe().name()).isEqualTo("sample");
  }

  @Test
  void loadsAJarButRefusesARequestAfterTheCertificateExpired() throws Refused {
    Credentials expired =
        CredentialGenerator.issue(directory, "expired", Role.OPERATOR, GROUP, Duration.ofNanos(1));
    SwapRequest signed = signAs(expired);

    assertRequestRefused(signed, "is valid only from");
    assertThat(verifyAndLoad(jar, List.of(signed)).describe().name()).isEqualTo("sample");
  }

  @Test
  void followsTheTrustedAuthoritiesWithoutARestart() throws Exception {
    Path authorities = Files.copy(member.authorities(), directory.resolve("rotating.pem"));
    JarModuleLoader rotating =
        createLoader(new Credentials(authorities, member.certificateChain(), member.privateKey()));
    SwapRequest signed = signAs(foreignOperator);
    assertThatThrownBy(() -> rotating.authorize(signed)).isInstanceOf(Refused.class);

    Files.writeString(
        authorities,
        Files.readString(authorities) + Files.readString(foreignOperator.authorities()));

    assertThat(rotating.authorize(signed).map(Grant::operator)).contains("operator");
  }

  private ModuleFactory verifyAndLoad(Artifact artifact, List<SwapRequest> requests)
      throws Refused {
    loader.verifyJar(artifact.getHash(), requests);
    return loader.load(selectSample(artifact), artifact);
  }

  private void assertSignerRefused(Credentials signer, String expectedCause) {
    SwapRequest signed = signAs(signer);
    assertRequestRefused(signed, expectedCause);
    assertJarRefused(jar, List.of(signed), expectedCause);
  }

  private void assertRequestRefused(SwapRequest request, String expectedCause) {
    assertThatThrownBy(() -> loader.authorize(request))
        .isInstanceOf(Refused.class)
        .hasMessageContaining(expectedCause);
  }

  private void assertJarRefused(
      Artifact refusedJar, List<SwapRequest> requests, String expectedCause) {
    assertThatThrownBy(() -> verifyAndLoad(refusedJar, requests))
        .isInstanceOf(Refused.class)
        .hasMessageContaining(expectedCause);
    assertThat(System.getProperty(EXECUTED_PROPERTY)).isNull();
  }

  private static SwapRequest signAs(Credentials signer) {
    return SwapSigner.sign(signer, GROUP, createRequest());
  }

  private static SwapRequest createRequest() {
    return SwapRequest.of(selectSample(jar).withParameters(Map.of("a", "1"))).withArtifacts(jar);
  }

  private static SwapRequest createRollback(String authorization) {
    return new SwapRequest("id", SwapRequest.Mode.ROLLBACK, List.of(), List.of(), authorization);
  }

  private static JarModuleLoader createLoader(Credentials credentials) {
    return new JarModuleLoader(
        MemberConfig.builder(GROUP, "127.0.0.1:0").memoryOnly().credentials(credentials).build(),
        Optional.of(new ReloadingCredentials(credentials)));
  }
}
