<configuration>
  <!-- No appender: tests provoke warnings on purpose, and attach their own to check them. -->
  <root level="WARN"/>
</configuration>
