<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.trimfan</groupId>
    <artifactId>trimfan</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>trimfan-model</artifactId>
  <description>Model importers, scalar reference scorers and vector scorers.</description>

  <properties>
    <leaf.options>@../launcher/src/main/resources/jvm/leaf.options</leaf.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-compress</artifactId>
    </dependency>
    <dependency>
      <!-- Only for its classes generated from onnx.proto. -->
      <groupId>org.tribuo</groupId>
      <artifactId>tribuo-util-onnx</artifactId>
    </dependency>
    <dependency>
      <groupId>com.microsoft.onnxruntime</groupId>
      <artifactId>onnxruntime</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-core</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.trimfan</groupId>
      <artifactId>trimfan-resident</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The scorers are tested as a leaf compiles them, at each vector width. -->
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>${leaf.options}</argLine>
          <environmentVariables><ORT_DISABLE_TELEMETRY>1</ORT_DISABLE_TELEMETRY></environmentVariables>
        </configuration>
        <executions>
          <execution>
            <id>256-bit-vectors</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${leaf.options} -XX:+IgnoreUnrecognizedVMOptions -XX:UseAVX=2</argLine>
              <includes><include>**/CompiledModelTest.java</include><include>**/ResidentScoringTest.java</include><include>**/CompiledProgramTest.java</include></includes>
              <reportNameSuffix>256-bit-vectors</reportNameSuffix>
            </configuration>
          </execution>
          <execution>
            <id>128-bit-vectors</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${leaf.options} -XX:MaxVectorSize=16</argLine>
              <includes><include>**/CompiledModelTest.java</include><include>**/ResidentScoringTest.java</include><include>**/CompiledProgramTest.java</include></includes>
              <reportNameSuffix>128-bit-vectors</reportNameSuffix>
            </configuration>
          </execution>
        </executions>
      </plugin>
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
