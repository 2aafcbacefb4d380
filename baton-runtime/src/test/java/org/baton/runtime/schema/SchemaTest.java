package org.baton.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.baton.api.Compression;
import org.baton.core.block.Block;
import org.baton.core.platform.Release;
import org.baton.core.system.FixedModule;
import org.baton.protocols.Rosters;
import org.baton.runtime.BatonRuntime;
import org.baton.spi.ModuleFactory;
import org.baton.spi.service.BlockId;
import org.baton.subscriber.SubscriberClient;
import org.baton.testing.RecordedLevels;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares every control message and stored record with schema.txt. See docs/formats.md. */
class SchemaTest {
  private static final Path FILE = Path.of("src/test/schema.txt");
  private static final String LEVEL_FILE = "schema.txt";

  /** Two releases share no memory, so the records of these classes belong to no level. */
  private static final Set<String> SHARED_MEMORY_USERS =
      Set.of("CachedSlots", "ReportCodec", "RingMessages", "StreamEncoder", "TakeoverLog");

  /** Level 1 has recorded these types, which only the members of one node exchanged. */
  private static final Pattern NODE_INTERNAL_TYPES =
      Pattern.compile(
          "(?m)^(HistoryProxy.Reply|HistoryRequest.ProxiedEntries|NodeCache.Range|SharedEntry) .*\\n"
              + "|HistoryRequest.ProxiedEntries, ");

  private static final List<CodecUse> USES = new ArrayList<>();

  @BeforeAll
  static void findUses() throws Exception {
    for (Class<?> anchor :
        List.of(
            ModuleFactory.class,
            Rosters.class,
            Block.class,
            SubscriberClient.class,
            BatonRuntime.class)) {
      USES.addAll(CodecUse.findUses(anchor));
    }
  }

  @Test
  void everyChannelHasAnExplicitId() {
    assertThat(USES)
        .filteredOn(use -> use.kind() == CodecUse.Kind.CHANNEL)
        .isNotEmpty()
        .allMatch(use -> use.channelId().isPresent());
  }

  @Test
  void schemaIsCompatibleAndRecorded() throws IOException {
    Schema schema = fillSchema(new Schema(), USES);
    String update = System.getProperty("baton.schema", "");
    if (!update.equals("replace")) {
      assertThat(schema.listBrokenLines(Files.readString(FILE)))
          .as("the lines of %s that changed incompatibly; see docs/formats.md", FILE)
          .isEmpty();
    }
    if (update.equals("replace") || update.equals("extend")) {
      Files.writeString(FILE, schema.toText());
    }
    assertThat(FILE)
        .as("a compatible change; record it by running this test with -Dbaton.schema=extend")
        .hasContent(schema.toText());
  }

  @Test
  void releasedLevelsAreUnchanged() throws IOException {
    List<CodecUse> uses =
        USES.stream().filter(use -> !SHARED_MEMORY_USERS.contains(use.userName())).toList();
    Release release = Release.CURRENT;
    if (RecordedLevels.isRecording()) {
      Files.writeString(
          RecordedLevels.createFile(release.maxLevel(), LEVEL_FILE),
          fillSchema(new Schema(release.maxLevel()), uses).toText());
    }
    for (int level : RecordedLevels.listReleased(release.minLevel(), release.maxLevel())) {
      String released = Files.readString(RecordedLevels.getFile(level, LEVEL_FILE));
      assertThat(
              fillSchema(new Schema(level), uses)
                  .listChangedLines(NODE_INTERNAL_TYPES.matcher(released).replaceAll("")))
          .as("the changes to level %d; a new part needs @Since, see docs/upgrading.md", level)
          .isEmpty();
    }
  }

  private static Schema fillSchema(Schema schema, List<CodecUse> uses) {
    uses.forEach(schema::addUse);
    for (FixedModule module : FixedModule.values()) {
      schema.addConstant("FixedModule." + module + " id", module.getIdentity().id());
    }
    Block block =
        Block.assemble(
            Samples.createRecord(BlockId.class),
            List.of(Samples.createRecord(Block.RunHeader.class)),
            Compression.ZSTD,
            ByteBuffer.wrap(new byte[] {1, 2, 3}));
    schema.addConstant(
        "Block bytes", ByteBufUtil.hexDump(Unpooled.wrappedBuffer(block.sliceBytes())));
    return schema;
  }
}
