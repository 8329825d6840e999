<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.trimfan</groupId>
    <artifactId>trimfan</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>trimfan-bench</artifactId>
  <description>Workload generator, load driver, fault injection and checker.</description>

  <dependencies>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-registry</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-launcher</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-native-epoll</artifactId>
      <classifier>linux-x86_64</classifier>
    </dependency>
  </dependencies>
</project>
