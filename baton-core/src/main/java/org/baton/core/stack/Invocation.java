package org.baton.core.stack;

/** A method and its arguments. {@link HandleGenerator} writes a subclass per service method. */
abstract class Invocation {
  static final Object[] NO_ARGUMENTS = {};

  /** {@link Runnable#run}. */
  static final Invocation RUN =
      new Invocation() {
        @Override
        void applyTo(Object target) {
          ((Runnable) target).run();
        }
      };

  abstract void applyTo(Object target);

  /** Returns the arguments that are not primitive. */
  Object[] getReferenceArguments() {
    return NO_ARGUMENTS;
  }
}
