<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.trimfan</groupId>
    <artifactId>trimfan</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>trimfan-core</artifactId>
  <description>Catalog, signatures, deployment records, row and column formats, projection.</description>

  <dependencies>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.datatype</groupId>
      <artifactId>jackson-datatype-jsr310</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The transposition kernels are tested at each vector width. -->
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>256-bit-vectors</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>--add-modules=jdk.incubator.vector -XX:MaxVectorSize=32</argLine>
              <includes><include>**/GroupTransposerTest.java</include></includes>
              <reportNameSuffix>256-bit-vectors</reportNameSuffix>
            </configuration>
          </execution>
          <execution>
            <id>128-bit-vectors</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>--add-modules=jdk.incubator.vector -XX:MaxVectorSize=16</argLine>
              <includes><include>**/GroupTransposerTest.java</include></includes>
              <reportNameSuffix>128-bit-vectors</reportNameSuffix>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <!-- Other modules' property tests reuse the generators of catalogs and values. -->
            <goals><goal>test-jar</goal></goals>
            <!-- Dependent modules resolve this jar even under maven.test.skip. -->
            <configuration><skip>false</skip></configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
