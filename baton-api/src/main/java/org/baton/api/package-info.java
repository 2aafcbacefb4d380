/** The application API. Start at {@link org.baton.api.Baton}. */
@NullMarked
package org.baton.api;

import org.jspecify.annotations.NullMarked;
