# O54: each exit left a native library, and subscribers' packets had another class

**Found by** a model that tested 0.4.0 as an operator.

**The library.** LZ4 extracts its library to the temporary directory, and deletes it in a shutdown hook, which neither a kill nor the daemon's exit runs. A crash loop filled the directory, which a member needs to start.
The member now deletes that file and its lock as soon as the library is mapped. LZ4 does not expose the name, so it comes from `/proc/self/maps`. Deleting every such file could take another process's before it has loaded it.

**The class.** The type of service 0x28 was meant as CS1 with the bit that selects Linux's lowest band. That bit is part of the DSCP, which became AF11, above best effort on many networks.
The socket now has 0x20, and the band comes from `SO_PRIORITY`.

**Tests.** `ProcessEnvironmentTest.killedMemberLeavesNoNativeLibrary` and `SocketBackendTest`.
