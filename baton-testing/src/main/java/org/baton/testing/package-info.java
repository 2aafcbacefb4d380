/** Support for the tests of all modules. */
@NullMarked
package org.baton.testing;

import org.jspecify.annotations.NullMarked;
