<?xml version="1.0" encoding="UTF-8"?>
<!-- bin/package makes this the pom.xml of the release archive, which lacks the parent and the other modules. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.seatlog</groupId>
  <artifactId>seatlog-example-postgres</artifactId>
  <version>@version@</version>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <seatlog.jar>${project.basedir}/../../lib/seatlog.jar</seatlog.jar>
  </properties>

  <dependencies>
    <!-- In an application, depend on io.seatlog:seatlog-client from the release's Maven repository instead. -->
    <dependency>
      <groupId>io.seatlog</groupId>
      <artifactId>seatlog</artifactId>
      <version>@version@</version>
      <scope>system</scope>
      <systemPath>${seatlog.jar}</systemPath>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java-util</artifactId>
      <version>@protobuf.version@</version>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <version>42.7.13</version>
      <scope>runtime</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
