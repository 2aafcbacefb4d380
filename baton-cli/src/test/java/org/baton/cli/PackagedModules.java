package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.ServiceLoader;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;

/**
 * A jar with one built-in module of each kind. Each runs the {@link Fault} that is named in the
 * file of the system property {@link #FAULT_FILE_PROPERTY}, once that file exists.
 */
public final class PackagedModules {
  static final String FAULT_FILE_PROPERTY = "baton.test.faultFile";

  /** A module creates a file with this suffix beside the fault file before it runs the fault. */
  static final String STARTED_SUFFIX = ".started";

  enum Fault {
    EXIT,
    FILL_HEAP
  }

  /** Wraps the module "heartbeat". */
  public static final class Detector extends Factory {
    public Detector() {
      super("heartbeat");
    }
  }

  /** Wraps the module "direct". */
  public static final class Multicast extends Factory {
    public Multicast() {
      super("direct");
    }
  }

  /** Wraps the module "sequencer". */
  public static final class Order extends Factory {
    public Order() {
      super("sequencer");
    }
  }

  abstract static class Factory implements ModuleFactory {
    private final ModuleFactory builtIn;

    Factory(String builtInName) {
      builtIn =
          ServiceLoader.load(ModuleFactory.class, ModuleFactory.class.getClassLoader()).stream()
              .map(ServiceLoader.Provider::get)
              .filter(it -> it.describe().name().equals(builtInName))
              .findAny()
              .orElseThrow();
    }

    @Override
    public ModuleDescription describe() {
      return builtIn.describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new Instance(context, builtIn.create(context, roster, parameters));
    }
  }

  private static final class Instance implements ProtocolModule {
    /** Outlives the instance, so that the heap stays full after the module has been stopped. */
    @SuppressWarnings("ModifiedButNotUsed")
    private static final List<byte[]> LEAKED_ARRAYS = new ArrayList<>();

    private final ProtocolModule builtIn;
    private final Timer timer;

    Instance(ModuleContext context, ProtocolModule builtIn) {
      this.builtIn = builtIn;
      this.timer = new Timer(context, this::pollFaultFile);
    }

    @Override
    public void start() {
      builtIn.start();
      pollFaultFile();
    }

    @SuppressWarnings("SystemExitOutsideMain")
    private void pollFaultFile() {
      timer.schedule(MILLISECONDS.toNanos(50));
      Path file = Path.of(System.getProperty(FAULT_FILE_PROPERTY));
      if (!Files.exists(file)) {
        return;
      }
      try {
        Fault fault = Fault.valueOf(Files.readString(file));
        Files.writeString(Path.of(file + STARTED_SUFFIX), "");
        if (fault == Fault.EXIT) {
          System.exit(1);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      while (true) {
        LEAKED_ARRAYS.add(new byte[16 << 10]);
      }
    }
  }

  private PackagedModules() {}

  /** The jar has a random, incompressible resource of {@code paddingBytes}. */
  static Artifact createJar(int paddingBytes) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var output = new ZipOutputStream(bytes)) {
      output.setLevel(0);
      output.putNextEntry(new ZipEntry(JarFile.MANIFEST_NAME));
      output.write(("Baton-SPI-Version: " + ModuleFactory.SPI_VERSION + "\n").getBytes(UTF_8));
      output.putNextEntry(new ZipEntry("META-INF/services/" + ModuleFactory.class.getName()));
      for (Class<?> factory : List.of(Detector.class, Multicast.class, Order.class)) {
        output.write((factory.getName() + "\n").getBytes(UTF_8));
      }
      for (Class<?> type : PackagedModules.class.getNestMembers()) {
        String fileName = type.getName().replace('.', '/') + ".class";
        output.putNextEntry(new ZipEntry(fileName));
        try (InputStream input = type.getResourceAsStream("/" + fileName)) {
          input.transferTo(output);
        }
      }
      byte[] padding = new byte[paddingBytes];
      new Random().nextBytes(padding);
      output.putNextEntry(new ZipEntry("padding"));
      output.write(padding);
    }
    return new Artifact(bytes.toByteArray());
  }
}
