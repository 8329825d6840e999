package io.trimfan.root.engine;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The worker of one request, whose {@link WorkerLoad} counts the request until {@link #release}. */
record WorkerAssignment(Worker worker, boolean hasLargeRows) {
    /** Large rows occupy a worker and its connections for a long time, so they get the half of {@code workers} that fills last. */
    static WorkerAssignment assignWorker(List<Worker> workers, boolean hasLargeRows) {
        Worker worker = addRequest(hasLargeRows ? workers.subList(workers.size() / 2, workers.size()) : workers);
        if (hasLargeRows) {
            worker.load().addLargeRows();
        }
        return new WorkerAssignment(worker, hasLargeRows);
    }

    void release() {
        if (hasLargeRows) {
            worker.load().removeLargeRows();
        }
        worker.load().removeRequest();
    }

    private static Worker addRequest(List<Worker> workers) {
        long nowNanos = workers.getFirst().scheduler().getNanoTime();
        // A lost packet stalls one worker's connection to a leaf, and not those of the others.
        int minStalledCount = Integer.MAX_VALUE;
        for (Worker worker : workers) {
            minStalledCount = Math.min(minStalledCount, worker.connections().getStalledPartitionCount());
        }
        for (Worker worker : workers) {
            if (worker.connections().getStalledPartitionCount() <= minStalledCount
                    && worker.load().tryAddRequest(nowNanos)) {
                return worker;
            }
        }
        Worker worker = Collections.min(workers, Comparator.comparing(Worker::load, WorkerLoad.LEAST_LOADED_FIRST));
        worker.load().addRequest(nowNanos);
        return worker;
    }
}
