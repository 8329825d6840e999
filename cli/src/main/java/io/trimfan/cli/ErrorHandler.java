package io.trimfan.cli;

import com.google.common.base.Throwables;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a message for a failure that the user can correct, and a stack trace for a bug. */
final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        PrintWriter err = command.getErr();
        String message = findUserMessage(error);
        err.println("error: "
                + (message == null ? String.valueOf(error.getMessage()).replaceFirst("^Error: ", "") : message));
        if (UnmatchedArgumentException.printSuggestions(error, err)
                || command.getSubcommands().isEmpty()) {
            err.printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
        } else {
            command.usage(err);
        }
        return ExitCode.USAGE;
    }

    @Override
    public int handleExecutionException(Exception error, CommandLine command, ParseResult parseResult) {
        String message = findUserMessage(error);
        command.getErr().println("error: " + (message == null ? Throwables.getStackTraceAsString(error) : message));
        LoggerFactory.getLogger(ErrorHandler.class).debug("Command failed", error);
        return ExitCode.SOFTWARE;
    }

    private static @Nullable String findUserMessage(Throwable error) {
        return switch (error) {
            case TrimfanException e -> e.getMessage();
            case NoSuchFileException e -> e.getFile() + " does not exist";
            case AccessDeniedException e -> "permission denied for " + e.getFile();
            case IOException e -> e.getClass().getSimpleName() + ": " + e.getMessage();
            default -> error.getCause() == null ? null : findUserMessage(error.getCause());
        };
    }
}
