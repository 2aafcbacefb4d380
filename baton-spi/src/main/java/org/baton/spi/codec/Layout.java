package org.baton.spi.codec;

import java.lang.reflect.AnnotatedElement;
import org.baton.api.SinceLevel;

/** How the values of one type are written and read. */
abstract class Layout {
  /** The highest {@link Since} in the type and its parts, or 0. Set before the layout is shared. */
  private int level;

  final int getLevel() {
    return level;
  }

  final Layout includeLevel(int partLevel) {
    level = Math.max(level, partLevel);
    return this;
  }

  /** Tells whether {@code out} could write {@code value} without a variant above its level. */
  final boolean isWritable(WireWriter out, Object value) {
    if (out.includesLevel(level)) {
      return true;
    }
    WireWriter trial = out.createSibling();
    write(trial, value);
    return !trial.isInvalid();
  }

  static int readLevel(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    // The API's records cannot depend on this package.
    SinceLevel apiSince = element.getAnnotation(SinceLevel.class);
    return since != null ? since.value() : apiSince != null ? apiSince.value() : 0;
  }

  abstract void write(WireWriter out, Object value);

  abstract Object read(WireReader in);
}
