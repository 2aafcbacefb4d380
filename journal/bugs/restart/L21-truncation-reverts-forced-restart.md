# L21: a truncation reverted a forced restart that had accepted messages

**Found by** a model-run test of the operator's tools, on real processes.

One member ran alone after a force. Its segment was cut off before the first view, and all three members were started. The directory
reverted the force, and an unforced restart lost about 70 accepted messages.

**Cause.** `ForcedProgress` judged by the archive alone, and the revert then dropped the end mark that showed the loss. The mark was added
later than that code, and only the pooling of archives had learned of it.

**Fix.** A mark beyond the archive's end makes the force count as used, so the restart waits. A real revert deletes the mark before
the archive, or a crash between the two would look like this loss. It keeps the mark of any other generation.

**Cost.** A truncated force without messages needs a second force.

**Test.** `LastLeaverTest.truncationDoesNotRevertAForcedRestartWithMessages`.
