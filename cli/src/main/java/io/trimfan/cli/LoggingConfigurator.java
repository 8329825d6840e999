package io.trimfan.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;

/**
 * Logs to standard error. Logback finds this class as a service, which spares every process an XML parser at start-up.
 * {@code TRIMFAN_LOG_LEVEL} and {@code TRIMFAN_LIBRARY_LOG_LEVEL} override the levels.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
    private static volatile boolean isNode;

    /** Selects the more verbose defaults of a server. Has no effect after the first logger was created. */
    static void selectNodeLevels() {
        isNode = true;
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        configureContext(context, isNode);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    static void configureContext(LoggerContext context, boolean forNode) {
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern("%d{\"yyyy-MM-dd'T'HH:mm:ss.SSSX\", UTC} %-5level %logger{0}: %msg%n");
        encoder.start();

        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(context);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();

        Logger rootLogger = context.getLogger(Logger.ROOT_LOGGER_NAME);
        Appender<ILoggingEvent> output = forNode ? new NonBlockingAppender(appender) : appender;
        output.setContext(context);
        output.start();
        rootLogger.addAppender(output);
        // A command reports a library's failure as its own error, so the library's log would repeat it.
        rootLogger.setLevel(
                Level.toLevel(System.getenv("TRIMFAN_LIBRARY_LOG_LEVEL"), forNode ? Level.WARN : Level.OFF));
        context.getLogger("io.trimfan")
                .setLevel(Level.toLevel(System.getenv("TRIMFAN_LOG_LEVEL"), forNode ? Level.INFO : Level.WARN));
        // Without a quorum, it warns of every connection attempt: over 1,000 per second from 950 nodes.
        context.getLogger("org.apache.zookeeper.server.NIOServerCnxn").setLevel(Level.ERROR);
        // It prints a stack trace every second while a store node is down, which the store reports in one line.
        context.getLogger("org.apache.ratis.server.leader.LogAppender").setLevel(Level.ERROR);
    }
}
