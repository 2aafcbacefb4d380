package org.baton.transport.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import org.baton.api.Credentials;
import org.baton.transport.MemberCredentials;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  private static final String GROUP = "orders east/1";
  private static final Duration VALIDITY = Duration.ofDays(1);

  @TempDir private Path directory;
  private Credentials member;
  private Credentials operator;

  @BeforeEach
  void generateCredentials() {
    CredentialGenerator.generateAll(directory, GROUP, VALIDITY);
    member = Credentials.inDirectory(directory, "member");
    operator = Credentials.inDirectory(directory, "operator");
  }

  @Test
  void grantsOneRoleInOneGroup() throws CertificateException {
    LoadedCredentials loaded = LoadedCredentials.load(member);
    List<X509Certificate> chain = LoadedCredentials.load(operator).certificateChain();

    loaded.verifyChain(chain, Role.OPERATOR, GROUP);
    assertThatThrownBy(() -> loaded.verifyChain(chain, Role.MEMBER, GROUP))
        .hasMessageContaining("found [urn:baton:operator:orders%20east%2F1]");
    assertThatThrownBy(() -> loaded.verifyChain(chain, Role.OPERATOR, "orders"))
        .hasMessageContaining("lacks the operator role in group 'orders'");
    assertThat(chain.getFirst().getExtendedKeyUsage()).contains("1.3.6.1.5.5.7.3.3"); // codeSigning
  }

  @Test
  void rejectsExpiredAndForeignChains(@TempDir Path foreignDirectory) {
    CredentialGenerator.generateAll(foreignDirectory, GROUP, VALIDITY);
    var foreign = LoadedCredentials.load(Credentials.inDirectory(foreignDirectory, "member"));
    LoadedCredentials loaded = LoadedCredentials.load(member);
    Instant later = Instant.now().plus(VALIDITY.multipliedBy(2));
    List<X509Certificate> foreignChain =
        List.of(foreign.certificateChain().getFirst(), foreign.authorities().getFirst());

    assertThatThrownBy(() -> loaded.verifyChain(foreignChain, Role.MEMBER, GROUP))
        .hasMessageContaining("no valid path to a trusted authority");
    assertThatThrownBy(
            () -> loaded.verifyChain(loaded.certificateChain(), Role.MEMBER, GROUP, later))
        .hasMessageContaining("is valid only from");
  }

  @Test
  void newCertificateIsValidOnAHostWhoseClockIsBehind() {
    LoadedCredentials loaded = LoadedCredentials.load(member);
    Instant slowTime = Instant.now().minus(Duration.ofDays(400));

    assertThatNoException()
        .isThrownBy(
            () -> loaded.verifyChain(loaded.certificateChain(), Role.MEMBER, GROUP, slowTime));
  }

  @Test
  void restrictsKeysToTheirOwner() throws IOException {
    for (String name : List.of("ca.key", "member.key", "operator.key")) {
      assertThat(Files.getPosixFilePermissions(directory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void neverOverwritesFiles() {
    LoadedCredentials before = LoadedCredentials.load(member);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> CredentialGenerator.generateAll(directory, GROUP, VALIDITY))
        .withMessageContaining("ca.pem already exists");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> issueMember("member"))
        .withMessageContaining("member.pem already exists");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> issueMember("../member"))
        .withMessageContaining("name '../member'");
    assertThat(LoadedCredentials.load(member)).isEqualTo(before);
  }

  @Test
  void readsFilesWithByteOrderMarkAndCrlf() throws IOException {
    LoadedCredentials before = LoadedCredentials.load(member);
    for (Path file :
        List.of(member.authorities(), member.certificateChain(), member.privateKey())) {
      Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n\r\n"));
    }
    assertThat(LoadedCredentials.load(member)).isEqualTo(before);
  }

  @Test
  void namesFileAndCauseOfInvalidCredentials() throws IOException {
    String otherKey = Files.readString(operator.privateKey());
    assertLoadFails(member.privateKey(), _ -> otherKey, "is not the key of the certificate");
    assertLoadFails(
        member.privateKey(), text -> text.replace("PRIVATE", "ENCRYPTED PRIVATE"), "unencrypted");
    assertLoadFails(member.certificateChain(), text -> text.substring(0, 200), "truncated");
    assertLoadFails(member.certificateChain(), text -> text.replace("MII", "AAA"), "malformed");
    assertLoadFails(member.authorities(), _ -> "", "no PEM block 'BEGIN CERTIFICATE'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LoadedCredentials.load(Credentials.inDirectory(directory, "absent")))
        .withMessageContaining("absent.pem does not exist");
  }

  @Test
  void keepsLastValidCredentialsDuringRotation() throws IOException {
    var reloading = MemberCredentials.loadCredentials(member, GROUP);
    LoadedCredentials initial = reloading.get();
    Credentials renewed = issueMember("renewed");

    Files.copy(operator.certificateChain(), member.certificateChain(), REPLACE_EXISTING);
    Files.copy(operator.privateKey(), member.privateKey(), REPLACE_EXISTING);
    assertThat(reloading.get()).as("with the wrong role").isSameAs(initial);
    Files.copy(renewed.certificateChain(), member.certificateChain(), REPLACE_EXISTING);
    assertThat(reloading.get()).as("with the wrong key").isSameAs(initial);
    Files.copy(renewed.privateKey(), member.privateKey(), REPLACE_EXISTING);
    assertThat(reloading.get()).isEqualTo(LoadedCredentials.load(renewed));
  }

  private Credentials issueMember(String name) {
    return CredentialGenerator.issue(directory, name, Role.MEMBER, GROUP, VALIDITY);
  }

  private void assertLoadFails(Path file, UnaryOperator<String> edit, String cause)
      throws IOException {
    String original = Files.readString(file);
    Files.writeString(file, edit.apply(original));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LoadedCredentials.load(member))
        .withMessageContainingAll(file.toString(), cause);
    Files.writeString(file, original);
  }
}
