/** Pulls the blocks and slots that their routes did not deliver. */
@NullMarked
package org.baton.core.repair;

import org.jspecify.annotations.NullMarked;
