package org.baton.runtime.loader;

import java.io.ByteArrayInputStream;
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
import java.util.Map;
import java.util.stream.Stream;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/**
 * Defines the classes of one jar from memory, so it has no descriptor and needs no closing. Of the
 * member's class path it sees only the shared packages: the jar's copy of any other class is
 * distinct from the member's.
 */
final class ModuleClassLoader extends ClassLoader {
  private static final List<String> SHARED_PACKAGES =
      List.of("org.baton.api.", "org.baton.spi.", "org.jspecify.");
  private static final String CLASS_SUFFIX = ".class";

  private final Map<String, byte[]> files;

  ModuleClassLoader(String name, JarContents jar) {
    super(name, getPlatformClassLoader());
    files = jar.files();
  }

  /** Returns the binary names of the classes that this loader defines. */
  List<String> listClassNames() {
    return files.keySet().stream()
        .filter(path -> path.endsWith(CLASS_SUFFIX) && !path.startsWith("META-INF/"))
        .map(path -> path.substring(0, path.length() - CLASS_SUFFIX.length()).replace('/', '.'))
        .filter(name -> !name.endsWith("module-info") && !isShared(name))
        .toList();
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (isShared(name)) {
      return Class.forName(name, false, ModuleFactory.class.getClassLoader());
    }
    byte[] classFile = files.get(name.replace('.', '/') + CLASS_SUFFIX);
    if (classFile == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : defineClass(name, classFile, 0, classFile.length);
    }
  }

  @Override
  protected @Nullable URL findResource(String name) {
    byte[] content = files.get(name);
    if (content == null) {
      return null;
    }
    try {
      return URL.of(new URI("baton-module", "/" + name, null), new MemoryHandler(content));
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

  private static final class MemoryHandler extends URLStreamHandler {
    private final byte[] content;

    MemoryHandler(byte[] content) {
      this.content = content;
    }

    @Override
    protected URLConnection openConnection(URL location) {
      return new URLConnection(location) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() {
          return new ByteArrayInputStream(content);
        }
      };
    }
  }
}
