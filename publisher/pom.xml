<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.trimfan</groupId>
    <artifactId>trimfan</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>trimfan-publisher</artifactId>
  <description>The publisher server, which follows the feature store and streams its candidates.</description>

  <dependencies>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-stream</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-registry</artifactId>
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
</project>
