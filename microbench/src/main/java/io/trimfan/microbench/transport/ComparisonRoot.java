package io.trimfan.microbench.transport;

import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.bench.roofline.RooflineRoot;
import java.util.List;

/** A {@link ChildProcess} that builds each request's payloads from columns, and sends them as a design says. */
final class ComparisonRoot {
    /** A root's default on a machine with at least as many cores. */
    static final int WORKER_COUNT = 16;

    record Job(Design design, RequestShape shape, List<List<Integer>> portsByPartition) {}

    private ComparisonRoot() {}

    public static void main(String[] arguments) {
        while (true) {
            Job job = ChildProcess.readCommand(Job.class);
            RooflineRoot.runWorkers(
                    job.design().createIoHandlerFactory(),
                    WORKER_COUNT,
                    job.portsByPartition().size(),
                    eventLoop -> switch (job.design()) {
                        case GRPC -> new GrpcSender(eventLoop, job);
                        case GATHERING -> new GatheringSender(eventLoop, job);
                        default -> new CopyingSender(eventLoop, job);
                    });
        }
    }
}
