/** The services that the modules of the member side share. */
@NullMarked
package org.baton.core.member.service;

import org.jspecify.annotations.NullMarked;
