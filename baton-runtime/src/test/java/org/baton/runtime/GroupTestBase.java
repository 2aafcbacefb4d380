package org.baton.runtime;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A test of the public API with a {@link LocalGroup}. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class GroupTestBase {
  @RegisterExtension final LocalGroup group = new LocalGroup();
}
