# O10: stuck module code kept its thread

A model-run review listed it: a handler that spins, or a static initializer that ignores its interrupt, kept a core until the process ended.

Java cannot stop a thread, but Baton defines a jar's classes. `LoopInstrumenter` inserts a check before each backward jump, which
throws on an abandoned thread. Checking the interrupt status would be cheaper, but such loops often clear it. The existing stack maps
are kept, because computing new ones needs the classes of optional dependencies.

The test is `JarModuleLoaderTest.refusesAStaticInitializerThatDoesNotReturn`. The cost is one volatile read in each iteration of a jar's
loops, and one rewrite of each class. We measured neither. A deadlock, a loop inside the JDK and a module on the class path still keep their thread.

No fix is possible for those in one JVM. JDK 25 has no call that ends a thread, and a thread that waits for a monitor takes neither an interrupt nor an
asynchronous exception from an agent. Baton does not define the JDK's classes or those of the class path, so it cannot add its check to them. The module still fails, and
the member continues on a new thread. Only a process for each module could free the old one, with a context switch in every service call.
