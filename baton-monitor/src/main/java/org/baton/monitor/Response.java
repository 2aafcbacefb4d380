package org.baton.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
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

  /** The codec omits the body in an answer to HEAD. */
  FullHttpResponse toHttpResponse() {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(statusCode),
            Unpooled.wrappedBuffer(body));
    var headers = response.headers();
    headers.set("Connection", "close");
    headers.set("Content-Length", body.length);
    headers.set("Content-Type", contentType);
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    if (statusCode == HTTP_BAD_METHOD) {
      headers.set("Allow", "GET, HEAD");
    } else if (statusCode == HTTP_UNAUTHORIZED) {
      headers.set("WWW-Authenticate", "Basic realm=\"Baton\"");
    }
    return response;
  }
}
