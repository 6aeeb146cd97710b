<configuration>
  <property name="PREFIX" value="%d{yyyy-MM-dd'T'HH:mm:ss.SSSX, UTC} %-5level %logger{0}: %msg"/>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="io.seatlog.cli.WarmupLogFilter"/>
    <encoder>
      <pattern>${PREFIX}%n</pattern>
    </encoder>
  </appender>
  <!-- gRPC reports a connection that closes during a call with a stack trace, which says nothing about seatlog. -->
  <appender name="stderr-without-trace" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>${PREFIX} %replace(%ex{0}){'\R.*', ''}%nopex%n</pattern>
    </encoder>
  </appender>
  <logger name="io.grpc.netty" additivity="false">
    <appender-ref ref="stderr-without-trace"/>
  </logger>
  <logger name="io.seatlog" level="${SEATLOG_LOG_LEVEL:-INFO}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
