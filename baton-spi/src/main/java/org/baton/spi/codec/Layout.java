package org.baton.spi.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** How the values of one type are written and read. */
record Layout(BiConsumer<WireWriter, Object> writer, Function<WireReader, Object> reader) {}
