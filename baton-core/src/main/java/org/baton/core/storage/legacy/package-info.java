/**
 * The layouts of archive format 2 and member record 3, which release 0.1.0 wrote. They describe
 * existing files, so they never change, and they use none of the live types.
 */
@NullMarked
package org.baton.core.storage.legacy;

import org.jspecify.annotations.NullMarked;
