package io.trimfan.storeserver;

import com.google.common.base.Throwables;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.file.AccessDeniedException;
import java.util.regex.Pattern;

/** Tells damage to a replica's own files, which a copy from the leader repairs, from a failure of its environment. */
final class ReplicaFailures {
    /** Neither the JDK nor RocksDB reports errno other than by its text. */
    private static final Pattern ENVIRONMENT_ERRORS = Pattern.compile(
            "Too many open files|Permission denied|Operation not permitted|Read-only file system|No space left on device"
                    + "|Disk quota exceeded|File too large|Cannot allocate memory|Resource temporarily unavailable");

    private ReplicaFailures() {}

    /**
     * Opening verifies every file, so an I/O error of a running replica is left to the next opening. Any other exception
     * of a running replica means that its files contradict the leader's.
     */
    static boolean indicatesDamage(Exception failure, boolean wasRunning) {
        return Throwables.getCausalChain(failure).stream().noneMatch(ReplicaFailures::isEnvironmental)
                && (!wasRunning || Throwables.getRootCause(failure) instanceof RuntimeException);
    }

    private static boolean isEnvironmental(Throwable cause) {
        return cause instanceof Error
                || cause instanceof AccessDeniedException
                || (cause instanceof TrimfanException known && known.getCode() == Code.FAILED_PRECONDITION)
                || ENVIRONMENT_ERRORS
                        .matcher(String.valueOf(cause.getMessage()))
                        .find();
    }
}
