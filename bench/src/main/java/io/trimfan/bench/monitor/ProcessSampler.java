package io.trimfan.bench.monitor;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import io.trimfan.bench.monitor.Measurements.ResourceSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads the CPU time, memory, threads and file descriptors of local processes from Linux. Not thread-safe. */
final class ProcessSampler {
    private final List<LocalProcess> processes;
    private final Map<Long, Duration> cpuTimeByPid = new HashMap<>();
    private final Map<String, Double> cpuSecondsByRole = new TreeMap<>();
    private final List<ResourceSample> samples = new ArrayList<>();

    ProcessSampler(List<LocalProcess> processes) {
        this.processes = processes;
    }

    void takeSample(int second) {
        Map<String, ResourceSample> sampleByRole = new TreeMap<>();
        for (LocalProcess process : processes) {
            process.pidSource().get().flatMap(ProcessHandle::of).ifPresent(handle -> {
                handle.info()
                        .totalCpuDuration()
                        .ifPresent(cpuTime -> addCpuTime(process.role(), handle.pid(), cpuTime));
                readResources(second, process.role(), handle.pid())
                        .ifPresent(sample -> sampleByRole.merge(process.role(), sample, ProcessSampler::addSamples));
            });
        }
        samples.addAll(sampleByRole.values());
    }

    /** Returns the CPU time since the first sample. A killed process is counted up to its last sample. */
    Map<String, Double> getCpuSecondsByRole() {
        return cpuSecondsByRole;
    }

    List<ResourceSample> getSamples() {
        return samples;
    }

    private void addCpuTime(String role, long pid, Duration cpuTime) {
        Duration previous = requireNonNullElse(cpuTimeByPid.put(pid, cpuTime), Duration.ZERO);
        if (!samples.isEmpty()) {
            cpuSecondsByRole.merge(role, cpuTime.minus(previous).toNanos() / 1e9, Double::sum);
        }
    }

    private static Optional<ResourceSample> readResources(int second, String role, long pid) {
        Path directory = Path.of("/proc", Long.toString(pid));
        try (Stream<Path> descriptors = Files.list(directory.resolve("fd"))) {
            List<String> status = Files.readAllLines(directory.resolve("status"));
            return Optional.of(new ResourceSample(
                    second,
                    role,
                    readField(status, "VmRSS:") / 1024,
                    readField(status, "Threads:"),
                    descriptors.count()));
        } catch (IOException | UncheckedIOException _) {
            // The process has just been killed.
            return Optional.empty();
        }
    }

    private static long readField(List<String> status, String name) {
        return status.stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
                .sum();
    }

    private static ResourceSample addSamples(ResourceSample left, ResourceSample right) {
        return new ResourceSample(
                left.second(),
                left.role(),
                left.residentMegabytes() + right.residentMegabytes(),
                left.threadCount() + right.threadCount(),
                left.fileDescriptorCount() + right.fileDescriptorCount());
    }
}
