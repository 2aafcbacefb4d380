package org.baton.runtime.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.baton.runtime.loader.TestJars.FACTORY_CLASS_FILE;
import static org.baton.runtime.loader.TestJars.SERVICE_FILE;
import static org.baton.runtime.loader.TestJars.compileJar;
import static org.baton.runtime.loader.TestJars.createManifest;
import static org.baton.runtime.loader.TestJars.editJar;
import static org.baton.runtime.loader.TestJars.selectSample;

import io.netty.util.ReferenceCountUtil;
import io.netty.util.collection.LongObjectHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarFile;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.core.stack.AbandonedThreadError;
import org.baton.spi.ModuleFactory;
import org.baton.spi.codec.Codec;
import org.baton.transport.security.Role;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

class JarModuleLoaderTest {
  @TempDir static Path directory;
  private static Artifact validJar;

  private final JarModuleLoader loader =
      new JarModuleLoader(
          MemberConfig.builder("orders", "127.0.0.1:0").memoryOnly().disableSecurity().build(),
          Optional.empty());

  @BeforeAll
  static void compileValidJar() throws IOException {
    validJar = compileJar(directory, "");
  }

  @Test
  void loadsEveryListedClassPathModule() throws Refused {
    assertThat(JarModuleLoader.listModules())
        .extracting(ModuleDescription::name)
        .contains("sequencer");
    for (ModuleDescription module : JarModuleLoader.listModules()) {
      ModuleFactory factory = loader.load(ModuleSpec.of(module.kind(), module.name()), null);
      assertThat(factory.describe()).isEqualTo(module);
    }
  }

  @Test
  void loadsTwoVersionsOfOneClass() throws Exception {
    ModuleFactory first = load(compileJar(directory, "public String toString() { return \"1\"; }"));
    ModuleFactory second =
        load(compileJar(directory, "public String toString() { return \"2\"; }"));

    assertThat(first.getClass().getName()).isEqualTo(second.getClass().getName());
    assertThat(first).hasToString("1");
    assertThat(second).hasToString("2");
  }

  @Test
  void sharesOnlyTheJdkTheApiAndTheSpi() throws Exception {
    Artifact jar =
        editJar(
            validJar,
            files -> {
              addClassCopy(files, ModuleKind.class);
              addClassCopy(files, Role.class);
            });
    ClassLoader classes = load(jar).getClass().getClassLoader();

    for (Class<?> shared : List.of(ModuleKind.class, Codec.class, Nullable.class, Duration.class)) {
      assertThat(classes.loadClass(shared.getName())).isSameAs(shared);
    }
    assertThat(classes.loadClass(Role.class.getName()).getClassLoader()).isSameAs(classes);
    for (Class<?> hidden : List.of(JarModuleLoader.class, Logger.class)) {
      assertThatThrownBy(() -> classes.loadClass(hidden.getName()))
          .isInstanceOf(ClassNotFoundException.class);
    }
  }

  @Test
  void servesResourcesFromTheJar() throws Exception {
    Artifact jar = editJar(validJar, files -> files.put("sample/a table.txt", new byte[] {4, 2}));
    try (InputStream resource = load(jar).getClass().getResourceAsStream("a table.txt")) {
      assertThat(resource).hasBinaryContent(new byte[] {4, 2});
    }
  }

  @Test
  void keepsLargeResourcesOffTheHeap() throws Exception {
    int byteCount = 100 << 20;
    Artifact jar = editJar(validJar, files -> files.put("sample/table", new byte[byteCount]));
    long initialBytes = measureUsedHeapBytes();

    List<ModuleFactory> factories = List.of(load(jar), load(jar));

    assertThat(measureUsedHeapBytes() - initialBytes).isLessThan(byteCount);
    try (InputStream resource = factories.getLast().getClass().getResourceAsStream("table")) {
      assertThat(resource.transferTo(OutputStream.nullOutputStream())).isEqualTo(byteCount);
    }
  }

  @Test
  void loadsAJarWhoseLibraryHasOptionalDependencies() throws Exception {
    Path nettyCommon =
        Path.of(
            ReferenceCountUtil.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Map<String, byte[]> libraryFiles = new HashMap<>();
    editJar(new Artifact(Files.readAllBytes(nettyCommon)), libraryFiles::putAll);

    ClassLoader classes =
        load(editJar(validJar, files -> libraryFiles.forEach(files::putIfAbsent)))
            .getClass()
            .getClassLoader();

    assertThat(Class.forName(LongObjectHashMap.class.getName(), true, classes).getClassLoader())
        .isSameAs(classes);
  }

  @Test
  void collectsTheClassLoaderOfARetiredModule() throws Exception {
    // A codec, a lambda and a string concatenation each populate a cache in the SPI or the JDK.
    Artifact jar =
        compileJar(
            directory,
            """
            record Vote(long slot) {}
            static final java.util.function.Supplier<String> TEXT = () -> "vote " + new Vote(1);
            static {
              var codec = org.baton.spi.codec.Codec.of(Vote.class);
              codec.decode(codec.encode(new Vote(TEXT.get().length())));
            }
            """);
    var classes = new WeakReference<>(load(jar).getClass().getClassLoader());

    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              System.gc();
              return classes.refersTo(null);
            });
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsNoDescriptorOpen() throws Exception {
    List<ModuleFactory> factories = new ArrayList<>(List.of(load(validJar)));
    long initialCount = countDescriptors();
    while (factories.size() < 100) {
      factories.add(load(validJar));
    }
    // Other threads of the test JVM may open a few.
    assertThat(countDescriptors()).isLessThan(initialCount + factories.size() / 4);
  }

  @Test
  void refusesAnUnknownNameOrAWrongKindWithTheNamesThatExist() {
    assertThatThrownBy(
            () -> loader.load(validJar.selectModule(ModuleKind.TOTAL_ORDER, "other"), validJar))
        .hasMessage(
            "the jar has no TOTAL_ORDER module named 'other'; it has [sample (TOTAL_ORDER)]");
    assertThatThrownBy(
            () -> loader.load(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "sequencer"), null))
        .isInstanceOf(Refused.class)
        .hasMessageContainingAll("no FAILURE_DETECTOR module", "sequencer (TOTAL_ORDER)");
  }

  @Test
  void refusesAJarWithAnotherHash() {
    assertThatThrownBy(() -> loader.load(selectSample(validJar), new Artifact(new byte[1])))
        .hasMessage("the jar with hash " + validJar.getHash() + " is missing");
  }

  @Test
  void refusesACorruptJar() {
    byte[] bytes = validJar.copyBytes();
    assertRefused(new Artifact(new byte[0]), "corrupt");
    assertRefused(new Artifact("not a jar".getBytes(UTF_8)), "corrupt");
    assertRefused(new Artifact(Arrays.copyOf(bytes, bytes.length - 30)), "truncated");
    bytes[60] ^= 0x55; // Inside the first entry's data.
    assertRefused(new Artifact(bytes), "corrupt");
  }

  @Test
  void refusesADecompressionBomb() throws IOException {
    byte[] zeros = new byte[JarContents.MAX_EXPANDED_BYTES / 2];
    assertRefused(
        editJar(validJar, files -> files.putAll(Map.of("zeros", zeros, "directory/", zeros))),
        "expands to more than 134217728 bytes");
    assertRefused(
        editJar(
            validJar,
            files -> IntStream.range(0, 20_000).forEach(i -> files.put("f" + i, new byte[0]))),
        "more than 20000 entries");
  }

  @Test
  void refusesAMissingOrWrongSpiVersion() throws IOException {
    assertRefused(
        editJar(validJar, files -> files.remove(JarFile.MANIFEST_NAME)),
        "lacks the attribute 'Baton-SPI-Version: 2'");
    byte[] manifest = createManifest("Baton-SPI-Version: 3");
    assertRefused(
        editJar(validJar, files -> files.put(JarFile.MANIFEST_NAME, manifest)),
        "Baton-SPI-Version is '3'; this version of Baton supports 1, 2");
  }

  @Test
  void refusesATooNewClassFile() throws IOException {
    int majorVersionOffset = 7;
    assertRefused(
        editJar(validJar, files -> files.get(FACTORY_CLASS_FILE)[majorVersionOffset] = 120),
        "sample.Factory",
        "class file version 120");
  }

  @Test
  void refusesAMissingFactory() throws IOException {
    assertRefused(
        editJar(validJar, files -> files.remove(SERVICE_FILE)), "no factory in " + SERVICE_FILE);
    assertRefused(
        editJar(validJar, files -> files.put(SERVICE_FILE, "sample.Typo".getBytes(UTF_8))),
        "sample.Typo not found");
  }

  @Test
  void initializesClassesThatTheFactoryDoesNotUse() throws IOException {
    assertRefused(
        compileJar(directory, "static class Late { static int value = Integer.parseInt(\"x\"); }"),
        "initializing class sample.Factory$Late failed",
        "NumberFormatException");
  }

  @Test
  void refusesAStaticInitializerThatDoesNotReturn() throws Exception {
    // The loop ignores interrupts, and ends only when the test clears the property.
    String property = "baton.test.block-initializer";
    Artifact jar =
        compileJar(
            directory,
            "static { while (Boolean.getBoolean(\"%s\")) Thread.yield(); }".formatted(property));
    JarContents contents = JarContents.read(jar);
    System.setProperty(property, "true");
    try {
      assertThatThrownBy(
              () -> Factories.loadFromJar(contents, jar.getHash(), Duration.ofSeconds(1)))
          .isInstanceOf(Refused.class)
          .hasMessageEndingWith("did not finish within 1000 ms");
      String threadName = "baton-module-" + jar.getHash().substring(0, 12);
      await()
          .atMost(Duration.ofSeconds(30))
          .until(
              () ->
                  Thread.getAllStackTraces().keySet().stream()
                      .noneMatch(thread -> thread.getName().equals(threadName)));
    } finally {
      System.clearProperty(property);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "while (true) {}",
        "int count = 0; do {} while (count == 0);",
        "Object value = null; do {} while (value == null);",
        "Object value = 1; do {} while (value != null);"
      })
  void endsAnAbandonedThreadInEachKindOfLoop(String loop) throws Exception {
    Artifact jar = compileJar(directory, "public static void spin() { %s }".formatted(loop));
    Method spin = load(jar).getClass().getMethod("spin");
    var task = new FutureTask<>(() -> spin.invoke(null));

    AbandonedThreads.abandonThread(Thread.ofPlatform().daemon().start(task));

    assertThatThrownBy(() -> task.get(30, TimeUnit.SECONDS))
        .hasRootCauseInstanceOf(AbandonedThreadError.class);
  }

  private ModuleFactory load(Artifact jar) throws Refused {
    return loader.load(selectSample(jar), jar);
  }

  private void assertRefused(Artifact jar, String... expectedParts) {
    assertThatThrownBy(() -> load(jar))
        .isInstanceOf(Refused.class)
        .hasMessageContainingAll(expectedParts);
  }

  private static void addClassCopy(Map<String, byte[]> files, Class<?> type) {
    String path = type.getName().replace('.', '/') + ".class";
    try (InputStream input = type.getResourceAsStream("/" + path)) {
      files.put(path, input.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long measureUsedHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static long countDescriptors() throws IOException {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.count();
    }
  }
}
