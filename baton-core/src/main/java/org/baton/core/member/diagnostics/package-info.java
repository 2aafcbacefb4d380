/** What operators see of a member and its group. Nothing here influences the protocol. */
@NullMarked
package org.baton.core.member.diagnostics;

import org.jspecify.annotations.NullMarked;
