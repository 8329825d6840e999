package io.trimfan.bench.monitor;

import java.util.Optional;
import java.util.function.Supplier;

/**
 * A process on this machine.
 *
 * @param pidSource gives the current PID, which changes with a restart
 */
public record LocalProcess(String role, Supplier<Optional<Long>> pidSource) {
    public static LocalProcess of(String role, long pid) {
        return new LocalProcess(role, () -> Optional.of(pid));
    }
}
