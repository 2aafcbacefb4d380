/** The protocol between an operator's tools and a member, with its server and client. */
@NullMarked
package org.baton.runtime.admin;

import org.jspecify.annotations.NullMarked;
