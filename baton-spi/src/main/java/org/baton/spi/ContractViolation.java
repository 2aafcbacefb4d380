package org.baton.spi;

/**
 * Thrown by a provider when a request breaks its contract. The stack attributes the fault to the
 * module that made the request.
 */
public final class ContractViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ContractViolation(String message) {
    super(message);
  }
}
