package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.baton.api.Application;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.protocols.BuiltInFactory;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.spi.ModuleFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link LocalGroup} checks that the warm-up leaves no thread. */
class WarmUpTest extends GroupTestBase {
  @Test
  void warmUpRunsTheApplicationAndTouchesNothingOfTheRealGroup(@TempDir Path directory)
      throws Exception {
    try (var seed = ServerSocketChannel.open()) {
      seed.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      seed.configureBlocking(false);
      String occupiedAddress = "localhost:" + seed.socket().getLocalPort();
      MemberConfig config =
          MemberConfig.builder("orders", occupiedAddress)
              .seeds(List.of(occupiedAddress))
              .dataDirectory(directory)
              .sharedMemoryDirectory(directory)
              .disableSecurity()
              .build();
      var deliveryCount = new LongAdder();

      Baton.warmUp(config, () -> _ -> deliveryCount.increment(), () -> ByteBuffer.allocate(100));

      assertThat(deliveryCount.sum()).isGreaterThan(50_000);
      assertThat(WarmUpGroup.hasRunSeveralNodes()).isTrue();
      assertThat(seed.accept()).isNull();
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void warmUpOfACrowdedMachineHasTwoMembersAndPassesTheThresholdsOfItsCompiler(
      @TempDir Path directory) throws Exception {
    MemberConfig config =
        MemberConfig.builder("orders", "127.0.0.1:0")
            .memoryOnly()
            .sharedMemoryDirectory(directory)
            .disableSecurity()
            .build();
    var applicationCount = new AtomicInteger();
    var deliveryCount = new LongAdder();
    Supplier<Application> applications =
        () -> {
          applicationCount.incrementAndGet();
          return _ -> deliveryCount.increment();
        };

    WarmUpGroup.warmUp(config, applications, () -> ByteBuffer.allocate(100), 12);

    assertThat(applicationCount).hasValue(2);
    assertThat(deliveryCount.sum()).isGreaterThan(2 << 16);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void warmUpJarHasALoadableCopyOfEveryBuiltInModule() throws Exception {
    SwapRequest request = WarmUpJar.createSwapRequest();

    assertThat(request.modules()).map(ModuleSpec::kind).containsExactly(ModuleKind.values());
    assertThat(JarModuleLoader.loadFactories(request.artifacts().getFirst()))
        .noneMatch(BuiltInFactory.class::isInstance)
        .map(ModuleFactory::describe)
        .hasSizeGreaterThanOrEqualTo(9)
        .isSubsetOf(Baton.listModules());
  }

  /** The warm-up's swap alone loads the jar 15 times: for five members and three modules. */
  @Test
  void warmUpLoadsItsJarRepeatedlyAndUnloadsTheClasses() throws Exception {
    Artifact jar = WarmUpJar.createSwapRequest().artifacts().getFirst();
    long classCount = 0;
    try (var input = new ZipInputStream(jar.openStream())) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        classCount += entry.getName().endsWith(".class") ? 1 : 0;
      }
    }
    ClassLoadingMXBean classes = ManagementFactory.getClassLoadingMXBean();
    System.gc();
    long unloadedBefore = classes.getUnloadedClassCount();

    runWarmUp(() -> _ -> {});

    assertThat(classCount).isPositive();
    assertThat(classes.getUnloadedClassCount() - unloadedBefore)
        .isGreaterThanOrEqualTo(24 * classCount);
  }

  @Test
  void warmUpRepeatsAfterItsGroupFails() throws Exception {
    var applicationCount = new AtomicInteger();

    runWarmUp(() -> applicationCount.incrementAndGet() <= 5 ? WarmUpTest::failDelivery : _ -> {});

    assertThat(applicationCount).hasValue(10);
  }

  @Test
  void warmUpThrowsAfterThreeFailures() {
    assertThatThrownBy(() -> runWarmUp(() -> WarmUpTest::failDelivery))
        .isInstanceOf(IllegalStateException.class)
        .hasStackTraceContaining("planted failure");
  }

  private static void runWarmUp(Supplier<Application> applications) throws Exception {
    MemberConfig config =
        MemberConfig.builder("orders", "127.0.0.1:0")
            .memoryOnly()
            .disableSharedMemory()
            .disableSecurity()
            .build();
    Baton.warmUp(config, applications, () -> ByteBuffer.allocate(100));
  }

  private static void failDelivery(Message message) {
    throw new IllegalArgumentException("planted failure in " + message.getClass());
  }
}
