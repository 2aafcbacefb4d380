/** The server side of the protocol in docs/local-socket.md. It uses only the public API. */
@NullMarked
package org.baton.socket;

import org.jspecify.annotations.NullMarked;
