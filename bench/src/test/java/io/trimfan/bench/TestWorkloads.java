package io.trimfan.bench;

import io.trimfan.bench.workload.Workload;
import java.nio.file.Path;

/** Workloads for the tests of this module. */
public final class TestWorkloads {
    public static final Workload EVERY_TYPE = Workload.read(Path.of("../workloads/every-type.json"));
    public static final Workload SMALL = Workload.read(Path.of("../workloads/small.json"));

    private TestWorkloads() {}
}
