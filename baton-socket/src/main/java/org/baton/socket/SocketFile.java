package org.baton.socket;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Binds a Unix domain socket. It replaces the socket of a crashed process, and no other file. */
final class SocketFile {
  private static final int S_IFMT = 0xF000;
  private static final int S_IFSOCK = 0xC000;

  private SocketFile() {}

  static ServerSocketChannel bind(Path path, String permissions) throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      if (Files.exists(path, NOFOLLOW_LINKS)) {
        deleteStaleSocket(path);
      }
      listener.bind(UnixDomainSocketAddress.of(path));
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
      return listener;
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen on the socket " + path + ": " + e.getMessage(), e);
    }
  }

  private static void deleteStaleSocket(Path path) throws IOException {
    if (((int) Files.getAttribute(path, "unix:mode", NOFOLLOW_LINKS) & S_IFMT) != S_IFSOCK) {
      throw new IOException("the file exists and is not a socket");
    }
    try (var _ = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
      throw new IOException("another process is listening on it");
    } catch (ConnectException _) {
      Files.delete(path);
    }
  }
}
