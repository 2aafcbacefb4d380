package org.baton.monitor;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Admits the holders of the token or, if there is none, requests to a loopback host name. */
final class AccessPolicy {
  private static final Pattern TOKEN_FILE =
      Pattern.compile("\\uFEFF?\\s*(\\p{Graph}{16,1024})\\s*");
  private static final Pattern AUTHORIZATION = Pattern.compile("(?i)(Basic|Bearer) +(\\S+)");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(?i)(localhost|127(\\.\\d+){3}|\\[[0:]+1])(:\\d+)?");

  private final Optional<byte[]> token;

  AccessPolicy(String bindAddress, Optional<Path> tokenFile) throws IOException {
    if (tokenFile.isEmpty() && !LOOPBACK_HOST.matcher(bindAddress).matches()) {
      throw new IllegalArgumentException(
          "a token file is required, because " + bindAddress + " is not a loopback address");
    }
    token = tokenFile.isEmpty() ? Optional.empty() : Optional.of(readToken(tokenFile.get()));
  }

  Optional<Response> findRefusal(HttpRequest request) {
    if (token.isEmpty()) {
      // A web site can make its own host name resolve to loopback (DNS rebinding).
      return LOOPBACK_HOST.matcher(request.headers().get("Host", "")).matches()
          ? Optional.empty()
          : Optional.of(
              Response.ofText(
                  HTTP_FORBIDDEN,
                  "without a token file, the Host header must be localhost or a loopback address"));
    }
    if (MessageDigest.isEqual(
        parseToken(request.headers().get("Authorization", "")).getBytes(UTF_8), token.get())) {
      return Optional.empty();
    }
    return Optional.of(
        Response.ofText(
            HTTP_UNAUTHORIZED,
            "send the token as a bearer token, or as the password of any user name"));
  }

  /** Returns an empty string if {@code authorization} is malformed. */
  private static String parseToken(String authorization) {
    Matcher matcher = AUTHORIZATION.matcher(authorization);
    if (!matcher.matches()) {
      return "";
    }
    if (matcher.group(1).equalsIgnoreCase("Bearer")) {
      return matcher.group(2);
    }
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(matcher.group(2)), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }

  private static byte[] readToken(Path file) throws IOException {
    Matcher matcher = TOKEN_FILE.matcher(new String(Files.readAllBytes(file), UTF_8));
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          file + " must contain one token of 16 to 1024 visible ASCII characters");
    }
    return matcher.group(1).getBytes(UTF_8);
  }
}
