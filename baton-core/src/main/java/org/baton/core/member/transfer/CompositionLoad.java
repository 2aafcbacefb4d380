package org.baton.core.member.transfer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleSpec;
import org.baton.core.node.compose.Composition;
import org.baton.core.node.compose.LoadedPart;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.service.ModuleLibrary;

/** Collects the parts of one module, and replies once: when all have loaded, or one has failed. */
final class CompositionLoad {
  private final ModuleSpec spec;
  private final ModuleLibrary.Results results;
  private final Map<ModuleSpec, LoadedPart> parts = new HashMap<>();
  private boolean hasReplied;

  CompositionLoad(ModuleSpec spec, ModuleLibrary.Results results) {
    this.spec = spec;
    this.results = results;
  }

  void addPart(ModuleSpec partSpec, LoadedPart part) {
    parts.put(partSpec, part);
    List<ModuleSpec> partSpecs = spec.listParts();
    if (!hasReplied && parts.keySet().containsAll(partSpecs)) {
      try {
        results.onLoaded(spec, Composition.link(spec, partSpecs.stream().map(parts::get).toList()));
        hasReplied = true;
      } catch (ModuleLoader.Refused refusal) {
        fail(JarLibrary.describeFailure(refusal));
      }
    }
  }

  void fail(String reason) {
    if (!hasReplied) {
      hasReplied = true;
      results.onLoadFailed(spec, reason);
    }
  }
}
