/** The services that jars define, and the check that a kind's modules fit together. */
@NullMarked
package org.baton.core.node.compose;

import org.jspecify.annotations.NullMarked;
