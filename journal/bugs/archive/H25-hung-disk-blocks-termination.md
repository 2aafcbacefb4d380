# A member could not terminate while a disk write hung

**Found by** a model-run test of the clients. The writes of one of three daemons blocked, and its client left. The group removed the
member at once, but 25 s later the client had neither `TERMINATED` nor the end of the stream.

**Cause.** `RuntimePlatform.shutDown` closed the disk on a separate thread, with a limit of 3 s, but never got there. It first called
`shutdownNow` on the background executor. `Thread.interrupt` closes the channel that the thread is blocked in, and that waits for the write.

**Fix.** The thread that closes the disk also sends the interrupts. The directory stays locked until the write returns, so a rejoin can now fail
where it used to wait. The daemon and the order book example retry it every second.

**Test.** `HungDiskTest` blocks a background thread in a channel whose `close` waits, as a file channel's does. The example's retry has no test.
