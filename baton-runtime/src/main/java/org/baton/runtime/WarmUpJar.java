package org.baton.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.protocols.BuiltInFactory;
import org.baton.spi.ModuleFactory;

/**
 * A jar with a copy of the built-in modules, which a warm-up transfers and loads like any other.
 */
final class WarmUpJar {
  /** The internal names of the classes that a jar does not share with its member. */
  private static final Pattern COPIED_CLASS = Pattern.compile("org/baton/(?!api/|spi/).*");

  private WarmUpJar() {}

  /** Returns the unsigned request that installs the jar's first module of each kind. */
  static SwapRequest createSwapRequest() throws IOException {
    List<ModuleFactory> factories =
        ServiceLoader.load(ModuleFactory.class, BuiltInFactory.class.getClassLoader()).stream()
            .filter(provider -> BuiltInFactory.class.isAssignableFrom(provider.type()))
            .map(ServiceLoader.Provider::get)
            .toList();
    Artifact jar = buildJar(factories.stream().map(it -> it.getClass().getName()).toList());
    Map<ModuleKind, ModuleSpec> modules = new EnumMap<>(ModuleKind.class);
    for (ModuleFactory factory : factories) {
      ModuleDescription module = factory.describe();
      modules.putIfAbsent(module.kind(), jar.selectModule(module.kind(), module.name()));
    }
    return SwapRequest.of(modules.values().toArray(ModuleSpec[]::new)).withArtifacts(jar);
  }

  private static Artifact buildJar(List<String> factoryNames) throws IOException {
    var manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Baton-SPI-Version", Integer.toString(ModuleFactory.SPI_VERSION));
    var bytes = new ByteArrayOutputStream();
    try (var output = new JarOutputStream(bytes, manifest)) {
      output.putNextEntry(new JarEntry("META-INF/services/" + ModuleFactory.class.getName()));
      output.write(String.join("\n", factoryNames).getBytes(UTF_8));
      Set<String> copiedNames = new HashSet<>();
      for (String factoryName : factoryNames) {
        copyReachableClasses(factoryName.replace('.', '/'), copiedNames, output);
      }
    }
    return new Artifact(bytes.toByteArray());
  }

  private static void copyReachableClasses(
      String internalName, Set<String> copiedNames, JarOutputStream output) throws IOException {
    if (!COPIED_CLASS.matcher(internalName).matches() || !copiedNames.add(internalName)) {
      return;
    }
    String path = internalName + ".class";
    byte[] classFile;
    try (InputStream input = BuiltInFactory.class.getResourceAsStream("/" + path)) {
      if (input == null) {
        throw new IOException("the class path has no resource " + path);
      }
      classFile = input.readAllBytes();
    }
    output.putNextEntry(new JarEntry(path));
    output.write(classFile);
    for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
      if (entry instanceof ClassEntry reference) {
        copyReachableClasses(reference.asInternalName(), copiedNames, output);
      }
    }
  }
}
