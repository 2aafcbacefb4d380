/** An example of a total order module that is built outside the stack. */
@NullMarked
package org.example.chain;

import org.jspecify.annotations.NullMarked;
