<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seatlog</groupId>
    <artifactId>seatlog</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>seatlog-core</artifactId>
  <description>The deterministic EPaxos* protocol and dependency graph: no I/O, threads or clocks.</description>

  <properties>
    <test.concurrent>true</test.concurrent>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-command</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-applier</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
</project>
