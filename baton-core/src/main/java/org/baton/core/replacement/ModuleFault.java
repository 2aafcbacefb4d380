package org.baton.core.replacement;

/**
 * A recent fault of an installation on one member.
 *
 * @param stopped the member has not yet started another instance
 */
public record ModuleFault(long installationId, boolean stopped, String reason) {}
