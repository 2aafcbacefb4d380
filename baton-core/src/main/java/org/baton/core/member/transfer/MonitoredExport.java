package org.baton.core.member.transfer;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.BooleanSupplier;
import org.baton.api.Snapshot;

/**
 * An export of a {@link FileTransfer} that may read for a long time without writing a chunk.
 *
 * @param hasProgress is polled on the protocol thread for each request, which a waiting receiver
 *     repeats. A true result restarts the download's idle timeout
 */
public record MonitoredExport(Snapshot writer, BooleanSupplier hasProgress) implements Snapshot {
  @Override
  public void writeTo(OutputStream output) throws IOException {
    writer.writeTo(output);
  }
}
