package io.trimfan.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Identifies one process even after its PID is reused or the machine restarts.
 *
 * @param startTime the boot ID and the clock ticks since boot. {@link ProcessHandle.Info#startInstant} is unsuitable,
 *     because it changes when the wall clock is set.
 */
record ProcessIdentity(long pid, String startTime) {
    // Indexes among the fields of /proc/PID/stat that follow the command name; see proc_pid_stat(5).
    private static final int STATE_FIELD = 0;
    private static final int THREAD_COUNT_FIELD = 17;
    private static final int START_TIME_FIELD = 19;

    private static final String EXITED = "exited";
    private static final Pattern START_TIME = Pattern.compile("[-0-9a-f]{36}\\+\\d+|" + EXITED);

    ProcessIdentity {
        if (pid <= 0 || !START_TIME.matcher(String.valueOf(startTime)).matches()) {
            throw TrimfanException.invalidArgument("pid=%d and start_time=%s identify no process", pid, startTime);
        }
    }

    /** Finds the process that runs with the standard streams of a node whose log is {@code logFile}. */
    static Optional<ProcessIdentity> findByLogFile(Path logFile) {
        String logPath;
        try {
            logPath = logFile.toRealPath().toString();
        } catch (IOException _) {
            return Optional.empty();
        }
        // A child, such as the one that rewrites Valkey's append-only file, inherits the streams.
        return ProcessHandle.allProcesses()
                .filter(process -> hasNodeStreams(process, logPath))
                .filter(process -> process.parent()
                        .filter(parent -> hasNodeStreams(parent, logPath))
                        .isEmpty())
                .findFirst()
                .map(process -> of(process.pid()));
    }

    private static boolean hasNodeStreams(ProcessHandle process, String logPath) {
        Path descriptors = Path.of("/proc", Long.toString(process.pid()), "fd");
        try {
            return Files.readSymbolicLink(descriptors.resolve("1")).toString().equals(logPath)
                    && Files.readSymbolicLink(descriptors.resolve("2"))
                            .toString()
                            .equals(logPath)
                    && Files.readSymbolicLink(descriptors.resolve("0"))
                            .toString()
                            .equals("/dev/null");
        } catch (IOException _) {
            return false; // The process has exited, or belongs to another user.
        }
    }

    static ProcessIdentity of(long pid) {
        return new ProcessIdentity(pid, readStartTime(pid).orElse(EXITED));
    }

    /** Returns the process unless it has exited. */
    Optional<ProcessHandle> findProcess() {
        return ProcessHandle.of(pid).filter(_ -> readStartTime(pid).equals(Optional.of(startTime)));
    }

    private static Optional<String> readStartTime(long pid) {
        try {
            String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), ISO_8859_1);
            List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
            // In a container, nothing may reap an orphan. Its sockets are closed once its last thread has exited.
            if (fields.get(STATE_FIELD).equals("Z")
                    && fields.get(THREAD_COUNT_FIELD).equals("1")) {
                return Optional.empty();
            }
            String bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                    .getFirst();
            return Optional.of(bootId + "+" + fields.get(START_TIME_FIELD));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
