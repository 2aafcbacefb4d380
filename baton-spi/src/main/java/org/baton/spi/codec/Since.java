package org.baton.spi.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The feature level that has added a record's component, a record of a sealed interface, or an enum
 * constant. See {@link Codec#encodeAtLevel}. A module's jar does not need this, because all members
 * run the same one.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}
