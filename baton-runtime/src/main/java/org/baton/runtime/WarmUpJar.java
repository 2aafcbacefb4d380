package org.baton.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.HashSet;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.SwapRequest;
import org.baton.protocols.BuiltInFactory;
import org.baton.protocols.detector.HeartbeatDetector;
import org.baton.spi.ModuleFactory;

/** A jar with a copy of a built-in module, which a warm-up transfers and loads like any other. */
final class WarmUpJar {
  private static final String BUILT_IN_PREFIX =
      BuiltInFactory.class.getPackageName().replace('.', '/');

  private WarmUpJar() {}

  /** Returns the unsigned request that installs the jar's module. */
  static SwapRequest createSwapRequest() throws IOException {
    ModuleFactory factory = new HeartbeatDetector.Factory();
    String factoryName = factory.getClass().getName();
    var manifest = new Manifest();
    Attributes attributes = manifest.getMainAttributes();
    attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
    attributes.putValue("Baton-SPI-Version", Integer.toString(ModuleFactory.SPI_VERSION));
    var bytes = new ByteArrayOutputStream();
    try (var output = new JarOutputStream(bytes, manifest)) {
      output.putNextEntry(new JarEntry("META-INF/services/" + ModuleFactory.class.getName()));
      output.write(factoryName.getBytes(UTF_8));
      copyReachableClasses(factoryName.replace('.', '/'), new HashSet<>(), output);
    }
    var jar = new Artifact(bytes.toByteArray());
    ModuleDescription module = factory.describe();
    return SwapRequest.of(jar.selectModule(module.kind(), module.name())).withArtifacts(jar);
  }

  private static void copyReachableClasses(
      String internalName, Set<String> copiedNames, JarOutputStream output) throws IOException {
    if (!internalName.startsWith(BUILT_IN_PREFIX) || !copiedNames.add(internalName)) {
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
