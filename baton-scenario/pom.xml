<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.baton</groupId>
    <artifactId>baton-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>baton-scenario</artifactId>
  <name>Baton scenario runner</name>
  <description>Runs scenario files on real member processes.</description>

  <dependencies>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-runtime</artifactId>
    </dependency>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-monitor</artifactId>
    </dependency>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-checker</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <compileSourceRoots>
                <root>${project.build.testSourceDirectory}</root>
                <root>${project.basedir}/../baton-checker/src/testFixtures/java</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
