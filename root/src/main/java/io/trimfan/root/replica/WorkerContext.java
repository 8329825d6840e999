package io.trimfan.root.replica;

import io.trimfan.node.Credentials;
import io.trimfan.root.admission.AdmissionController;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.random.RandomGenerator;

/**
 * What the connections of one worker share.
 *
 * @param workerCount the number of workers in the root
 */
public record WorkerContext(
        Scheduler scheduler,
        Connector connector,
        RandomGenerator random,
        ClusterView view,
        RootMetrics metrics,
        AdmissionController admission,
        Credentials credentials,
        String rootId,
        int workerCount) {}
