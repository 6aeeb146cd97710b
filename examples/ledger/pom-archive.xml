<?xml version="1.0" encoding="UTF-8"?>
<!-- bin/package makes this the pom.xml of the release archive, which lacks the parent and the other modules. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.seatlog</groupId>
  <artifactId>seatlog-example-ledger</artifactId>
  <version>@version@</version>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <seatlog.jar>${project.basedir}/../../lib/seatlog.jar</seatlog.jar>
  </properties>

  <dependencies>
    <!-- In an application, depend on io.seatlog:seatlog-replica from the release's Maven repository instead. -->
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog</artifactId>
      <version>@version@</version>
      <scope>system</scope>
      <systemPath>${seatlog.jar}</systemPath>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
    </plugins>
  </build>
</project>
