package io.trimfan.registry;

import static io.trimfan.core.deployment.StoreAccess.DENIED;
import static io.trimfan.core.deployment.StoreAccess.READ_ONLY;
import static io.trimfan.core.deployment.StoreAccess.READ_WRITE;
import static io.trimfan.core.deployment.StoreAccess.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.core.deployment.StoreAccess;
import io.trimfan.core.deployment.StoreIdentity;
import io.trimfan.core.deployment.StoreMove;
import io.trimfan.registry.admin.StoreRecordAdmin;
import io.trimfan.registry.storage.StoreRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StoreAccessTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private final RegistryClient client = REGISTRY.connectClient();
    private final StoreRecordAdmin admin = new StoreRecordAdmin(client);

    @Test
    void accessFollowsACopyItsCancellationAndASwitch() {
        StoreIdentity source = client.watchStoreIdentity(() -> "source");
        StoreIdentity copy = client.watchStoreIdentity(() -> "copy");
        waitForAccess(source, READ_WRITE);
        waitForAccess(copy, READ_WRITE);

        admin.recordCopy("source", "copy");
        waitForAccess(copy, READ_ONLY);
        assertThat(source.getAccess()).isEqualTo(READ_WRITE);

        admin.forgetCopy("source");
        waitForAccess(copy, DENIED);

        admin.switchStore("copy");
        waitForAccess(copy, READ_WRITE);
        waitForAccess(source, DENIED);
        assertThat(admin.recordCopy("source", "third")).isFalse();
        admin.forgetCopy("source");
        assertThat(admin.findRecord()).contains(StoreRecord.of("copy"));
    }

    @Test
    void onlyARecordedCopyHasTheRowsOfItsSource() {
        StoreIdentity copy = client.watchStoreIdentity(() -> "copy");
        await().until(() -> copy.hasSameRows("copy"));
        assertThat(copy.hasSameRows("source")).isFalse();

        admin.recordCopy("source", "copy");
        await().until(() -> copy.hasSameRows("source"));
        assertThat(copy.hasSameRows("third")).isFalse();

        admin.switchStore("copy");
        await().until(() -> !copy.hasSameRows("source"));
    }

    @Test
    void lostRecordDoesNotReinstateAnOldStore() {
        admin.switchStore("new");
        StoreIdentity old = client.watchStoreIdentity(() -> "old");
        waitForAccess(old, DENIED);

        TestRegistry.deleteTree(client);

        await().during(Duration.ofSeconds(1)).until(() -> old.getAccess() == DENIED);
    }

    @Test
    void storeThatCannotBeAskedForItsIdIsNotServed() {
        AtomicBoolean isDown = new AtomicBoolean(true);
        StoreIdentity access = client.watchStoreIdentity(() -> {
            if (isDown.get()) {
                throw new TrimfanException(TrimfanException.Code.UNAVAILABLE, "the store is down");
            }
            return "old";
        });
        waitForAccess(access, READ_WRITE);
        admin.switchStore("old");
        waitForAccess(access, UNKNOWN);
        isDown.set(false);
        waitForAccess(access, READ_WRITE);

        isDown.set(true);
        admin.switchStore("new");

        waitForAccess(access, DENIED);
    }

    @Test
    void registryOutageEndsAccessOnlyDuringAMove() throws IOException {
        admin.recordCopy("source", "copy");
        StoreIdentity moving = client.watchStoreIdentity(() -> "source");
        REGISTRY.selectNewChroot();
        RegistryClient otherClient = REGISTRY.connectClient();
        new StoreRecordAdmin(otherClient).switchStore("only");
        StoreIdentity settled = otherClient.watchStoreIdentity(() -> "only");
        waitForAccess(moving, READ_WRITE);
        waitForAccess(settled, READ_WRITE);

        REGISTRY.stopServer();
        try {
            waitForAccess(moving, UNKNOWN);
            await().until(() -> !otherClient.getSession().isResponsive());
            assertThat(settled.getAccess()).isEqualTo(READ_WRITE);
        } finally {
            REGISTRY.startServer();
        }

        waitForAccess(moving, READ_WRITE);
    }

    @Test
    void registryOutageDoesNotEndAccessDuringAnOnlineMove() throws IOException {
        admin.recordPendingMove("source", "target", "trimfan://target");
        StoreIdentity source = client.watchStoreIdentity(() -> "source");
        waitForAccess(source, READ_WRITE);

        REGISTRY.stopServer();
        try {
            await().until(() -> !client.getSession().isResponsive());
            assertThat(source.getAccess()).isEqualTo(READ_WRITE);
            source.recordSwitch("target");
            assertThat(source.getAccess()).isEqualTo(READ_WRITE);
            assertThat(source.hasSameRows("source")).isTrue();
        } finally {
            REGISTRY.startServer();
        }
    }

    @Test
    void nodeThatStartsOnAStoreOfAMoveServesOnlyTheCurrentOne() {
        admin.recordPendingMove("first", "second", "trimfan://second");
        StoreIdentity early = client.watchStoreIdentity(() -> "second");
        waitForAccess(early, DENIED);
        assertThatThrownBy(() -> admin.recordPendingMove("first", "third", "trimfan://third"))
                .hasMessageContaining("has not ended");

        admin.recordFinishedMove("first", "second", "trimfan://second", List.of(1L));
        waitForAccess(early, READ_WRITE);
        admin.recordFinishedMove("second", "third", "trimfan://third", List.of(2L));
        admin.switchStore("third");

        StoreIdentity late = client.watchStoreIdentity(() -> "first");
        waitForAccess(late, StoreAccess.MOVED);
        assertThat(late.getRoute().lastMove())
                .isEqualTo(new StoreMove(List.of("first", "second"), "third", "trimfan://third", true, List.of(2L), 0));
        late.recordSwitch("third");
        assertThat(late.getAccess()).isEqualTo(READ_WRITE);
    }

    @Test
    void abandonmentKeepsAMoveThatWasRecordedOrConfirmedSinceItsRead() {
        admin.recordPendingMove("first", "second", "trimfan://second");
        StoreMove superseded = readPendingMove();
        admin.recordPendingMove("first", "second", "trimfan://second");
        assertThat(admin.forgetPendingMove(superseded)).isFalse();

        StoreMove unclaimed = readPendingMove();
        admin.confirmPendingMove("second", false);
        assertThat(admin.forgetPendingMove(unclaimed)).isFalse();

        StoreMove claimed = readPendingMove();
        assertThat(admin.forgetPendingMove(claimed)).isTrue();
        assertThat(admin.forgetPendingMove(claimed)).isTrue();
        assertThatThrownBy(() -> admin.confirmPendingMove("second", true)).hasMessageContaining("abandoned");
        assertThat(admin.findRecord()).contains(StoreRecord.of("first"));
    }

    private StoreMove readPendingMove() {
        return admin.findRecord().map(StoreRecord::pendingMove).orElseThrow();
    }

    @Test
    void copyAtTheAddressOfAMovedStoreDoesNotLeadToThatMovesTarget() {
        admin.recordFinishedMove("first", "second", "trimfan://second", List.of(1L));
        admin.recordFinishedMove("second", "third", "trimfan://third", List.of(2L));
        admin.recordCopy("third", "first");

        StoreIdentity copy = client.watchStoreIdentity(() -> "first");
        waitForAccess(copy, READ_ONLY);

        assertThat(copy.getRoute().lastMove())
                .isEqualTo(new StoreMove(List.of("second"), "third", "trimfan://third", true, List.of(2L), 0));
    }

    @Test
    void newStoreIsRefusedBesideARecordedOne() {
        assertThat(admin.recordNewStore("first")).isTrue();
        assertThat(admin.recordNewStore("first")).isTrue();

        assertThatThrownBy(() -> admin.recordNewStore("second")).hasMessageContaining("already records");
    }

    @Test
    void newStoreIsNotRecordedWhileARootUsesAnUnrecordedOne() {
        RegistryClient root = REGISTRY.createCluster();
        root.registerRoot(new RootRecord("r0", "127.0.0.1:1"));
        await().until(() -> !client.listRoots().isEmpty());

        assertThat(admin.recordNewStore("new")).isFalse();
        assertThat(admin.findRecord()).isEmpty();
    }

    private static void waitForAccess(StoreIdentity access, StoreAccess expected) {
        await().until(access::getAccess, expected::equals);
    }
}
