/** Reads a command's options from a file, and values with units. */
@NullMarked
package org.baton.cli.config;

import org.jspecify.annotations.NullMarked;
