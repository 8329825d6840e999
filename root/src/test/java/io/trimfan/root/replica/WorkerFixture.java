package io.trimfan.root.replica;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.node.Credentials;
import io.trimfan.root.admission.AdmissionController;
import io.trimfan.root.admission.RootMemory;
import io.trimfan.root.metrics.RootMetrics;
import io.trimfan.transport.FakeLink;
import io.trimfan.transport.ManualScheduler;
import io.trimfan.transport.Message;
import io.trimfan.transport.Payload;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** One worker whose leaves are played by the test. */
final class WorkerFixture {
    static final Signature SIGNATURE = Signature.of(List.of(Feature.of("likes", Scope.CANDIDATE, ValueType.INT32)));

    final ManualScheduler scheduler = new ManualScheduler();
    /** The latest connection to each address. */
    final Map<String, LeafConnection> connections = new TreeMap<>();

    final Map<String, FakeLink> links = new TreeMap<>();
    final WorkerContext context = new WorkerContext(
            scheduler,
            (address, listener) -> connections.put(address, (LeafConnection) listener),
            new SplittableRandom(1),
            new ClusterView(scheduler::getNanoTime),
            new RootMetrics(new SimpleMeterRegistry()),
            new AdmissionController(scheduler::getNanoTime, RootMemory.createRowBudget(0)),
            Credentials.NONE,
            "r0",
            1);

    static Message.ScoreRequest createRequest(long requestId) {
        return new Message.ScoreRequest(requestId, SIGNATURE.getId(), 1, false, 0, 120_000, 1, 0, Payload.EMPTY);
    }

    /** Opens the link to {@code address}, and answers as a leaf that is serving. */
    void acceptConnection(String address, int protocolVersion) {
        LeafConnection connection = connections.get(address);
        FakeLink link = new FakeLink(scheduler);
        links.put(address, link);
        connection.onOpen(link);
        connection.onMessage(
                new Message.Welcome(
                        protocolVersion, link.getLatest(Message.Hello.class).leaf()),
                0);
        connection.onMessage(new Message.Announcement(1, "click", "v1", SIGNATURE), 0);
    }
}
