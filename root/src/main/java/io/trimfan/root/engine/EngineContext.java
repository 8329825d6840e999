package io.trimfan.root.engine;

import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.root.admission.AdmissionController;
import io.trimfan.root.fetch.RequestSampler;
import io.trimfan.root.fetch.RowCache;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.root.replica.ClusterView;

/** The thread-safe parts of the engine, which all workers share. */
record EngineContext(
        EngineSettings settings,
        ClusterView view,
        RowCache rowCache,
        ResidentIndex index,
        PausedLeafShare pausedLeafShare,
        RequestSampler sampler,
        AdmissionController admission,
        RootMetrics metrics) {}
