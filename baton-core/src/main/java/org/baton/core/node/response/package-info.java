/** Measures how fast each node responds, and finds those that are slower than their peers. */
@NullMarked
package org.baton.core.node.response;

import org.jspecify.annotations.NullMarked;
