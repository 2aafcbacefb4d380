<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.baton</groupId>
    <artifactId>baton-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>baton-blackbox</artifactId>
  <name>Baton black-box test</name>
  <description>Checks the documented promises through the public API alone.</description>

  <dependencies>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-api</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.baton</groupId>
      <artifactId>baton-runtime</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The class path of the "blackbox" script. -->
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
