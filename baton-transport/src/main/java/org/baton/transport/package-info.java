/** Carries frames between members, and messages from operators, over TCP and TLS. */
@NullMarked
package org.baton.transport;

import org.jspecify.annotations.NullMarked;
