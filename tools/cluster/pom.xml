<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.seatlog</groupId>
    <artifactId>seatlog</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>seatlog-cluster</artifactId>
  <description>A local cluster of replica processes, with fault injection.</description>

  <dependencies>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-config</artifactId>
    </dependency>
    <!-- Only for the position marker, which a power loss deletes. -->
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog-replica</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
      <version>4.3.0</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <!-- Replicas get the same JVM options from LocalCluster as from bin/seatlog. -->
      <resource>
        <directory>../../bin/jvm</directory>
        <targetPath>io/seatlog/cluster</targetPath>
        <includes>
          <include>common.options</include>
          <include>replica.options</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
