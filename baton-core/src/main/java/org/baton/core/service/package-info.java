/** The interfaces of the services between the fixed modules, and their records. */
@NullMarked
package org.baton.core.service;

import org.jspecify.annotations.NullMarked;
