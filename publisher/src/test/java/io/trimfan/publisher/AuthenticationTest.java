package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedCluster.CLUSTER_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.stream.RowStream;
import io.trimfan.stream.subscriber.SubscriberState;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Handshake;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A peer without the node token, or of another cluster, can neither read nor feed a stream. */
final class AuthenticationTest {
    private final SimulatedCluster cluster = new SimulatedCluster(3, 10, 1);
    private final List<FrameKind> receivedKinds = new ArrayList<>();
    private final StringBuilder receivedText = new StringBuilder();
    private int closedCount;

    @Test
    void subscriberNeedsTheTokenAndTheClusterId() {
        cluster.startPublishers();
        assertThat(isServed(cluster.credentials, CLUSTER_ID)).isTrue();
        assertThat(isServed(Credentials.generate(null), CLUSTER_ID)).isFalse();
        assertThat(isServed(Credentials.NONE, CLUSTER_ID)).isFalse();
        assertThat(isServed(cluster.credentials, "other")).isFalse();
        assertThat(isServed(cluster.credentials, "")).isFalse();
    }

    @Test
    void subscriptionWithoutAValidHelloGetsOnlyARefusal() {
        cluster.startPublishers();
        Consumer<Link> subscribe = link -> {
            SubscriberState state = new SubscriberState();
            state.adoptHistory(cluster.getActivePublisher().engine().getStatus().history());
            WireWriter frame = new WireWriter();
            state.createRequest(
                            SubscriptionRequest.Content.REPLICA,
                            SubscriptionRequest.NO_FEATURES,
                            RowStream.UNLIMITED_BYTES)
                    .writeTo(frame);
            frame.sendFrame(link, FrameKind.SUBSCRIBE);
        };
        Consumer<Link> greet = link -> new WireWriter()
                .writeJson(new Handshake(Credentials.NONE).createHello("impostor", "", true))
                .sendFrame(link, FrameKind.HELLO);
        Node node = cluster.network.new Node("impostor");
        node.connect(cluster.addresses.getFirst(), createPeer(subscribe, (_, _) -> {}));
        node.connect(cluster.addresses.getFirst(), createPeer(greet.andThen(subscribe), (_, _) -> {}));
        node.connect(cluster.addresses.getFirst(), createPeer(_ -> {}, (_, _) -> {}));
        cluster.network.runForMillis(11_000);
        assertThat(receivedKinds).containsExactly(FrameKind.REFUSAL);
        assertThat(receivedText).contains("token").doesNotContain(CLUSTER_ID);
        assertThat(closedCount).isEqualTo(3);
    }

    @Test
    void impostorAtAPublishersAddressGetsNoTokenAndNoSubscription() {
        Node node = cluster.network.new Node(cluster.addresses.getFirst());
        EpochHistory history = EpochHistory.EMPTY.appendEpoch(new EpochHistory.Epoch(9, 9, 0));
        node.listenerFactory = () -> createPeer(_ -> {}, (link, reader) -> {
            // Returning the subscriber's own proof must not work either.
            new WireWriter()
                    .writeJson(new Handshake.Welcome(
                            CLUSTER_ID, reader.readJson(Handshake.Hello.class).mac()))
                    .sendFrame(link, FrameKind.WELCOME);
            new WireWriter()
                    .writeJson(new PublisherStatus(1, true, true, false, history, ""))
                    .sendFrame(link, FrameKind.STATUS);
        });
        assertThat(isServed(cluster.credentials, CLUSTER_ID)).isFalse();
        assertThat(receivedKinds).isNotEmpty().containsOnly(FrameKind.HELLO);
        assertThat(receivedText).doesNotContain(cluster.credentials.getToken(Role.NODE));
    }

    private boolean isServed(Credentials credentials, String clusterId) {
        Node node = cluster.network.new Node("root");
        CheckedIndex index = new CheckedIndex(node, cluster.store);
        RowStream.Subscription subscription =
                cluster.createClient(node, credentials, clusterId).subscribeIndex(index);
        cluster.network.runForMillis(2_000);
        assertThat(subscription.isConnected()).isEqualTo(index.entryCount > 0);
        return index.entryCount > 0;
    }

    private LinkListener createPeer(Consumer<Link> openHandler, BiConsumer<Link, WireReader> frameHandler) {
        return new LinkListener() {
            private Link link;

            @Override
            public void onOpen(Link openedLink) {
                link = openedLink;
                openHandler.accept(link);
            }

            @Override
            public void onMessage(Message message, int frameLength) {
                WireReader reader = new WireReader();
                receivedKinds.add(reader.openFrame(message));
                receivedText.append(new String(reader.getBytes(), UTF_8));
                frameHandler.accept(link, reader);
            }

            @Override
            public void onClose(Throwable cause) {
                closedCount++;
            }
        };
    }
}
