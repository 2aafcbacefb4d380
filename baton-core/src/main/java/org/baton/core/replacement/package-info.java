/** The replacement protocol: prepare, trial, commit or abort, retire. */
@NullMarked
package org.baton.core.replacement;

import org.jspecify.annotations.NullMarked;
