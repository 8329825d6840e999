package io.trimfan.bench.workload;

import static io.trimfan.bench.workload.Ranges.checkAtLeast;
import static io.trimfan.bench.workload.Ranges.checkRange;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trimfan.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One workload file, as docs/workloads.md describes it. All data, models and requests derive from {@code seed}.
 *
 * @param leafPool whether the pool assigns the leaves, so that {@code replicaCount} is only the mean
 * @param zoneCount 0 for no zones
 * @param leafTableMegabytes the limit of each leaf's tables, or null for the default
 * @param events sorted by time; events with equal times keep the file's order
 */
public record Workload(
        @JsonSetter(nulls = Nulls.FAIL) String name,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String description,
        @JsonProperty(required = true) long seed,

        @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<FeatureFamily> features,

        int userCount,
        int candidateCount,

        @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<ModelShape> models,

        int partitionCount,
        int replicaCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean leafPool,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int zoneCount,
        int rootCount,
        @JsonProperty(required = true) int rootCacheMegabytes,
        @Nullable Integer leafTableMegabytes,
        @JsonSetter(nulls = Nulls.FAIL) Traffic traffic,

        @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
        List<Event> events) {

    public Workload {
        checkAtLeast("the length of features", features.size(), 1);
        checkAtLeast("the length of models", models.size(), 1);
        checkAtLeast("user_count", userCount, 1);
        checkAtLeast(
                "candidate_count",
                candidateCount,
                traffic.candidatesPerRequest().max());
        checkAtLeast("partition_count", partitionCount, 1);
        checkAtLeast("replica_count", replicaCount, 1);
        checkAtLeast("zone_count", zoneCount, 0);
        checkAtLeast("root_count", rootCount, 1);
        checkAtLeast("root_cache_megabytes", rootCacheMegabytes, 0);
        if (leafTableMegabytes != null) {
            checkAtLeast("leaf_table_megabytes", leafTableMegabytes, 1);
        }
        for (Event event : events) {
            checkAtLeast("at_s", event.atSeconds(), 0);
            if (event instanceof Event.Canary canary && canary.newFeatures() && traffic.newCandidates() != null) {
                throw invalidArgument(
                        "the canary with at_s=%s has new_features, which the traffic's new_candidates would lack",
                        canary.atSeconds());
            }
            if (event instanceof Event.Rollout rollout) {
                checkRange("model", rollout.model(), 0, Math.min(models.size(), partitionCount) - 1);
            } else if (event instanceof Event.LoseZone loss) {
                checkAtLeast("zone_count", zoneCount, 1);
                checkRange("zone", loss.zone(), 0, zoneCount - 1);
            } else if (event instanceof Event.DrawnFault fault) {
                checkFault(fault, partitionCount);
            }
        }
        events = events.stream()
                .sorted(Comparator.comparingDouble(Event::atSeconds))
                .toList();
    }

    public static Workload read(Path file) {
        try {
            return Json.parse(Files.readAllBytes(file), Workload.class, "workload " + file);
        } catch (IOException e) {
            throw invalidArgument("cannot read workload %s: %s", file, e);
        }
    }

    public static Workload parse(byte[] json) {
        return Json.parse(json, Workload.class, "workload");
    }

    public static String getPartitionName(int partitionIndex) {
        return "p" + partitionIndex;
    }

    public static String getModelName(int modelIndex) {
        return "model-" + modelIndex;
    }

    public int getModelIndex(int partitionIndex) {
        return partitionIndex % models.size();
    }

    public List<String> listPartitionNames(int modelIndex) {
        return IntStream.range(0, partitionCount)
                .filter(partition -> getModelIndex(partition) == modelIndex)
                .mapToObj(Workload::getPartitionName)
                .toList();
    }

    /** Returns a workload with the same data, models and topology. */
    public Workload withSchedule(Traffic newTraffic, List<Event> newEvents) {
        return new Workload(
                name,
                description,
                seed,
                features,
                userCount,
                candidateCount,
                models,
                partitionCount,
                replicaCount,
                leafPool,
                zoneCount,
                rootCount,
                rootCacheMegabytes,
                leafTableMegabytes,
                newTraffic,
                newEvents);
    }

    /** Returns a workload in which every phase but the overload phases has the given rate. */
    public Workload withRate(double requestsPerSecond) {
        List<Traffic.Phase> phases = traffic.phases().stream()
                .map(phase ->
                        phase.overload() ? phase : new Traffic.Phase(phase.durationSeconds(), requestsPerSecond, false))
                .toList();
        return withSchedule(traffic.withPhases(traffic.warmupSeconds(), phases), events);
    }

    /** Returns a workload with the times of all phases and events multiplied by {@code factor}. The warm-up stays. */
    public Workload scaleTime(double factor) {
        ObjectNode document = Json.MAPPER.valueToTree(this);
        for (String key : List.of("at_s", "duration_s", "restart_after_s")) {
            for (JsonNode parent : document.findParents(key)) {
                ((ObjectNode) parent).put(key, parent.get(key).asDouble() * factor);
            }
        }
        return parse(Json.toBytes(document));
    }

    /** Whether {@code other} differs at most in its labels, traffic and events, and in what only sizes a local cluster. */
    public boolean equalsExceptSchedule(Workload other) {
        List<String> ignoredKeys = List.of(
                "name",
                "description",
                "traffic",
                "events",
                "replica_count",
                "leaf_pool",
                "zone_count",
                "root_count",
                "root_cache_megabytes");
        ObjectNode document = Json.MAPPER.valueToTree(this);
        ObjectNode otherDocument = Json.MAPPER.valueToTree(other);
        return document.remove(ignoredKeys).equals(otherDocument.remove(ignoredKeys));
    }

    private static void checkFault(Event.DrawnFault fault, int partitionCount) {
        checkAtLeast("count", fault.count(), 1);
        Integer partition = fault.partition();
        if (partition != null) {
            if (fault.role() != Event.Role.LEAF) {
                throw invalidArgument("partition=%d requires role 'leaf', got '%s'", partition, fault.role());
            }
            checkRange("partition", partition, 0, partitionCount - 1);
        }
    }
}
