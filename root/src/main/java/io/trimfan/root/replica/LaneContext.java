package io.trimfan.root.replica;

import io.trimfan.node.Credentials;
import io.trimfan.root.admission.AdmissionController;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.random.RandomGenerator;

/**
 * What the connections of one lane share.
 *
 * @param laneCount the number of lanes in the root
 */
public record LaneContext(
        Scheduler scheduler,
        Connector connector,
        RandomGenerator random,
        ClusterView view,
        RootMetrics metrics,
        AdmissionController admission,
        Credentials credentials,
        String rootId,
        int laneCount) {}
