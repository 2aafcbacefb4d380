/** Decides who joins and who leaves, and tells the removed nodes. */
@NullMarked
package org.baton.core.view;

import org.jspecify.annotations.NullMarked;
