/** Decides who joins and who leaves, and tells the removed nodes. */
@NullMarked
package org.baton.core.node.view;

import org.jspecify.annotations.NullMarked;
