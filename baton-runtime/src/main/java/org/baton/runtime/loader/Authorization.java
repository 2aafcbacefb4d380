package org.baton.runtime.loader;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.spi.codec.Codec;

/**
 * The content of {@link SwapRequest#authorization()}, whose text is a version, a dot, and Base64
 * data.
 *
 * <p>A group retains the request that installed a jar, and verifies it again in later releases, so
 * the layouts of version 1 never change. To sign a further field, add a statement with a purpose of
 * its own, and use the earlier one only for requests that leave the field unset.
 */
@SuppressWarnings("ArrayRecordComponent")
record Authorization(long expiryMillis, byte[] certificateChain, byte[] signature) {
  private static final String VERSION_PREFIX = "1.";

  /** Keeps a signature that the same key made for another purpose from being valid here. */
  private static final String PURPOSE = "Baton swap request, version 1";

  private record Statement(
      String purpose,
      String group,
      String id,
      int mode,
      List<SignedModule> modules,
      long expiryMillis) {}

  private static final String COMPARISON_PURPOSE = "Baton swap request, version 2";

  private record ComparisonStatement(
      String purpose, Statement request, long shadowNanos, long declaredLatencyNanos) {}

  private record SignedModule(
      int kind, String name, Map<String, String> parameters, String artifactHash) {}

  static Authorization parse(String text) throws Refused {
    if (text.isEmpty()) {
      throw new Refused("the request is not signed by an operator; see Credentials.sign");
    }
    if (!text.startsWith(VERSION_PREFIX)) {
      throw new Refused("the request's authorization has an unsupported format version");
    }
    return Codec.ofFixedLayout(Authorization.class)
        .decode(Base64.getDecoder().decode(text.substring(VERSION_PREFIX.length())));
  }

  String toText() {
    byte[] bytes = Codec.ofFixedLayout(Authorization.class).encode(this);
    return VERSION_PREFIX + Base64.getEncoder().encodeToString(bytes);
  }

  /** Returns the bytes that the signature covers. */
  static byte[] encodeSignedData(
      SwapRequest request, String group, long expiryMillis, byte[] certificateChain) {
    int mode =
        switch (request.mode()) {
          case SWAP -> 0;
          case DRY_RUN -> 1;
          case ROLLBACK -> 2;
        };
    var modules = request.modules().stream().flatMap(Authorization::toSignedModules).toList();
    var base = new Statement(PURPOSE, group, request.id(), mode, modules, expiryMillis);
    byte[] statement =
        request.hasComparisonSettings()
            ? Codec.ofFixedLayout(ComparisonStatement.class)
                .encode(
                    new ComparisonStatement(
                        COMPARISON_PURPOSE,
                        base,
                        request.shadow().toNanos(),
                        request.declaredLatency().toNanos()))
            : Codec.ofFixedLayout(Statement.class).encode(base);
    ByteBuffer data = ByteBuffer.allocate(statement.length + certificateChain.length);
    return data.put(statement).put(certificateChain).array();
  }

  /** Each component follows its main module, with the kind 3 and the name SERVICE/NAME. */
  private static Stream<SignedModule> toSignedModules(ModuleSpec spec) {
    return Stream.concat(
        Stream.of(toSignedModule(spec)),
        spec.components().stream()
            .map(
                it ->
                    new SignedModule(
                        3,
                        it.service() + "/" + it.name(),
                        new TreeMap<>(it.parameters()),
                        it.artifactHash())));
  }

  private static SignedModule toSignedModule(ModuleSpec spec) {
    int kind =
        switch (spec.kind()) {
          case FAILURE_DETECTOR -> 0;
          case RELIABLE_MULTICAST -> 1;
          case TOTAL_ORDER -> 2;
        };
    return new SignedModule(
        kind, spec.name(), new TreeMap<>(spec.parameters()), spec.artifactHash());
  }
}
