package org.baton.runtime.loader;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.ZipException;
import jdk.security.jarsigner.JarSignerException;
import org.baton.api.Artifact;
import org.baton.api.Credentials;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.transport.security.LoadedCredentials;

/** Implements {@link Credentials#sign}. */
public final class SwapSigner {
  /** How long members accept a signed request. It includes the skew between the clocks. */
  private static final Duration REQUEST_VALIDITY = Duration.ofMinutes(15);

  private SwapSigner() {}

  /**
   * Signs each unsigned jar of {@code request}, replaces its hash in the modules, and signs the
   * result. Whether {@code operator} is an operator of {@code group} is for the members to decide.
   *
   * @throws IllegalArgumentException if a credential file or a jar is invalid
   */
  public static SwapRequest sign(Credentials operator, String group, SwapRequest request) {
    return sign(operator, group, request, Instant.now().plus(REQUEST_VALIDITY));
  }

  static SwapRequest sign(Credentials files, String group, SwapRequest request, Instant expiry) {
    LoadedCredentials operator = LoadedCredentials.load(files);
    try {
      Map<String, Artifact> signedJars = new LinkedHashMap<>();
      for (Artifact jar : request.artifacts()) {
        signedJars.put(jar.getHash(), signJar(jar, operator));
      }
      List<ModuleSpec> modules =
          request.modules().stream().map(spec -> replaceHash(spec, signedJars)).toList();
      List<Artifact> artifacts = List.copyOf(signedJars.values());
      var unsigned = new SwapRequest(request.id(), request.mode(), modules, artifacts, "");
      String authorization = RequestSignature.sign(unsigned, operator, group, expiry);
      return new SwapRequest(request.id(), request.mode(), modules, artifacts, authorization);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot sign with " + files.privateKey() + ": " + e.getMessage(), e);
    }
  }

  private static Artifact signJar(Artifact jar, LoadedCredentials operator)
      throws CertificateException {
    byte[] bytes = jar.copyBytes();
    try {
      boolean isSigned = JarSignature.isSigned(JarContents.read(bytes));
      return isSigned ? jar : new Artifact(JarSignature.sign(bytes, operator));
    } catch (Refused e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    } catch (ZipException | JarSignerException e) {
      throw new IllegalArgumentException(
          "cannot sign the jar: " + Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ModuleSpec replaceHash(ModuleSpec spec, Map<String, Artifact> signedJars) {
    Artifact jar = signedJars.get(spec.artifactHash());
    return jar == null
        ? spec
        : jar.selectModule(spec.kind(), spec.name()).withParameters(spec.parameters());
  }
}
