package io.trimfan.storeserver.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.store.wire.Reply;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreCodec;
import io.trimfan.store.wire.StoreFrameDecoder;
import io.trimfan.store.wire.StoreMessage;
import io.trimfan.storeserver.TestRows;
import io.trimfan.storeserver.TestStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every method on a store node's client and peer ports, against every token. The admin port only reports. */
final class AuthorizationTest {
    private static final Credentials CREDENTIALS = Credentials.generate(null);
    private static final List<String> TOKEN_NAMES = List.of("none", "wrong", "score", "write", "node", "admin");
    private static final Set<String> REFUSALS = Set.of(Code.UNAUTHENTICATED.name(), Code.PERMISSION_DENIED.name());

    @TempDir
    private Path directory;

    private static String getToken(String name) {
        return Stream.of(Role.values())
                .filter(role -> role.toString().equals(name))
                .map(CREDENTIALS::getToken)
                .findAny()
                .orElse(name.equals("none") ? "" : "0123456789abcdef");
    }

    @Test
    void onlyTheAdminTokenChangesANodeThroughItsPeerPort() throws IOException {
        try (TestStore store = new TestStore(directory, 1)) {
            store.setCredentials(CREDENTIALS);
            store.startAll();
            for (PeerMethod method : PeerMethod.values()) {
                assertThat(listAcceptedTokens(store.getOptions(1).self().peerPort(), method))
                        .as(method.name())
                        .containsExactly(method == PeerMethod.GET_STATE ? "node" : "admin");
            }
        }
    }

    /** Names no recipient, which a node checks after the token, so that no method but a poll takes effect. */
    private static List<String> listAcceptedTokens(int port, PeerMethod method) throws IOException {
        List<String> acceptedNames = new ArrayList<>();
        for (String name : TOKEN_NAMES) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
                    PeerConnection connection = new PeerConnection(socket, socket)) {
                connection.writeFrame(Hello.LABEL, Json.toBytes(new Hello(Hello.VERSION, getToken(name), null)));
                String label =
                        connection.readFrame(PeerConnection.MAX_BODY_BYTES).label();
                if (label.equals(PeerConnection.OK)) {
                    connection.writeFrame(method.name(), new byte[0]);
                    label = connection.readFrame(PeerConnection.MAX_BODY_BYTES).label();
                }
                if (!REFUSALS.contains(label)) {
                    acceptedNames.add(name);
                }
            }
        }
        return acceptedNames;
    }

    @Test
    void theClientPortReadsWithTheNodeTokenAndWritesWithTheWriteTokenToo() throws IOException {
        List<Request<?>> requests = List.of(
                new Request.ReadStatus(),
                new Request.Fetch(0, false, List.of()),
                new Request.ReadChanges(Request.ReadChanges.NO_INDEX),
                new Request.ReadLayout(1),
                new Request.SampleIds(Scope.CANDIDATE, 1),
                new Request.ListIds(0, Scope.CANDIDATE, null),
                new Request.ReadEntities(0, List.of()),
                new Request.ReadMoveMark(0),
                new Request.Scan(false),
                new Request.Write(TestRows.createBatch(new UUID(1, 2), 0, 0, TestRows.createWrite(1, 1))
                        .encode()));
        assertThat(Request.class.getPermittedSubclasses())
                .as("every request, and Hello")
                .hasSize(requests.size() + 1);
        try (TestStore store = new TestStore(directory, 1)) {
            store.setCredentials(CREDENTIALS);
            store.startAll();
            for (Request<?> request : requests) {
                for (String nodeName : TOKEN_NAMES) {
                    for (String writeName : TOKEN_NAMES) {
                        Request.Hello hello = new Request.Hello(
                                StoreMessage.PROTOCOL_VERSION, getToken(nodeName), getToken(writeName));
                        assertThat(isAccepted(store.getOptions(1).self().port(), hello, request))
                                .as("%s with the %s and %s tokens", request, nodeName, writeName)
                                .isEqualTo(nodeName.equals("node")
                                        && (writeName.equals("write") || !(request instanceof Request.Write)));
                    }
                }
            }
        }
    }

    private static boolean isAccepted(int port, Request<?>... requests) throws IOException {
        EmbeddedChannel decoder = new EmbeddedChannel();
        StoreFrameDecoder.install(decoder, () -> 1 << 20, new ChannelInboundHandlerAdapter());
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout((int) TestStore.TIMEOUT.toMillis());
            for (Request<?> request : requests) {
                ByteBuf frame = StoreCodec.encode(1, request);
                frame.readBytes(socket.getOutputStream(), frame.readableBytes()).release();
                while (decoder.inboundMessages().isEmpty()) {
                    byte[] nextByte = socket.getInputStream().readNBytes(1);
                    assertThat(nextByte).as("the reply to %s", request).isNotEmpty();
                    decoder.writeInbound(Unpooled.wrappedBuffer(nextByte));
                }
                if (decoder.<StoreMessage.Envelope>readInbound().message() instanceof Reply.Failure failure
                        && REFUSALS.contains(failure.code().name())) {
                    return false;
                }
            }
            return true;
        } finally {
            decoder.finishAndReleaseAll();
        }
    }
}
