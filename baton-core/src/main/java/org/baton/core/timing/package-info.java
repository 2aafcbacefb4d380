/** The timeouts of the fixed modules, and the backoff of their retries. */
@NullMarked
package org.baton.core.timing;

import org.jspecify.annotations.NullMarked;
