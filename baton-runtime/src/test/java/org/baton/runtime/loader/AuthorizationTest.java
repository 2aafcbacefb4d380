package org.baton.runtime.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.jar.JarFile;
import org.baton.api.Artifact;
import org.baton.api.Credentials;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.Role;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorizationTest {
  private static final String GROUP = "orders";
  private static final Duration VALIDITY = Duration.ofDays(1);

  /** The jar's static initializer sets this property. */
  private static final String EXECUTED_PROPERTY = "baton.test.jar-executed";

  @TempDir static Path directory;
  private static Artifact unsignedJar;
  private static Credentials member;
  private static Credentials operator;
  private static Credentials foreignOperator;
  private static Credentials otherGroupOperator;

  private final JarModuleLoader loader = createLoader(member);

  @BeforeAll
  static void createCredentials() throws IOException {
    unsignedJar =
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
    Artifact jar = signed.artifacts().getFirst();

    assertThat(signed.modules())
        .containsExactly(selectSample(jar).withParameters(Map.of("a", "1")));
    assertThat(loader.authorize(signed.withArtifacts())).contains("release");
    assertThat(loader.load(selectSample(jar), jar).describe().name()).isEqualTo("sample");
    assertThat(System.getProperty(EXECUTED_PROPERTY)).isEqualTo("true");
  }

  @Test
  void keepsASignedJarUnchanged() throws Refused {
    SwapRequest signed = signAs(operator);
    SwapRequest again =
        SwapSigner.sign(Credentials.inDirectory(directory, "operator"), GROUP, signed);

    assertThat(again.modules()).isEqualTo(signed.modules());
    assertThat(loader.authorize(again)).contains("operator");
  }

  @Test
  void needsNoSignatureWithSecurityDisabled() throws Refused {
    var config = MemberConfig.builder(GROUP, "127.0.0.1:0").memoryOnly().disableSecurity().build();
    assertThat(new JarModuleLoader(config).authorize(createRequest())).isEmpty();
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
            new ModuleSpec(spec.kind(), spec.name(), spec.parameters(), unsignedJar.getHash()))) {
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
    assertJarRefused(unsignedJar, "the jar is not signed by an operator");
  }

  @Test
  void refusesAnAlteredJar() throws IOException {
    Artifact jar = signAs(operator).artifacts().getFirst();
    assertJarRefused(editJar(jar, files -> files.get(FACTORY_CLASS_FILE)[20] ^= 1), "digest error");
    assertJarRefused(editJar(jar, files -> files.remove(SERVICE_FILE)), "was removed");
    assertJarRefused(
        editJar(jar, files -> editManifest(files, "Version: 1\r\n", "Version: 1\r\nAdded: 1\r\n")),
        "altered");
    assertJarRefused(
        editJar(
            jar,
            files -> {
              files.remove(SERVICE_FILE);
              editManifest(files, "Name: " + SERVICE_FILE + "\r\n.*\r\n\r\n", "");
            }),
        "altered");
  }

  @Test
  void refusesAnExtendedJar() throws IOException {
    Artifact jar = signAs(operator).artifacts().getFirst();
    for (String name :
        List.of("sample/Added.class", "META-INF/services/added", "META-INF/a/B.SF")) {
      assertJarRefused(
          editJar(jar, files -> files.put(name, new byte[1])),
          "entry " + name + " of the jar is not signed");
    }
  }

  @Test
  void loadsAJarButRefusesARequestAfterTheCertificateExpired() throws Refused {
    Credentials expired =
        CredentialGenerator.issue(directory, "expired", Role.OPERATOR, GROUP, Duration.ofNanos(1));
    SwapRequest signed = signAs(expired);
    Artifact jar = signed.artifacts().getFirst();

    assertRequestRefused(signed, "is valid only from");
    assertThat(loader.load(selectSample(jar), jar).describe().name()).isEqualTo("sample");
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

    assertThat(rotating.authorize(signed)).contains("operator");
  }

  private void assertSignerRefused(Credentials signer, String expectedCause) {
    SwapRequest signed = signAs(signer);
    assertRequestRefused(signed, expectedCause);
    assertJarRefused(signed.artifacts().getFirst(), expectedCause);
  }

  private void assertRequestRefused(SwapRequest request, String expectedCause) {
    assertThatThrownBy(() -> loader.authorize(request))
        .isInstanceOf(Refused.class)
        .hasMessageContaining(expectedCause);
  }

  private void assertJarRefused(Artifact jar, String expectedCause) {
    assertThatThrownBy(() -> loader.load(selectSample(jar), jar))
        .isInstanceOf(Refused.class)
        .hasMessageContaining(expectedCause);
    assertThat(System.getProperty(EXECUTED_PROPERTY)).isNull();
  }

  private static void editManifest(Map<String, byte[]> files, String regex, String replacement) {
    String manifest = new String(files.get(JarFile.MANIFEST_NAME), UTF_8);
    files.put(JarFile.MANIFEST_NAME, manifest.replaceFirst(regex, replacement).getBytes(UTF_8));
  }

  private static SwapRequest signAs(Credentials signer) {
    return SwapSigner.sign(signer, GROUP, createRequest());
  }

  private static SwapRequest createRequest() {
    return SwapRequest.of(selectSample(unsignedJar).withParameters(Map.of("a", "1")))
        .withArtifacts(unsignedJar);
  }

  private static SwapRequest createRollback(String authorization) {
    return new SwapRequest("id", SwapRequest.Mode.ROLLBACK, List.of(), List.of(), authorization);
  }

  private static JarModuleLoader createLoader(Credentials credentials) {
    return new JarModuleLoader(
        MemberConfig.builder(GROUP, "127.0.0.1:0").memoryOnly().credentials(credentials).build());
  }
}
