package io.trimfan.storeserver;

import static io.trimfan.node.PortAllocator.reservePortUntilExit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.node.Credentials;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.storeserver.config.RowOptions;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.peer.PeerProxy;
import io.trimfan.storeserver.state.ShardReplica;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.awaitility.core.ConditionTimeoutException;

/** The nodes of a store in this process, on loopback. */
public final class TestStore implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final List<StoreMember> originalVoters;
    private List<StoreMember> initialVoters;
    private final Map<Integer, StoreMember> members = new HashMap<>();
    private final Map<Integer, StoreNode> nodes = new ConcurrentHashMap<>();
    private final Map<Integer, Long> freeBytesByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, Long> clockOffsetMillisByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, String> zonesByNodeId = new HashMap<>();
    private Credentials credentials = Credentials.NONE;
    private long snapshotBytes = 256 << 20;
    private int minBlobBytes = RowOptions.DEFAULT_MIN_BLOB_BYTES;
    private boolean voteGuard = true;

    public TestStore(Path directory, int initialVoterCount) {
        this.directory = directory;
        initialVoters = StoreNodeOptions.parseInitialVoters(Stream.generate(TestStore::allocateAddress)
                .limit(initialVoterCount)
                .toList());
        originalVoters = initialVoters;
        initialVoters.forEach(initialVoter -> members.put(initialVoter.id(), initialVoter));
    }

    private static String allocateAddress() {
        return "127.0.0.1:%d:%d:%d".formatted(reservePortUntilExit(), reservePortUntilExit(), reservePortUntilExit());
    }

    public void setCredentials(Credentials credentials) {
        this.credentials = credentials;
    }

    /** Gives the nodes from 1 on these zones at their next starts. */
    void setZones(String... zones) {
        IntStream.range(0, zones.length).forEach(index -> zonesByNodeId.put(index + 1, zones[index]));
    }

    void setMinBlobBytes(int minBlobBytes) {
        this.minBlobBytes = minBlobBytes;
    }

    void takeSnapshotsOften() {
        snapshotBytes = 0;
    }

    void setSnapshotBytes(long snapshotBytes) {
        this.snapshotBytes = snapshotBytes;
    }

    /** Gives a node that is not an initial voter a new {@code --advertise} from its next start on. */
    void moveNode(int nodeId) {
        members.remove(nodeId);
    }

    /** Writes the address of {@code nodeId} over that of {@code initialVoterId} in {@code --members} for the next starts of all other nodes. */
    void overwriteInitialVoterAddress(int initialVoterId, int nodeId) {
        String address = getOptions(nodeId).self().formatAddress();
        initialVoters = StoreNodeOptions.parseInitialVoters(initialVoters.stream()
                .map(initialVoter -> initialVoter.id() == initialVoterId ? address : initialVoter.formatAddress())
                .toList());
    }

    List<Path> listFiles(int nodeId, String namePattern) throws IOException {
        try (Stream<Path> files = Files.walk(getDirectory(nodeId))) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the last revision, which the given nodes have. */
    long writeUntilLogIsPurged(int rowCount, int... nodeIds) {
        AtomicLong revision = new AtomicLong();
        for (int nodeId : nodeIds) {
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
                TestRows.writeRows(getReplica(nodeIds[0]), rowCount, revision.incrementAndGet());
                return listFiles(nodeId, "log_(0-.*|inprogress_0)").isEmpty();
            });
        }
        for (int nodeId : nodeIds) {
            assertThat(TestRows.readRevisions(getReplica(nodeId), rowCount)).containsExactly(revision.get());
        }
        return revision.get();
    }

    void setFreeBytes(int nodeId, long freeBytes) {
        freeBytesByNodeId.put(nodeId, freeBytes);
    }

    void setClockOffset(int nodeId, Duration offset) {
        clockOffsetMillisByNodeId.put(nodeId, offset.toMillis());
    }

    void disableVoteGuard() {
        voteGuard = false;
    }

    public StoreNodeOptions getOptions(int nodeId) {
        StoreMember self = members.computeIfAbsent(nodeId, _ -> StoreMember.parse(nodeId, 0, allocateAddress(), false));
        return new StoreNodeOptions(
                self,
                self.voter() && !initialVoters.contains(self) ? originalVoters : initialVoters,
                zonesByNodeId.get(nodeId),
                getDirectory(nodeId),
                "127.0.0.1",
                credentials,
                new RowOptions(16 << 20, minBlobBytes),
                snapshotBytes,
                voteGuard);
    }

    /** Starts the initial voters, creates the store if all of them are empty, and waits until they can write. */
    public void startAll() throws IOException {
        int[] nodeIds = initialVoters.stream().mapToInt(StoreMember::id).toArray();
        startNodes(nodeIds);
        if (IntStream.of(nodeIds).allMatch(nodeId -> getStatus(nodeId).storeId() == null)) {
            createStore();
        }
        awaitWritable(nodeIds);
    }

    @CanIgnoreReturnValue
    StoreCreation.Result createStore() {
        return StoreCreation.createStore(ReplicatedUri.parse(getUri()), credentials, TIMEOUT, false, _ -> {});
    }

    /** An ID above the initial voters' is a listener of shard 0. */
    public void startNodes(int... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            nodes.put(
                    nodeId,
                    new StoreNode(
                            getOptions(nodeId),
                            _ -> freeBytesByNodeId.getOrDefault(nodeId, Long.MAX_VALUE),
                            () -> System.currentTimeMillis() + clockOffsetMillisByNodeId.getOrDefault(nodeId, 0L)));
        }
    }

    /** Makes the other nodes reach the listener {@code nodeId} through a proxy, from its next start on. */
    PeerProxy startProxy(int nodeId) throws IOException {
        StoreMember advertised =
                StoreMember.parse(nodeId, 0, allocateAddress().replace("127.0.0.1", "127.0.0.2"), false);
        members.put(nodeId, advertised);
        return new PeerProxy(advertised.host(), advertised.peerPort());
    }

    /** Starts a listener that the others cannot reach, and stops it once the leader has tried to add it. */
    void interruptJoin(int nodeId) throws IOException {
        StoreMember advertised =
                StoreMember.parse(nodeId, 0, allocateAddress().replace("127.0.0.1", "127.0.0.2"), false);
        members.put(nodeId, advertised);
        try (ServerSocket peerPort =
                new ServerSocket(advertised.peerPort(), 1, InetAddress.getByName(advertised.host()))) {
            peerPort.setSoTimeout((int) TIMEOUT.toMillis());
            startNodes(nodeId);
            peerPort.accept().close();
        }
        stopNodes(nodeId);
    }

    public void stopNodes(int... nodeIds) {
        IntStream.of(nodeIds).forEach(nodeId -> nodes.remove(nodeId).close());
    }

    /** The node's own connections continue to work. */
    void closePeerPort(int nodeId) {
        nodes.get(nodeId).closePeerPort();
    }

    void openPeerPort(int nodeId) {
        nodes.get(nodeId).openPeerPort();
    }

    public void awaitWritable(int... nodeIds) {
        IntStream.of(nodeIds).forEach(nodeId -> awaitStatus(nodeId, NodeStatus::writable));
    }

    void awaitStatus(int nodeId, Predicate<NodeStatus> condition) {
        awaitValue(() -> getStatus(nodeId), condition);
    }

    /** Adds the state of the whole store to a timeout. The nodes' log is the test's output file, which bin/test prints. */
    @CanIgnoreReturnValue
    private <T> T awaitValue(Callable<T> supplier, Predicate<? super T> condition) {
        try {
            return await().atMost(TIMEOUT).until(supplier, condition);
        } catch (ConditionTimeoutException e) {
            StringBuilder report = new StringBuilder(String.valueOf(e.getMessage()));
            new TreeSet<>(nodes.keySet()).forEach(nodeId -> report.append("\n").append(getStatus(nodeId)));
            for (BufferPoolMXBean pool : ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class)) {
                report.append("\n%s buffers: %d bytes".formatted(pool.getName(), pool.getMemoryUsed()));
            }
            // The dump goes to its own file, so that it does not displace the log from the end of the output.
            Path dumpFile = Path.of(
                    "target",
                    "surefire-reports",
                    "threads-" + ProcessHandle.current().pid() + ".txt");
            try {
                Files.createDirectories(dumpFile.getParent());
                Files.write(
                        dumpFile,
                        Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(true, true))
                                .map(ThreadInfo::toString)
                                .toList());
            } catch (IOException dumpFailure) {
                e.addSuppressed(dumpFailure);
            }
            throw new AssertionError(report.toString(), e);
        }
    }

    public int awaitLeader() {
        return awaitValue(
                        () -> nodes.keySet().stream()
                                .filter(nodeId -> getStatus(nodeId).role() == RaftRole.LEADER)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }

    public String getUri() {
        return initialVoters.stream()
                .map(initialVoter -> initialVoter.host() + ":" + initialVoter.port())
                .collect(Collectors.joining(",", "trimfan://", ""));
    }

    StoreAdministration createAdmin() {
        return new StoreAdministration(ReplicatedUri.parse(getUri()), credentials);
    }

    public ShardReplica getReplica(int nodeId) {
        return nodes.get(nodeId).getReplica();
    }

    NodeStatus getStatus(int nodeId) {
        return getReplica(nodeId).getStatus();
    }

    double fetchMetric(int nodeId, String name) throws IOException {
        try (InputStream body = URI.create(
                        "http://127.0.0.1:" + members.get(nodeId).adminPort() + "/metrics")
                .toURL()
                .openStream()) {
            String line = new String(body.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(text -> text.startsWith("trimfan_store_" + name + "{"))
                    .findAny()
                    .orElseThrow();
            return Double.parseDouble(line.substring(line.lastIndexOf(' ')));
        }
    }

    Path getDirectory(int nodeId) {
        return directory.resolve("node-" + nodeId);
    }

    /** Copies the disk of a stopped node, for {@link #restoreDisk}. */
    void saveDisk(int nodeId) throws IOException {
        Path source = getDirectory(nodeId);
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, directory.resolve("saved-" + nodeId).resolve(source.relativize(file)));
            }
        }
    }

    void restoreDisk(int nodeId) throws IOException {
        eraseDisk(nodeId);
        Files.move(directory.resolve("saved-" + nodeId), getDirectory(nodeId));
    }

    static void flipBit(Path file, long offset) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(offset);
            int value = content.read();
            content.seek(offset);
            content.write(value ^ 4);
        }
    }

    void eraseDisk(int nodeId) throws IOException {
        FileUtils.deleteFully(getDirectory(nodeId));
    }

    @Override
    public void close() {
        nodes.values().forEach(StoreNode::close);
        nodes.clear();
    }
}
