# A second reader released the lock of the first

**Found by** a model-labelled code review.

**How it showed.** A process that had two readers of one archive file closed one. The member could then truncate the
deleted file under the other.

**Cause.** Closing any descriptor of a file releases all of the process's POSIX locks on it.

**Fix.** A process that reads another's directory closes a file's descriptors together, with its last reader. Sharing one
channel was rejected, because an interrupt of one reader would close it for all. An interrupt still releases the lock.

**Test.** `GradualDeletionTest.keepsAFileCompleteForAReaderInAnotherProcess` now opens and closes a second reader, and
fails without the fix.
