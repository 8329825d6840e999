package io.trimfan.systemtest.store;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.systemtest.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lettuce.core.KillArgs;
import io.lettuce.core.MigrateArgs;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.RedisCommands;
import io.trimfan.store.valkey.NodeGuard;
import io.trimfan.store.valkey.ValkeyKeys;
import io.trimfan.systemtest.Cli;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Moves slots from the first shard to the second. Each test has its own range. */
abstract class SlotMoveContract extends StoreNodeFixture {
    private static final int SLOT_COUNT = 100;
    private static final int FIRST_ANCHOR_SLOT = 3866;

    private final RedisClient client = RedisClient.create();
    private String source;
    private String target;
    private String targetReplica;

    SlotMoveContract(String program) {
        super(program);
    }

    @AfterAll
    void closeClient() {
        client.close();
    }

    @BeforeEach
    void findRoles() {
        waitUntilAllReady();
        source = isPrimary("store-0") ? "store-0" : "store-3";
        target = isPrimary("store-1") ? "store-1" : "store-4";
        targetReplica = target.equals("store-1") ? "store-4" : "store-1";
    }

    private boolean isPrimary(String id) {
        return runCommands(id, RedisCommands::role).getFirst().equals("master");
    }

    @CanIgnoreReturnValue
    private <T> T runCommands(String id, Function<RedisCommands<String, String>, T> commands) {
        HostAndPort address = cluster.getNode(id).address();
        try (var connection = client.connect(RedisURI.create(address.getHost(), address.getPort()))) {
            return commands.apply(connection.sync());
        }
    }

    private void runAsMover(String id, Function<RedisCommands<String, String>, String> command) {
        runCommands(id, commands -> {
            commands.auth(NodeGuard.MOVER_USER, "unchecked");
            return command.apply(commands);
        });
    }

    private static long[] findIds(int firstSlot, int slotCount) {
        return LongStream.range(0, 100_000)
                .filter(id -> ValkeyKeys.getSlot(CANDIDATE, id) >= firstSlot
                        && ValkeyKeys.getSlot(CANDIDATE, id) < firstSlot + slotCount)
                .toArray();
    }

    private long countKeys(String id, int firstSlot) {
        return runCommands(
                id,
                commands -> IntStream.range(firstSlot, firstSlot + SLOT_COUNT)
                        .mapToLong(commands::clusterCountKeysInSlot)
                        .sum());
    }

    private Object[] createMoveArguments(String range, Object targetAddress) {
        return new Object[] {
            "admin", "move-store-slots", "--slots", range, "--to", targetAddress, "--feature-store", getUri()
        };
    }

    private Object[] createMoveArguments(int firstSlot) {
        return createMoveArguments(
                firstSlot + "-" + (firstSlot + SLOT_COUNT - 1),
                cluster.getNode(target).address());
    }

    /** Also disconnects the replica, whose socket would otherwise buffer the rows. */
    private void pauseTargetReplica() {
        cluster.pauseNode(targetReplica);
        runCommands(target, commands -> commands.clientKill(KillArgs.Builder.typeSlave()));
    }

    private void waitUntilTargetHasKeys(int firstSlot) {
        await().atMost(TIMEOUT).until(() -> countKeys(target, firstSlot) > 0);
    }

    private void crashPrimary(String id) {
        cluster.killNode(id);
        cluster.resumeNode(targetReplica);
        cluster.launchNode(id);
    }

    /** Writes or deletes every third row in turn, and keeps {@code revisions} at what was acknowledged. */
    private void changeRows(long[] ids, long[] revisions, AtomicBoolean stopped) {
        for (int changeCount = 0; !stopped.get(); changeCount++) {
            int index = 3 * (changeCount * 7 % (ids.length / 3));
            long[] changedIds = {ids[index]};
            if (changeCount % 3 == 0) {
                repeatUntilSuccess(() -> awaitResult(store.deleteEntities(CANDIDATE, changedIds)));
                revisions[index] = NO_ROW;
            } else {
                revisions[index] = writeRows(changedIds)[0];
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"target, 1000", "source, 1200"})
    void primaryThatCrashesDuringMoveLosesNothing(String role, int firstSlot) {
        long[] ids = findIds(firstSlot, SLOT_COUNT);
        long[] revisions = writeRows(ids).clone();
        AtomicBoolean stopped = new AtomicBoolean();
        var writer = CompletableFuture.runAsync(() -> changeRows(ids, revisions, stopped), Thread::startVirtualThread);

        pauseTargetReplica();
        var move = CompletableFuture.supplyAsync(
                () -> Cli.runCommand(createMoveArguments(firstSlot)), Thread::startVirtualThread);
        waitUntilTargetHasKeys(firstSlot);
        crashPrimary(role.equals("target") ? target : source);
        move.join().assertSuccess();
        stopped.set(true);
        writer.join();

        assertThat(fetchRevisions(ids)).isEqualTo(revisions);
        findRoles();
        assertThat(countKeys(source, firstSlot)).isZero();
        assertThat(countKeys(target, firstSlot))
                .isEqualTo(Arrays.stream(revisions)
                        .filter(revision -> revision != NO_ROW)
                        .count());
    }

    /** The control for the test above: the same fault, with the commands that other tools send. */
    @Test
    void targetThatCrashesAfterPlainMigrateLosesRows() {
        int slot = 1400;
        long[] ids = findIds(slot, 1);
        writeRows(ids);
        String sourceId = runCommands(source, RedisCommands::clusterMyId);
        String targetId = runCommands(target, RedisCommands::clusterMyId);
        HostAndPort address = cluster.getNode(target).address();

        pauseTargetReplica();
        runAsMover(target, commands -> commands.clusterSetSlotImporting(slot, sourceId));
        runAsMover(source, commands -> commands.clusterSetSlotMigrating(slot, targetId));
        runAsMover(
                source,
                commands -> commands.migrate(
                        address.getHost(),
                        address.getPort(),
                        0,
                        TIMEOUT.toMillis(),
                        MigrateArgs.Builder.keys(commands.clusterGetKeysInSlot(slot, ids.length))));
        List.of(target, source).forEach(id -> runAsMover(id, commands -> commands.clusterSetSlotNode(slot, targetId)));
        // A restarted primary with an intact disk keeps its shard if its replica does not answer yet.
        cluster.killNode(target);
        cluster.resumeNode(targetReplica);
        await().atMost(TIMEOUT).until(() -> isPrimary(targetReplica));
        cluster.launchNode(target);

        assertThat(fetchRevisions(ids)).containsOnly(NO_ROW);
    }

    @Test
    void secondRunFinishesInterruptedMove(@TempDir Path directory) {
        int firstSlot = FIRST_ANCHOR_SLOT - 10;
        long[] ids = findIds(firstSlot, SLOT_COUNT);
        long[] revisions = writeRows(ids);
        long[] fencedIds = findIds(firstSlot, 1);

        pauseTargetReplica();
        Process mover = Cli.startCommand(directory.resolve("output"), createMoveArguments(firstSlot));
        waitUntilTargetHasKeys(firstSlot);
        mover.destroyForcibly().onExit().join();
        cluster.resumeNode(targetReplica);
        assertThat(fetchRevisions(ids)).isEqualTo(revisions);

        assertThat(Cli.runCommand(createMoveArguments(firstSlot))
                        .assertSuccess()
                        .stdout())
                .contains("except [%d]".formatted(FIRST_ANCHOR_SLOT));

        assertThat(fetchRevisions(ids)).isEqualTo(revisions);
        assertThat(countKeys(target, firstSlot)).isEqualTo(ids.length - findIds(FIRST_ANCHOR_SLOT, 1).length);
        long[] newRevisions = writeRows(fencedIds);
        assertThat(fetchRevisions(fencedIds)).isEqualTo(newRevisions);
    }

    @Test
    void writesWaitUntilFenceIsRemoved() {
        int slot = 1600;
        long[] ids = findIds(slot, 1);
        long[] existingIds = {ids[0]};
        long revision = writeRows(existingIds)[0];
        String fenceKey = "trimfan:fence:v1:" + ValkeyKeys.getHashTag(slot);
        runCommands(source, commands -> commands.incr(fenceKey));
        long initialCount = countRejections();

        var insertion = CompletableFuture.supplyAsync(() -> writeRows(new long[] {ids[1]}), Thread::startVirtualThread);
        await().atMost(TIMEOUT).until(() -> countRejections() > initialCount);
        var deletion = CompletableFuture.supplyAsync(
                () -> repeatUntilSuccess(() -> awaitResult(store.deleteEntities(CANDIDATE, existingIds))),
                Thread::startVirtualThread);
        assertThat(fetchRevisions(new long[] {ids[0], ids[1]})).containsExactly(revision, NO_ROW);
        runCommands(source, commands -> commands.del(fenceKey));

        CompletableFuture.allOf(insertion, deletion).join();
        assertThat(fetchRevisions(new long[] {ids[0], ids[1]}))
                .containsExactly(NO_ROW, insertion.join()[0]);
    }

    private long countRejections() {
        return runCommands(source, commands -> commands.info("errorstats"))
                .lines()
                .filter(line -> line.startsWith("errorstat_TRYAGAIN"))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf('=') + 1)))
                .sum();
    }

    @Test
    void otherToolsAndInvalidArgumentsAreRefused() {
        HostAndPort address = cluster.getNode(target).address();
        assertThatThrownBy(() -> runCommands(source, commands -> commands.clusterSetSlotStable(0)))
                .hasMessageContaining("NOPERM");
        assertThatThrownBy(() -> runCommands(
                        source, commands -> commands.migrate(address.getHost(), address.getPort(), "key", 0, 1000)))
                .hasMessageContaining("NOPERM");

        Cli.runCommand(createMoveArguments("7", address)).assertFailure("expected FIRST-LAST");
        Cli.runCommand(createMoveArguments("9-16384", address)).assertFailure("within 0-16383");
        Cli.runCommand(createMoveArguments("0-9", "127.0.0.1:1")).assertFailure("127.0.0.1:1 is not known");
    }
}
