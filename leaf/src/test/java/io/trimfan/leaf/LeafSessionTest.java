package io.trimfan.leaf;

import static io.trimfan.transport.Message.ANY_VERSION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Topology;
import io.trimfan.leaf.table.StreamBudget;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.transport.FakeLink;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.ManualScheduler;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.Refusal;
import io.trimfan.transport.Message.Rejection;
import io.trimfan.transport.Message.RejectionReason;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.SignatureMismatch;
import io.trimfan.transport.Message.Standby;
import io.trimfan.transport.Payload;
import io.trimfan.transport.ProtocolException;
import io.trimfan.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeafSessionTest {
    private static final LeafIdentity IDENTITY = new LeafIdentity("cluster", "p0", "p0-0");
    private static final Credentials CREDENTIALS = Credentials.generate(null);
    private static final String TOKEN = CREDENTIALS.getToken(Role.NODE);
    private static final ChangeRequest CHANGE = ChangeRequest.of("test", "");
    private static final Topology TOPOLOGY =
            Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0"));
    private static final Map<String, LoadedModel> VERSIONS = Map.of(
            "v1",
            TestModels.createVersion("v1", "likes", 1),
            "v2",
            TestModels.createVersion("v2", "likes", 2),
            "v3",
            TestModels.createVersion("v3", "views", 3),
            "heads",
            TestModels.createVersionWithTwoOutputs("heads"),
            "all",
            TestModels.createVersionOfEveryFeature("all"));
    private static final Signature LIKES = VERSIONS.get("v1").getSignature();
    private static final Signature VIEWS = VERSIONS.get("v3").getSignature();
    private static final Deployment STABLE = Deployment.of("click", "v1", 1, CHANGE);
    private static final long REQUEST_ID = 7;

    private final ManualScheduler scheduler = new ManualScheduler();
    private final FakeLink link = new FakeLink(scheduler);
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final ModelManager models = new ModelManager(
            IDENTITY, scheduler, name -> CompletableFuture.completedFuture(VERSIONS.get(name.version())));

    private final RowAssembler rows = new RowAssembler(new TableMemory(0), new StreamBudget(0), meters);

    private final RootConnections roots = new RootConnections();
    private final LeafSession session =
            new LeafSession(models, rows, roots, CatalogSource.NONE, CREDENTIALS, new LeafMetrics(meters));

    @BeforeEach
    void openSession() {
        applyDeployment(STABLE);
        session.onOpen(link);
    }

    @Test
    void handshakeSelectsHighestCommonProtocolVersionAndAnnouncesModel() {
        session.onMessage(new Hello(1, 99, IDENTITY, TOKEN), 0);

        assertThat(link.getMessages())
                .containsExactly(
                        new Message.Welcome(Message.MAX_PROTOCOL_VERSION, IDENTITY),
                        models.getState().desiredState(),
                        VERSIONS.get("v1").getAnnouncement());
    }

    @Test
    void replyNamesSeveralOutputs() {
        completeHandshake(Message.OUTPUTS_PROTOCOL_VERSION);
        startCanary("heads");

        assertThat(sendRequest(LIKES, Message.ANY_VERSION, 3)).isInstanceOfSatisfying(ScoreReply.class, reply -> {
            assertThat(reply.outputNames()).containsExactly("once", "twice");
            assertThat(reply.scores()).containsExactly(3, 6);
        });
    }

    @Test
    void versionWithSeveralOutputsIsWithdrawnFromAnEarlierRoot() {
        completeHandshake(Message.OUTPUTS_PROTOCOL_VERSION - 1);
        startCanary("heads");

        assertThat(link.getMessages())
                .contains(new Message.Withdrawal())
                .doesNotContain(VERSIONS.get("heads").getAnnouncement());
        assertThat(sendRequest(LIKES, Message.ANY_VERSION, 3))
                .isEqualTo(new Message.Rejection(REQUEST_ID, Message.RejectionReason.NOT_SERVING));
    }

    @ParameterizedTest
    @MethodSource("listInvalidHellos")
    void invalidHelloIsRefused(Hello hello) {
        session.onMessage(hello, 0);

        assertThat(link.getMessages()).singleElement().isInstanceOf(Refusal.class);
        assertThat(link.isClosed()).isTrue();
    }

    static List<Hello> listInvalidHellos() {
        return List.of(
                new Hello(1, 99, IDENTITY, "wrong"),
                new Hello(1, Message.MIN_PROTOCOL_VERSION - 1, IDENTITY, TOKEN),
                new Hello(98, 99, IDENTITY, TOKEN),
                new Hello(1, 99, new LeafIdentity("cluster", "p1", "p1-0"), TOKEN));
    }

    @Test
    void rootIsMissingUnlessAllItsConnectionsAreAcknowledged() {
        List<String> rootIds = List.of("r0", "r1");
        Message.Acknowledgement acknowledgement = new Message.Acknowledgement("r0", 2);
        roots.recordAcknowledgement(new FakeLink(scheduler), acknowledgement);
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        assertThat(roots.findMissingRoots(rootIds)).containsOnly("r0", "r1");

        session.onMessage(acknowledgement, 0);
        assertThat(roots.findMissingRoots(rootIds)).containsOnly("r1");

        session.onClose(null);
        assertThat(roots.findMissingRoots(rootIds)).containsOnly("r0", "r1");
    }

    @Test
    void pauseRunsBetweenTwoNotices() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        session.onMessage(new Message.Acknowledgement("r0", 1), 0);
        List<Message.PauseNotice> latestNotices = new ArrayList<>();
        Runnable recordNotice = () -> {
            scheduler.advanceToMillis(1);
            latestNotices.add(link.getLatest(Message.PauseNotice.class));
        };

        roots.runPause(recordNotice);
        recordNotice.run();

        assertThat(latestNotices).extracting(Message.PauseNotice::pausing).containsExactly(true, false);
    }

    @Test
    void requestBeforeHandshakeIsProtocolError() {
        assertThatThrownBy(() -> sendRequest(LIKES, ANY_VERSION, 5)).isInstanceOf(ProtocolException.class);
    }

    @Test
    void connectionWithoutHelloClosesAfterTenSeconds() {
        scheduler.advanceToMillis(9_999);
        assertThat(link.isClosed()).isFalse();
        scheduler.advanceToMillis(10_000);
        assertThat(link.isClosed()).isTrue();
    }

    @Test
    void standbyVersionScoresOnlyFramesThatNameIt() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        Announcement replaced = link.getLatest(Announcement.class);
        startCanary("v2");
        Announcement standby = link.getLatest(Standby.class).version();
        scheduler.advanceToMillis(ModelManager.DRAIN_PERIOD.toMillis());

        assertThat(standby.version()).isEqualTo("v1");
        assertScore(sendRequest(LIKES, standby.versionId(), 5), "v1", 5);
        assertScore(sendRequest(LIKES, link.getLatest(Announcement.class).versionId(), 5), "v2", 10);
        assertScore(sendRequest(LIKES, ANY_VERSION, 5), "v2", 10);
        assertScore(sendRequest(LIKES, replaced.versionId(), 5), "v2", 10);
    }

    @Test
    void replacedSignatureIsRejectedAfterDrainPeriodUnlessFrameNamesStandbyVersion() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        int replacedId = link.getLatest(Announcement.class).versionId();
        startCanary("v3");
        scheduler.advanceToMillis(ModelManager.DRAIN_PERIOD.toMillis() - 1);
        assertScore(sendRequest(LIKES, replacedId, 5), "v1", 5);

        scheduler.advanceToMillis(ModelManager.DRAIN_PERIOD.toMillis());

        assertThat(sendRequest(LIKES, replacedId, 5)).isEqualTo(new SignatureMismatch(REQUEST_ID, VIEWS));
        assertScore(sendRequest(LIKES, link.getLatest(Standby.class).version().versionId(), 5), "v1", 5);
    }

    @Test
    void untrimmedPayloadIsScoredOnlyAfterItsDefinition() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        Signature union = TestModels.CATALOG.getUnionSignature();
        assertThat(sendRequest(union, ANY_VERSION, 5, 6)).isEqualTo(new SignatureMismatch(REQUEST_ID, LIKES));

        session.onMessage(new Message.UnionDefinition(union), 0);

        assertScore(sendRequest(union, ANY_VERSION, 5, 6), "v1", 5);
    }

    @Test
    void drainingVersionThatReadsEveryFeatureDoesNotScoreAnotherVersionsUntrimmedFrame() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        startCanary("all");
        applyDeployment(STABLE.startCanary(new Canary("all", 100, List.of(IDENTITY.leafId())), CHANGE)
                .rollBack(null, CHANGE));
        Signature union = TestModels.CATALOG.getUnionSignature();
        session.onMessage(new Message.UnionDefinition(union), 0);

        assertScore(sendRequest(union, link.getLatest(Announcement.class).versionId(), 5, 6), "v1", 5);
    }

    @Test
    void rootOfProtocolVersion7GetsNoRowReuse() {
        completeHandshake(7);
        startCanary("v2");
        session.onMessage(new Message.ObsoleteRequest(REQUEST_ID), 0);

        assertThat(link.getMessages())
                .startsWith(new Message.Welcome(7, IDENTITY))
                .endsWith(new Message.ObsoleteAnswer(REQUEST_ID))
                .noneMatch(Message.TableStatus.class::isInstance);
        assertScore(sendRequest(LIKES, ANY_VERSION, 5), "v2", 10);
    }

    @Test
    void withdrawnLeafRejectsEveryVersionAfterDrainPeriod() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        startCanary("v2");
        int standbyId = link.getLatest(Standby.class).version().versionId();
        models.stopServing();
        scheduler.advanceToMillis(ModelManager.DRAIN_PERIOD.toMillis());

        assertThat(link.getMessages()).endsWith(new Message.Withdrawal(), new Standby(null));
        assertThat(sendRequest(LIKES, standbyId, 5)).isEqualTo(new Rejection(REQUEST_ID, RejectionReason.NOT_SERVING));
    }

    @Test
    void requestThatWaitedPastItsTimeoutIsNotScored() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        session.onMessage(new Message.Ping(0), 0);
        scheduler.advanceToMillis(200);

        session.onMessage(createRequest(LIKES, ANY_VERSION, 0, 5), 0);

        assertThat(link.getMessages())
                .endsWith(new Message.Ping(0), new Rejection(REQUEST_ID, RejectionReason.EXPIRED));
    }

    @Test
    void replyCountsOnlyTheDelayDuringWhichTheLeafWasBusy() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        session.onMessage(new Message.Ping(0), 0);
        long frameNanos = BusyPeriod.MIN_IDLE_NANOS / 2;
        for (int index = 0; index < 3; index++) {
            scheduler.schedule(
                    30_000_000 + index * frameNanos,
                    () -> session.onMessage(createRequest(LIKES, ANY_VERSION, 0, 5), 0));
        }
        scheduler.advanceToMillis(40);

        assertThat(link.getLatest(ScoreReply.class).queueNanos()).isEqualTo(2 * frameNanos);
    }

    @ParameterizedTest
    @ValueSource(ints = {Message.MIN_PROTOCOL_VERSION, Message.MAX_PROTOCOL_VERSION})
    void longFrameReportsProgressOnOtherConnectionsOfItsThread(int protocolVersion) {
        useSlowProgressClock();
        FakeLink otherLink = new FakeLink(scheduler);
        LeafSession other =
                new LeafSession(models, rows, roots, CatalogSource.NONE, CREDENTIALS, new LeafMetrics(meters));
        other.onOpen(otherLink);
        other.onMessage(new Hello(1, protocolVersion, IDENTITY, TOKEN), 0);
        completeHandshake(Message.MAX_PROTOCOL_VERSION);

        assertScore(sendRequest(LIKES, ANY_VERSION, 5), "v1", 5);

        assertThat(link.getMessages()).contains(new Message.Progress());
        assertThat(otherLink.getMessages()).contains(new Message.Progress());
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void signaturesAreCompressedOnlyForARootThatReadsThem(int protocolVersion) {
        completeHandshake(protocolVersion);

        assertThat(link.isCompressionEnabled()).isEqualTo(protocolVersion == 8);
    }

    @Test
    void onlyFrameThatArrivesSlowlyReportsProgress() {
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        session.onPartialFrame();
        sendRequest(LIKES, ANY_VERSION, 5);
        scheduler.advanceToMillis(100);
        session.onPartialFrame();
        assertThat(link.getMessages()).doesNotContain(new Message.Progress());

        scheduler.advanceToMillis(120);
        session.onPartialFrame();
        assertThat(link.getMessages()).endsWith(new Message.Progress());
    }

    @Test
    void longShadowFrameReportsProgress() {
        useSlowProgressClock();
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        applyDeployment(STABLE.startCanary(Canary.selectUsers("v2", 100, Canary.Mode.SHADOW), CHANGE));

        assertScore(sendRequest(LIKES, link.getLatest(Standby.class).version().versionId(), 5), "v2", 10);

        assertThat(link.getMessages()).contains(new Message.Progress());
    }

    @Test
    void onlyShadowFrameIsInterruptedAfterHalfOfItsTimeout() {
        FakeLink slowLink = new FakeLink(createSlowClock(MILLISECONDS.toNanos(35)));
        session.onOpen(slowLink);
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        applyDeployment(STABLE.startCanary(Canary.selectUsers("v2", 100, Canary.Mode.SHADOW), CHANGE));
        int versionId = slowLink.getLatest(Standby.class).version().versionId();

        session.onMessage(
                createRequest(LIKES, versionId, slowLink.getScheduler().getNanoTime(), 5), 0);
        assertThat(slowLink.getMessages().getLast())
                .isEqualTo(new Message.Rejection(REQUEST_ID, Message.RejectionReason.NOT_SERVING));

        applyDeployment(STABLE.startCanary(Canary.selectUsers("v2", 100, Canary.Mode.SHADOW), CHANGE)
                .startCanary(Canary.selectUsers("v2", 100, Canary.Mode.USERS), CHANGE));
        session.onMessage(
                createRequest(LIKES, versionId, slowLink.getScheduler().getNanoTime(), 5), 0);
        assertScore(slowLink.getMessages().getLast(), "v2", 10);
    }

    @ParameterizedTest
    @CsvSource({"120000, true", "10000000, false"})
    void shadowFrameWithALongTimeoutIsLimitedByTheTimeoutsOfUsers(int userTimeoutMicros, boolean expectedInterruption) {
        FakeLink slowLink = new FakeLink(createSlowClock(MILLISECONDS.toNanos(35)));
        session.onOpen(slowLink);
        completeHandshake(Message.MAX_PROTOCOL_VERSION);
        applyDeployment(STABLE.startCanary(Canary.selectUsers("v2", 100, Canary.Mode.SHADOW), CHANGE));
        int versionId = slowLink.getLatest(Standby.class).version().versionId();
        Scheduler clock = slowLink.getScheduler();
        for (int count = 0; count < 200; count++) {
            session.onMessage(createTimedRequest(LIKES, ANY_VERSION, clock.getNanoTime(), userTimeoutMicros, 5), 0);
        }

        session.onMessage(createTimedRequest(LIKES, versionId, clock.getNanoTime(), 10_000_000, 5), 0);

        assertThat(slowLink.getMessages().getLast())
                .isInstanceOf(expectedInterruption ? Message.Rejection.class : ScoreReply.class);
    }

    private void useSlowProgressClock() {
        var _ = roots.getProgressReporter(createSlowClock(ProgressReporter.MAX_INTERVAL_NANOS));
    }

    /** Every reading of the result takes {@code stepNanos}. */
    private Scheduler createSlowClock(long stepNanos) {
        return new Scheduler() {
            private long nowNanos;

            @Override
            public long getNanoTime() {
                nowNanos += stepNanos;
                return nowNanos;
            }

            @Override
            public void execute(Runnable action) {
                scheduler.execute(action);
            }

            @Override
            public ScheduledTask schedule(long delayNanos, Runnable action) {
                return scheduler.schedule(delayNanos, action);
            }
        };
    }

    private void completeHandshake(int protocolVersion) {
        session.onMessage(new Hello(1, protocolVersion, IDENTITY, TOKEN), 0);
    }

    private void startCanary(String version) {
        applyDeployment(STABLE.startCanary(new Canary(version, 100, List.of(IDENTITY.leafId())), CHANGE));
    }

    private void applyDeployment(Deployment deployment) {
        models.updateDesiredState(new DesiredState(TOPOLOGY, deployment));
        scheduler.advanceToMillis(0);
    }

    /** Sends one row, and returns the answer. */
    private Message sendRequest(Signature signature, int versionId, int... values) {
        session.onMessage(createRequest(signature, versionId, scheduler.getNanoTime(), values), 0);
        return link.getMessages().getLast();
    }

    private static Message createRequest(Signature signature, int versionId, long sentNanos, int... values) {
        return createTimedRequest(signature, versionId, sentNanos, 120_000, values);
    }

    private static Message createTimedRequest(
            Signature signature, int versionId, long sentNanos, int timeoutMicros, int... values) {
        ByteBuf buffer = Unpooled.directBuffer();
        for (int value : values) {
            buffer.writeIntLE(value);
        }
        return new Message.ScoreRequest(
                REQUEST_ID, signature.getId(), versionId, false, sentNanos, timeoutMicros, 1, 0, Payload.of(buffer));
    }

    private static void assertScore(Message answer, String expectedVersion, float expectedScore) {
        assertThat(answer).isInstanceOfSatisfying(ScoreReply.class, reply -> {
            assertThat(reply.version()).isEqualTo(expectedVersion);
            assertThat(reply.scores()).containsExactly(expectedScore);
        });
    }
}
