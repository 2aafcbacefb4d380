package org.baton.blackbox;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Damages the files in a directory. */
@FunctionalInterface
interface FileDamage {
  void damageFiles(Path directory, Random random) throws IOException;

  static void truncateLastSegment(Path directory, Random random) throws IOException {
    File segment =
        Collections.max(
            listFiles(directory, ".segment"), Comparator.comparingLong(File::lastModified));
    try (RandomAccessFile content = new RandomAccessFile(segment, "rw")) {
      content.setLength((long) (random.nextDouble() * content.length()));
    }
  }

  static void flipBits(Path directory, Random random) throws IOException {
    List<File> files = new ArrayList<>(listFiles(directory, ""));
    files.removeIf(file -> file.length() == 0);
    Collections.shuffle(files, random);
    for (File file : files.subList(0, 1 + random.nextInt(files.size()))) {
      flipBit(file, random);
    }
  }

  static void flipJarBits(Path directory, Random random) throws IOException {
    List<File> jars = listFiles(directory, "jar_");
    if (jars.isEmpty()) {
      System.out.println("flipping no bit: " + directory + " has no jar yet");
    }
    for (File jar : jars) {
      flipBit(jar, random);
    }
  }

  static void deleteFiles(Path directory, String namePart) throws IOException {
    for (File file : listFiles(directory, namePart)) {
      Files.deleteIfExists(file.toPath());
    }
  }

  private static void flipBit(File file, Random random) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file, "rw")) {
      long offset = random.nextLong(content.length());
      content.seek(offset);
      int flipped = content.read() ^ (1 << random.nextInt(Byte.SIZE));
      content.seek(offset);
      content.write(flipped);
    }
  }

  /** Includes subdirectories, and tolerates a running member that deletes files. */
  static List<File> listFiles(Path directory, String namePart) {
    return Stream.ofNullable(directory.toFile().listFiles())
        .flatMap(Stream::of)
        .flatMap(
            file ->
                file.isDirectory() ? listFiles(file.toPath(), namePart).stream() : Stream.of(file))
        .filter(file -> file.getName().contains(namePart))
        .sorted()
        .toList();
  }
}
