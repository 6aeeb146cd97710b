package io.seatlog.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import io.seatlog.server.warmup.Warmup;

/** Drops the state changes and connection warnings of the warm-up's disposable cluster, which read like those of the real replica. */
public final class WarmupLogFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
        ThreadGroup group = Thread.currentThread().getThreadGroup();
        boolean isDropped = event.getLevel() != Level.ERROR
                && group != null
                && group.getName().equals(Warmup.THREAD_GROUP_NAME)
                && !event.getLoggerName().equals(Warmup.class.getName());
        return isDropped ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}
