package org.baton.monitor;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import org.baton.api.Peer;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The JSON conventions of the web page and of the commands' {@code --json}. */
public final class OperatorJson {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .addMixIn(Peer.class, PeerFormat.class)
          .build();

  /** Many JSON parsers round a 64-bit integer. */
  interface PeerFormat {
    @JsonFormat(shape = JsonFormat.Shape.STRING)
    long id();

    @JsonIgnore
    long sharedMemoryId();
  }

  private OperatorJson() {}
}
