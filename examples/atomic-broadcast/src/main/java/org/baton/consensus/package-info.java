/**
 * Atomic broadcast over a consensus service, with two providers and an interceptor. Baton compiles
 * the same sources into its built-in modules {@code raft} and {@code multi-paxos}.
 */
@NullMarked
package org.baton.consensus;

import org.jspecify.annotations.NullMarked;
