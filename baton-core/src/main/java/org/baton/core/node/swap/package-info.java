/** The replacement protocol: prepare, trial, commit or abort, retire. */
@NullMarked
package org.baton.core.node.swap;

import org.jspecify.annotations.NullMarked;
