<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.baton</groupId>
    <artifactId>baton-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>baton-subscriber</artifactId>
  <name>Baton subscriber</name>
  <description>Both ends of a subscription, without sockets, threads or a clock.</description>

  <dependencies>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-core</artifactId>
    </dependency>
  </dependencies>
</project>
