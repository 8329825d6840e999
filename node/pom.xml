<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.trimfan</groupId>
    <artifactId>trimfan</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>trimfan-node</artifactId>
  <description>What every server process shares: credentials, metrics and health endpoints.</description>

  <dependencies>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
