/** The Linux system calls that fault injection needs and the JDK does not expose. */
@NullMarked
package org.baton.scenario.linux;

import org.jspecify.annotations.NullMarked;
