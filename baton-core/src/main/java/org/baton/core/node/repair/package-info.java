/** Pulls the blocks and slots that their routes did not deliver. */
@NullMarked
package org.baton.core.node.repair;

import org.jspecify.annotations.NullMarked;
