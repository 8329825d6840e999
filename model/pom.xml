<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.trimfan</groupId>
    <artifactId>trimfan</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>trimfan-model</artifactId>
  <description>Model importers, scalar reference scorers and vector scorers.</description>

  <dependencies>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <!-- System tests reuse ModelFixture. -->
            <goals><goal>test-jar</goal></goals>
            <configuration><skip>false</skip></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
