package org.baton.api;

/**
 * A module on the class path.
 *
 * @param maxGroupSize the largest group that the algorithm suits. Verification stays within it, but
 *     members refuse no swap or join because of it.
 */
public record ModuleDescription(ModuleKind kind, String name, int maxGroupSize) {}
