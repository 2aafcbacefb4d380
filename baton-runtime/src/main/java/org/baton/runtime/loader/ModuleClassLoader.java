package org.baton.runtime.loader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/**
 * Defines the classes of one jar, and needs no closing. Of the member's class path it sees only the
 * shared packages: the jar's copy of any other class is distinct from the member's.
 */
final class ModuleClassLoader extends ClassLoader {
  private static final List<String> SHARED_PACKAGES =
      List.of("org.baton.api.", "org.baton.spi.", "org.jspecify.");
  private static final String CLASS_SUFFIX = ".class";

  private static final List<String> REMOVED_TYPES =
      List.of("org/baton/spi/service/TotalOrder", "org/baton/spi/service/VoteLog");

  private final JarContents jar;
  private final Set<String> factoryPackages;

  ModuleClassLoader(String name, JarContents jar) throws IOException {
    super(name, getPlatformClassLoader());
    this.jar = jar;
    String providers =
        new String(jar.readFile("META-INF/services/" + ModuleFactory.class.getName()), UTF_8);
    factoryPackages =
        providers
            .lines()
            .map(line -> line.replaceFirst("#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .map(ModuleClassLoader::getPackagePrefix)
            .collect(Collectors.toSet());
  }

  /** Tells whether a class is in the package of a factory, and so belongs to no bundled library. */
  boolean isInFactoryPackage(String className) {
    return factoryPackages.contains(getPackagePrefix(className));
  }

  /** Returns the binary names of the classes that this loader defines. */
  List<String> listClassNames() {
    return jar.getFileNames().stream()
        .filter(path -> path.endsWith(CLASS_SUFFIX) && !path.startsWith("META-INF/"))
        .map(path -> path.substring(0, path.length() - CLASS_SUFFIX.length()).replace('/', '.'))
        .filter(name -> !name.endsWith("module-info") && !isShared(name))
        .toList();
  }

  /** Such a jar would otherwise fail only in its constructor, with a missing class. */
  void requireNoRemovedTypes() throws IOException, Refused {
    for (String className : listClassNames()) {
      byte[] classFile = jar.readFile(className.replace('.', '/') + CLASS_SUFFIX);
      if (REMOVED_TYPES.stream().anyMatch(new String(classFile, ISO_8859_1)::contains)) {
        throw new Refused(
            className
                + " uses TotalOrder or VoteLog of SPI 1, which Baton no longer has;"
                + " port the module to Agreement, and swap it in again");
      }
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (isShared(name)) {
      return Class.forName(name, false, ModuleFactory.class.getClassLoader());
    }
    if (name.equals(AbandonedThreads.class.getName())) {
      return AbandonedThreads.class;
    }
    String path = name.replace('.', '/') + CLASS_SUFFIX;
    if (!jar.getFileNames().contains(path)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineJarClass(name, path);
    }
  }

  private Class<?> defineJarClass(String name, String path) throws ClassNotFoundException {
    try {
      byte[] classFile = LoopInstrumenter.instrumentClass(jar.readFile(path));
      return defineClass(name, classFile, 0, classFile.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  @Override
  protected @Nullable URL findResource(String name) {
    if (!jar.getFileNames().contains(name)) {
      return null;
    }
    try {
      return URL.of(new URI("baton-module", "/" + name, null), new FileHandler(name));
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException("resource name '" + name + "' has no URL", e);
    }
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  private static boolean isShared(String className) {
    return SHARED_PACKAGES.stream().anyMatch(className::startsWith);
  }

  private static String getPackagePrefix(String className) {
    return className.substring(0, className.lastIndexOf('.') + 1);
  }

  private final class FileHandler extends URLStreamHandler {
    private final String fileName;

    FileHandler(String fileName) {
      this.fileName = fileName;
    }

    @Override
    protected URLConnection openConnection(URL location) {
      return new URLConnection(location) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() throws IOException {
          return jar.openFile(fileName);
        }
      };
    }
  }
}
