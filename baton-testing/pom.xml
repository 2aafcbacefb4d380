<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.baton</groupId>
    <artifactId>baton-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>baton-testing</artifactId>
  <name>Baton test support</name>
  <description>Marks the tests of known issues.</description>

  <properties>
    <maven.deploy.skip>true</maven.deploy.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
    </dependency>
  </dependencies>
</project>
