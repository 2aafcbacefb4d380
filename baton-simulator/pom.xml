<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.baton</groupId>
    <artifactId>baton-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>baton-simulator</artifactId>
  <name>Baton simulator</name>
  <description>Runs the production stack on virtual time, and verifies modules.</description>

  <properties>
    <!-- Each planted bug loads the whole stack again, which fills the default code cache. -->
    <surefire.module.options>-XX:ReservedCodeCacheSize=512m ${simulator.heap.option}</surefire.module.options>
    <simulator.heap.option/>
    <!-- Its tests run in parallel threads instead. -->
    <surefire.fork.count>1</surefire.fork.count>
    <skipTests>${skip.simulator.tests}</skipTests>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-protocols</artifactId>
    </dependency>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-subscriber</artifactId>
    </dependency>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-testing</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <slf4j.provider>org.baton.simulator.platform.TraceLoggerProvider</slf4j.provider>
            <slf4j.internal.verbosity>WARN</slf4j.internal.verbosity>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
