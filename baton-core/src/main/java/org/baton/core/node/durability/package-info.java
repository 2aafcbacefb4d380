/** Decides which slots the archives have made durable. */
@NullMarked
package org.baton.core.node.durability;

import org.jspecify.annotations.NullMarked;
