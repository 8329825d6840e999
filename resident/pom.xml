<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.trimfan</groupId>
    <artifactId>trimfan</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>trimfan-resident</artifactId>
  <description>Resident rows: a leaf's tables, a root's index, and the payloads that name their rows.</description>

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
</project>
