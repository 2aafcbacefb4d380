package org.baton.distribution;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;

/** A parsed Markdown file. */
record MarkdownPage(Path file, Node document) {
  static MarkdownPage read(Path file) throws IOException {
    return new MarkdownPage(file, Parser.builder().build().parse(Files.readString(file)));
  }

  Stream<String> listSamples(String language) {
    return listNodes(document, FencedCodeBlock.class)
        .filter(block -> block.getInfo().equals(language))
        .map(FencedCodeBlock::getLiteral);
  }

  /** Returns the targets as absolute URIs. */
  Stream<URI> listRelativeLinks() {
    return Stream.concat(
            listNodes(document, Link.class).map(Link::getDestination),
            listNodes(document, Image.class).map(Image::getDestination))
        .map(URI::create)
        .filter(link -> !link.isAbsolute())
        .map(file.toUri()::resolve);
  }

  /** Returns the absolute URI of each heading. */
  Stream<URI> listAnchors() {
    IdGenerator ids = IdGenerator.builder().build();
    return listNodes(document, Heading.class)
        .map(TextContentRenderer.builder().build()::render)
        .map(text -> file.toUri().resolve("#" + ids.generateId(text.strip())));
  }

  private static <T> Stream<T> listNodes(Node root, Class<T> type) {
    return type.isInstance(root)
        ? Stream.of(type.cast(root))
        : Stream.iterate(root.getFirstChild(), Objects::nonNull, Node::getNext)
            .flatMap(child -> listNodes(child, type));
  }
}
