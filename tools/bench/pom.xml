<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seatlog</groupId>
    <artifactId>seatlog</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>seatlog-bench</artifactId>
  <description>Open-loop load generator and history checker.</description>

  <dependencies>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <!-- Only for the encoding of payloads and results: the checker has its own model of the seats. -->
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-seats</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-mapping</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-catalog-model</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-server</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
