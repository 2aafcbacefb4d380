/** Keeps text from users and other members from controlling a terminal or forging a log line. */
@NullMarked
package org.baton.core.text;

import org.jspecify.annotations.NullMarked;
