package org.baton.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import org.baton.core.text.PlainText;

/** An HTTP response. */
record Response(int statusCode, String contentType, byte[] body) {
  /** Trusted Types make every API that parses a string as HTML throw. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  static Response ofText(int statusCode, String line) {
    return new Response(
        statusCode, "text/plain; charset=utf-8", (PlainText.escape(line) + "\n").getBytes(UTF_8));
  }

  void sendTo(HttpExchange exchange) throws IOException {
    var headers = exchange.getResponseHeaders();
    headers.set("Content-Type", contentType);
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(statusCode, -1);
    } else {
      exchange.sendResponseHeaders(statusCode, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
