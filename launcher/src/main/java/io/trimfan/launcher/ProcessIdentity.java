package io.trimfan.launcher;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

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

    static ProcessIdentity of(long pid) {
        return new ProcessIdentity(pid, readStartTime(pid).orElse("exited"));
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
