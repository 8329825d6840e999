package io.trimfan.transport;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.core.deployment.ClusterState;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Everything that a root and a leaf say to each other. A leaf answers requests in the order received. */
public sealed interface Message {
    /** The protocol version of the previous release, whose nodes run beside this one's during an upgrade. */
    int MIN_PROTOCOL_VERSION = 7;

    int MAX_PROTOCOL_VERSION = 8;

    /** The first protocol version with {@link TableStatus}, which a resident payload requires. */
    int RESIDENT_PROTOCOL_VERSION = 8;

    /** The first protocol version in which a reply can have several outputs. */
    int OUTPUTS_PROTOCOL_VERSION = 8;

    /** The first protocol version in which a signature may be compressed. */
    int COMPRESSION_PROTOCOL_VERSION = 8;

    /** The version ID of a request that any version may score. */
    int ANY_VERSION = 0;

    /** A message to which the leaf sends exactly one {@link Answer}. */
    sealed interface Request extends Message {}

    /** Proves that the leaf has received all of the oldest unanswered {@link Request}. */
    sealed interface Answer extends Message {
        long requestId();
    }

    /** The root's first message. It names the leaf that the root expects, so a reused port cannot answer for it. */
    record Hello(int minProtocolVersion, int maxProtocolVersion, LeafIdentity leaf, String token) implements Message {
        @Override
        public String toString() {
            return "Hello[leaf=%s]".formatted(leaf);
        }
    }

    /** Accepts a {@link Hello}, with the highest protocol version that both sides speak. */
    record Welcome(int protocolVersion, LeafIdentity leaf) implements Message {}

    /** Refuses a {@link Hello}. The leaf then closes the connection. */
    record Refusal(String reason) implements Message {}

    /**
     * What should run on a leaf. Either side sends it, so that a change reaches a node that has lost the registry.
     *
     * @param digests identify the content of the deployment's versions, by version. Empty if the sender knows none.
     */
    record DesiredState(
            Topology topology,
            @Nullable Deployment deployment,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> digests)
            implements Message {
        public DesiredState {
            digests = ImmutableSortedMap.copyOf(requireNonNullElse(digests, Map.of()));
        }

        public DesiredState(Topology topology, @Nullable Deployment deployment) {
            this(topology, deployment, Map.of());
        }

        public static DesiredState of(ClusterState state, String partition) {
            String model = state.topology().findModel(partition);
            return model == null
                    ? new DesiredState(state.topology(), null)
                    : new DesiredState(state.topology(), state.deployments().get(model), state.getDigests(model));
        }

        /** Whether either record here is newer than its counterpart in {@code other}. */
        public boolean hasUpdateFor(DesiredState other) {
            return topology.revision().isAfter(other.topology.revision()) || hasDeploymentUpdateFor(other);
        }

        /** Whether the deployment supersedes that of {@code other}, or equals it and has the digests that it lacks. */
        boolean hasDeploymentUpdateFor(DesiredState other) {
            return deployment != null
                    && (other.deployment == null
                            || !deployment.model().equals(other.deployment.model())
                            || deployment.supersedes(other.deployment)
                            || (other.digests.isEmpty() && !digests.isEmpty() && deployment.equals(other.deployment)));
        }
    }

    /**
     * What the leaf runs from now on.
     *
     * @param versionId stands for the model and version in this leaf's requests
     */
    record Announcement(int versionId, String model, String version, Signature signature) implements Message {}

    /** The other version that the leaf has loaded, if any. It scores only the requests that name it. */
    record Standby(@Nullable Announcement version) implements Message {}

    /**
     * The signatures for which the leaf accepts resident payloads. There are none until the first such message.
     *
     * @param positions what each table has, while they may lag behind a root's index. Otherwise none.
     * @param paused whether the stream waits for frames to pay for it
     */
    record TableStatus(Set<SignatureId> signatureIds, List<TablePosition> positions, boolean paused)
            implements Message {
        public static final TableStatus NONE = new TableStatus(Set.of(), List.of(), false);

        public TableStatus {
            signatureIds = Set.copyOf(signatureIds);
            positions = List.copyOf(positions);
        }
    }

    /** The leaf accepts no new requests, because it is draining or has no model. */
    record Withdrawal() implements Message {}

    /**
     * The root has read the {@link Announcement} with which the leaf began to serve.
     *
     * @param connectionCount the number of connections that the root opens to a leaf
     */
    record Acknowledgement(String rootId, int connectionCount) implements Message {}

    /** While {@code pausing}, the leaf may answer late, so the root should prefer other replicas. */
    record PauseNotice(boolean pausing) implements Message {}

    /** The connection's thread is receiving or scoring a long frame, so the lack of answers is no failure. */
    record Progress() implements Message {}

    /** Asks a leaf to read the catalog for a root that has lost the registry. The reply is not ordered with {@link Answer}s. */
    record CatalogRequest(String knownVersion) implements Message {}

    /**
     * What the registry held after the {@link CatalogRequest} arrived.
     *
     * @param version empty if the leaf cannot read the registry either
     * @param catalog null if {@code version} is empty, or the one that the root knows
     */
    record CatalogReply(String version, @Nullable Catalog catalog) implements Message {
        public static final CatalogReply UNAVAILABLE = new CatalogReply("", null);
    }

    /** Defines the signature of the untrimmed payloads that follow on this connection. */
    record UnionDefinition(Signature signature) implements Message {}

    /**
     * Asks for one score per row of {@code payload}.
     *
     * @param signatureId the signature that the payload is laid out by
     * @param versionId the version to score with. If the leaf no longer has it, any version with the signature scores.
     * @param resident whether the payload names rows in the leaf's tables, instead of holding every column
     * @param sentNanos the root's monotonic clock, from which the leaf estimates the time spent in queues
     * @param requiredBytes the size of the features that the model reads, or 0 in a resend, hedge or failover. For a resident
     *     payload it is a lower bound.
     */
    record ScoreRequest(
            long requestId,
            SignatureId signatureId,
            int versionId,
            boolean resident,
            long sentNanos,
            int timeoutMicros,
            int rowCount,
            int requiredBytes,
            Payload payload)
            implements Request {}

    /** A request that refers to the row cache of a leaf of protocol version 7. */
    record ObsoleteRequest(long requestId) implements Request {}

    /** Answers an {@link ObsoleteRequest}: the leaf has cached nothing. That root then sends a plain frame. */
    record ObsoleteAnswer(long requestId) implements Answer {}

    /**
     * The scores of a request, with the version that computed them and that version's signature.
     *
     * @param scores each output's score of every row, one output after another
     * @param outputNames empty for a model with one output
     * @param scoringNanos the time that the model took
     * @param queueNanos the time that the frame waited for the leaf's thread
     * @param requiredBytes the size of the values that a resident payload stood for, and otherwise 0
     */
    @SuppressWarnings("ArrayRecordComponent") // Boxed scores would cost an allocation per candidate.
    record ScoreReply(
            long requestId,
            String model,
            String version,
            SignatureId signatureId,
            float[] scores,
            List<String> outputNames,
            int scoringNanos,
            int queueNanos,
            int requiredBytes)
            implements Answer {
        public ScoreReply(long requestId, String model, String version, SignatureId signatureId, float[] scores) {
            this(requestId, model, version, signatureId, scores, List.of(), 0, 0, 0);
        }

        public int getOutputCount() {
            return Math.max(1, outputNames.size());
        }
    }

    /** Rejects a request whose payload the leaf's model cannot read, and names the signature that it can. */
    record SignatureMismatch(long requestId, Signature requiredSignature) implements Answer {}

    /** Rejects a request for a reason other than its signature. */
    record Rejection(long requestId, RejectionReason reason) implements Answer {}

    /** The names are part of the wire format. */
    enum RejectionReason {
        NOT_SERVING,
        EXPIRED,
        /** The leaf's tables do not have exactly the rows that a resident payload names. */
        ROWS_UNAVAILABLE
    }

    /** A message between a publisher and a subscriber. The {@code stream} module defines {@code kind} and the payload. */
    record StreamFrame(int kind, Payload payload) implements Message {}

    /** A heartbeat from the root, which the leaf sends back unchanged. */
    record Ping(long sentNanos) implements Message {}
}
