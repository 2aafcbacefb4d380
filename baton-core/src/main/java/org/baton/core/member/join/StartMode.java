package org.baton.core.member.join;

/** What a member does if neither its data directory nor a seed knows of a group. */
public enum StartMode {
  JOIN,
  /** Founds a group if its data directory has an authorization. */
  FOUND_IF_AUTHORIZED,
  /** Founds a group. The caller has consumed the authorization. */
  FOUND
}
