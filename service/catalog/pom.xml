<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seatlog</groupId>
    <artifactId>seatlog</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>seatlog-catalog</artifactId>
  <description>Events and carts: their commands, results and state machine.</description>

  <dependencies>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-command</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-seats</artifactId>
    </dependency>
  </dependencies>
</project>
