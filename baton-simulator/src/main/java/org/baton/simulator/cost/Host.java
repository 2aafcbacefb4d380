package org.baton.simulator.cost;

import java.time.Duration;

/** A machine, whose members share its cores, its link and its disk. */
public final class Host {
  /**
   * The capacity of a host.
   *
   * @param speed of each core, relative to that of {@link CostModel}
   * @param linkBytesPerSecond in each direction
   */
  public record Capacity(
      int coreCount, double speed, double linkBytesPerSecond, double diskBytesPerSecond) {
    /**
     * An eight-core virtual machine, with the link and disk rates that were measured on such
     * machines.
     */
    public static Capacity withSpeed(double speed) {
      return new Capacity(8, speed, 122e6, 300e6);
    }
  }

  final Cpu cpu;
  final Bandwidth uplink;
  final Bandwidth downlink;
  final Bandwidth disk;

  Host(Capacity capacity) {
    cpu = new Cpu(capacity.coreCount(), capacity.speed());
    uplink = new Bandwidth(capacity.linkBytesPerSecond());
    downlink = new Bandwidth(capacity.linkBytesPerSecond());
    disk = new Bandwidth(capacity.diskBytesPerSecond());
  }

  /** Lets the host run for only the first {@code fraction} of each {@code period}. */
  public void setCpuFraction(double fraction, Duration period) {
    cpu.setDutyCycle(fraction, period);
  }

  public void setLinkFraction(double fraction) {
    uplink.setFraction(fraction);
    downlink.setFraction(fraction);
  }

  public void setDiskFraction(double fraction) {
    disk.setFraction(fraction);
  }
}
