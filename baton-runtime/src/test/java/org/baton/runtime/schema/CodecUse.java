package org.baton.runtime.schema;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A class literal from which the product creates a codec or a channel.
 *
 * @param userName the simple name of the top-level class that has the literal
 */
record CodecUse(Class<?> type, Kind kind, Optional<Integer> channelId, String userName) {
  enum Kind {
    CODEC,
    FIXED_LAYOUT,
    CHANNEL
  }

  private static final String CODEC_CLASS = "org/baton/spi/codec/Codec";
  private static final Set<String> CHANNEL_CLASSES =
      Set.of(
          "org/baton/spi/service/Channel",
          "org/baton/core/system/BulkChannel",
          "org/baton/core/system/RelayedChannel");

  /** Scans the bytecode of the Maven module of {@code anchor}, so that no list can be outdated. */
  static List<CodecUse> findUses(Class<?> anchor) throws Exception {
    Path location = Path.of(anchor.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (FileSystem jar = Files.isDirectory(location) ? null : FileSystems.newFileSystem(location);
        Stream<Path> files = Files.walk(jar == null ? location : jar.getPath("/"))) {
      List<CodecUse> uses = new ArrayList<>();
      for (Path file : files.filter(it -> it.toString().endsWith(".class")).toList()) {
        addUses(
            file.getFileName().toString().replaceFirst("[$.].*", ""), readInstructions(file), uses);
      }
      return uses;
    }
  }

  private static List<CodeElement> readInstructions(Path classFile) throws IOException {
    return ClassFile.of().parse(classFile).methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(code -> code.elementStream().filter(Instruction.class::isInstance))
        .toList();
  }

  private static void addUses(String userName, List<CodeElement> code, List<CodecUse> uses)
      throws ReflectiveOperationException {
    ClassDesc literal = null;
    Optional<Integer> precedingInteger = Optional.empty();
    CodeElement previous = null;
    for (CodeElement instruction : code) {
      if (getConstant(instruction) instanceof ClassDesc type) {
        literal = type;
        precedingInteger =
            getConstant(previous) instanceof Integer id ? Optional.of(id) : Optional.empty();
      } else if (literal != null
          && instruction instanceof InvokeInstruction call
          && call.type().stringValue().contains("Ljava/lang/Class;")) {
        Optional<Kind> kind = classifyCall(call);
        if (kind.isPresent()) {
          Class<?> type = Class.forName(literal.packageName() + "." + literal.displayName());
          uses.add(new CodecUse(type, kind.get(), precedingInteger, userName));
        }
        literal = null;
      }
      previous = instruction;
    }
  }

  private static Object getConstant(CodeElement instruction) {
    return instruction instanceof ConstantInstruction constant ? constant.constantValue() : null;
  }

  private static Optional<Kind> classifyCall(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    if (owner.equals(CODEC_CLASS)) {
      return Optional.of(call.name().equalsString("of") ? Kind.CODEC : Kind.FIXED_LAYOUT);
    }
    if (owner.endsWith("/FileTransfer")) {
      return Optional.of(Kind.CODEC);
    }
    return CHANNEL_CLASSES.contains(owner) ? Optional.of(Kind.CHANNEL) : Optional.empty();
  }
}
