package org.baton.api;

/**
 * A module on the class path.
 *
 * @param maxGroupSize the largest group that the algorithm suits
 */
public record ModuleDescription(ModuleKind kind, String name, int maxGroupSize) {}
