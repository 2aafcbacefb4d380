package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.baton.api.Peer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeBytesTest {
  @ParameterizedTest
  @CsvSource({"CONTROL, 00, beefbce5", "BULK, 01, 418acd47", "ADMIN, 02, 45c92950"})
  void helloIsStable(Handshake.Purpose purpose, String purposeCode, String checksum) {
    String lengthMagicAndVersion = "0000002f" + "4241544e" + "0009";
    String expectedIdAndGroup = "0000000000000002" + "000167";
    String sender = "0000000000000001" + "00016e" + "000168" + "000161" + "0000000000000003";

    ByteBuf frame =
        Handshake.encodeHello(new Handshake.Hello(purpose, 2, "g", new Peer(1, "n", "h", "a", 3)));

    assertThat(ByteBufUtil.hexDump(frame))
        .isEqualTo(lengthMagicAndVersion + purposeCode + expectedIdAndGroup + sender + checksum);
    frame.release();
  }
}
