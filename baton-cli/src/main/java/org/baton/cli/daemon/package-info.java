/** Keeps a member running, together with its optional services. */
@NullMarked
package org.baton.cli.daemon;

import org.jspecify.annotations.NullMarked;
