package org.baton.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SocketBackendTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void bulkTrafficHasClassSelector1AndTheLowestBand() throws IOException {
    Channel channel = SocketBackend.selectAvailable().createChannel();
    Socket socket = requireNonNull(SocketBackend.findNativeSocket(channel));
    try {
      SocketBackend.markAsBulk(channel);

      assertThat(socket.getTrafficClass() >> 2).as("DSCP").isEqualTo(8);
      assertThat(socket.getIntOpt(1, 12)).as("SO_PRIORITY").isEqualTo(2);
    } finally {
      socket.close();
    }
  }
}
