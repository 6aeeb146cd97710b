<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seatlog</groupId>
    <artifactId>seatlog</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>seatlog-mapping</artifactId>
  <description>Converts between the messages of the API and the commands and results of the catalog.</description>

  <dependencies>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-catalog</artifactId>
    </dependency>
  </dependencies>
</project>
