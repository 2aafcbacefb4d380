/** Loads, checks and generates the X.509 credentials of members and operators. */
@NullMarked
package org.baton.transport.security;

import org.jspecify.annotations.NullMarked;
