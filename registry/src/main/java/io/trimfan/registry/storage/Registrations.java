package io.trimfan.registry.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.base.Splitter;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.core.deployment.Names;
import io.trimfan.core.deployment.PublisherRecord;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.pool.Assignments;
import io.trimfan.core.pool.LeafReport;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The znodes that nodes write. Any holder of the node token can, so a malformed one is logged and skipped. */
public final class Registrations {
    private static final Logger LOGGER = LoggerFactory.getLogger(Registrations.class);
    private static final int MAX_RECORD_SIZE = 1 << 20;
    private static final Set<String> LOGGED_PATHS = Collections.newSetFromMap(
            CacheBuilder.newBuilder().maximumSize(1000).<String, Boolean>build().asMap());

    private Registrations() {}

    /** The result may have several endpoints with one leaf ID. */
    public static List<LeafEndpoint> listEndpoints(Znodes znodes) {
        String zonePrefix = RegistryPaths.ENDPOINTS + "/" + RegistryPaths.ZONE_PREFIX;
        Map<Boolean, List<String>> paths = listChildPaths(znodes, RegistryPaths.ENDPOINTS).stream()
                .collect(partitioningBy(path -> path.startsWith(zonePrefix)));
        Map<String, String> zoneByLeafId = new HashMap<>();
        parseValid(paths.getOrDefault(true, List.of()), path -> {
                    List<String> fields = Splitter.on('@').splitToList(path.substring(zonePrefix.length()));
                    checkArgument(
                            fields.size() == 2 && path.equals(RegistryPaths.toZonePath(fields.get(0), fields.get(1))),
                            "its name is not @zone@LEAF_ID@ZONE");
                    return fields;
                })
                .forEach(fields -> zoneByLeafId.put(fields.get(0), fields.get(1)));
        return parseValid(paths.getOrDefault(false, List.of()), path -> {
            LeafEndpoint endpoint = RegistryPaths.parseEndpoint(path.substring(path.lastIndexOf('/') + 1));
            checkRegistration(path, RegistryPaths.toEndpointPath(endpoint), endpoint.address());
            return endpoint.withZone(zoneByLeafId.get(endpoint.leafId()));
        });
    }

    /** Returns the paths of every endpoint and zone that is registered for {@code leafId}. */
    public static List<String> listEndpointPaths(Znodes znodes, String leafId) {
        return znodes.listChildren(RegistryPaths.ENDPOINTS).stream()
                .filter(name ->
                        name.startsWith(leafId + "@") || name.startsWith(RegistryPaths.ZONE_PREFIX + leafId + "@"))
                .map(name -> RegistryPaths.ENDPOINTS + "/" + name)
                .toList();
    }

    /** Returns operations that delete the endpoint and zone of {@code leaf}, which must be registered as given. */
    public static List<Op> prepareEndpointDeletion(LeafEndpoint leaf) {
        return RegistryPaths.toEndpointPaths(leaf).stream()
                .map(path -> Op.delete(path, Znodes.ANY_VERSION))
                .toList();
    }

    static List<LeafRecord> findLeafRecords(Znodes znodes, List<LeafEndpoint> leaves) {
        Map<String, byte[]> dataByPath = znodes.findReadableData(leaves.stream()
                .map(leaf -> RegistryPaths.toLeafPath(leaf.leafId()))
                .toList());
        return parseValid(
                dataByPath.entrySet(),
                entry -> {
                    LeafRecord leaf = RecordCodec.decodeRecord(
                            entry.getValue(), LeafRecord.class, entry.getKey(), MAX_RECORD_SIZE);
                    checkRegistration(entry.getKey(), RegistryPaths.toLeafPath(leaf.leafId()), leaf.address());
                    return leaf;
                },
                Map.Entry::getKey);
    }

    static List<LeafReport> listLeafReports(Znodes znodes) {
        Map<String, byte[]> dataByPath = znodes.findReadableData(listChildPaths(znodes, RegistryPaths.LEAVES).stream()
                .filter(path -> path.startsWith(RegistryPaths.LEAF_REPORT_PREFIX))
                .toList());
        return parseValid(
                dataByPath.entrySet(),
                entry -> {
                    LeafReport report = RecordCodec.decodeRecord(
                            entry.getValue(), LeafReport.class, entry.getKey(), MAX_RECORD_SIZE);
                    String expectedPath = RegistryPaths.toLeafReportPath(report.leafId());
                    checkArgument(entry.getKey().equals(expectedPath), "its content belongs at %s", expectedPath);
                    return report;
                },
                Map.Entry::getKey);
    }

    /** A malformed record counts as empty, so the controller replaces it with what the leaves serve. */
    static Assignments readAssignments(Znodes znodes) {
        byte[] data = znodes.findData(RegistryPaths.POOL_ASSIGNMENTS);
        List<Assignments> parsed = data == null
                ? List.of()
                : parseValid(List.of(RegistryPaths.POOL_ASSIGNMENTS), path -> {
                    Assignments assignments = RecordCodec.decodeRecord(data, Assignments.class, path, MAX_RECORD_SIZE);
                    assignments.partitionByLeaf().values().forEach(name -> Names.checkName("partition", name));
                    return assignments;
                });
        return parsed.isEmpty() ? Assignments.EMPTY : parsed.getFirst();
    }

    static List<RootRecord> listRoots(Znodes znodes) {
        return listRecords(
                znodes,
                RegistryPaths.ROOTS,
                RootRecord.class,
                root -> RegistryPaths.toRootPath(root.rootId()),
                RootRecord::address);
    }

    static List<PublisherRecord> listPublishers(Znodes znodes) {
        // Listing a directory that does not exist yet would set no watch.
        return znodes.findStat(RegistryPaths.PUBLISHERS) == null
                ? List.of()
                : listRecords(
                        znodes,
                        RegistryPaths.PUBLISHERS,
                        PublisherRecord.class,
                        publisher -> RegistryPaths.toPublisherPath(publisher.publisherId()),
                        PublisherRecord::address);
    }

    private static <T> List<T> listRecords(
            Znodes znodes, String directory, Class<T> type, Function<T, String> toPath, Function<T, String> toAddress) {
        Map<String, byte[]> dataByPath = znodes.findReadableData(listChildPaths(znodes, directory));
        return parseValid(
                dataByPath.entrySet(),
                entry -> {
                    T record = RecordCodec.decodeRecord(entry.getValue(), type, entry.getKey(), MAX_RECORD_SIZE);
                    checkRegistration(entry.getKey(), toPath.apply(record), toAddress.apply(record));
                    return record;
                },
                Map.Entry::getKey);
    }

    /** Returns operations that delete {@code leaf}, and fail if a leaf with its ID has come online. */
    public static List<Op> prepareOfflineDeletion(Znodes znodes, LeafEndpoint leaf) {
        String recordPath = RegistryPaths.toLeafPath(leaf.leafId());
        // ZooKeeper has no other operation that asserts a znode's absence.
        List<Op> operations = new ArrayList<>(List.of(
                znodes.prepareCreate(recordPath, new byte[0], CreateMode.PERSISTENT),
                Op.delete(recordPath, Znodes.ANY_VERSION)));
        operations.addAll(prepareEndpointDeletion(leaf));
        return operations;
    }

    private static List<String> listChildPaths(Znodes znodes, String directory) {
        return znodes.listChildren(directory).stream()
                .map(name -> directory + "/" + name)
                .toList();
    }

    private static void checkRegistration(String path, String expectedPath, String address) {
        checkArgument(path.equals(expectedPath), "its content belongs at %s", expectedPath);
        HostAndPort parsed = HostAndPort.fromString(URI.create("//" + address).getAuthority());
        checkArgument(
                parsed.toString().equals(address) && !parsed.getHost().isEmpty() && parsed.getPortOrDefault(0) > 0,
                "address '%s' is not HOST:PORT",
                address);
    }

    private static <T> List<T> parseValid(List<String> paths, Function<String, T> parser) {
        return parseValid(paths, parser, path -> path);
    }

    private static <S, T> List<T> parseValid(Collection<S> znodes, Function<S, T> parser, Function<S, String> toPath) {
        return znodes.stream()
                .flatMap(znode -> {
                    try {
                        return Stream.of(parser.apply(znode));
                    } catch (RuntimeException e) {
                        if (LOGGED_PATHS.add(toPath.apply(znode))) {
                            LOGGER.warn(
                                    "Ignoring the malformed registration {}: {}", toPath.apply(znode), e.getMessage());
                        }
                        return Stream.<T>empty();
                    }
                })
                .toList();
    }
}
