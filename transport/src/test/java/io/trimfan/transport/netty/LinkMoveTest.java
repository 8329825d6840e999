package io.trimfan.transport.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.trimfan.node.CongestionControl;
import io.trimfan.node.TlsFiles;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.MovableLinkListener;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkMoveTest {
    @TempDir
    private Path directory;

    @AutoClose
    private final EventLoops clientLoops = new EventLoops("client", 1);

    @AutoClose
    private final EventLoops serverLoops = new EventLoops("server", 2);

    private final ClientEnd client = new ClientEnd();
    private final ServerEnd server = new ServerEnd();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesAndTasksSurviveMoves(boolean usesTls) throws Exception {
        connect(usesTls ? createTlsFiles() : null);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 60; round++) {
            // The largest exceed the sockets' buffers, so a move finds partial frames and queued writes.
            List<Message> messages = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                messages.add(new Message.Refusal(round + "x".repeat(1 << random.nextInt(round == 0 ? 10 : 23))));
            }
            client.sendMessages(messages);
            CompletableFuture<Void> task = CompletableFuture.runAsync(server::checkThread, moveLink(round));

            for (Message message : messages) {
                assertThat(message.equals(client.messages.poll(30, SECONDS))).isTrue();
            }
            assertThat(task).succeedsWithin(30, SECONDS);
            assertThat(server.entries.tryAcquire(30, SECONDS)).isTrue();
        }
        assertThat(server.wrongThreadCount).hasValue(0);
    }

    @RepeatedTest(10)
    void closeDuringAMoveIsReportedOnce() throws Exception {
        connect(null);
        client.link.join().getScheduler().execute(client.link.join()::close);
        moveLink(0);

        assertThat(server.closes.tryAcquire(30, SECONDS)).isTrue();
        serverLoops.close();
        assertThat(server.closes.availablePermits()).isZero();
    }

    @CanIgnoreReturnValue
    private Executor moveLink(int round) {
        NettyLink link = (NettyLink) server.link.join();
        link.moveToThread(serverLoops.getSchedulers().get(round % 2).eventLoop());
        return link.getScheduler();
    }

    private void connect(TlsFiles tls) {
        int port = LinkServer.listen(serverLoops, HostAndPort.fromParts("127.0.0.1", 0), tls, () -> server);
        new NettyConnector(
                        clientLoops.getSchedulers().getFirst(),
                        tls == null ? null : tls.createClientContext(),
                        CongestionControl.SYSTEM)
                .connect("127.0.0.1:" + port, client);
    }

    private TlsFiles createTlsFiles() throws Exception {
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=leaf")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Path certificate =
                Files.writeString(Files.createTempFile(directory, "tls", ".pem"), bundle.getCertificatePEM());
        Path privateKey = Files.writeString(Files.createTempFile(directory, "tls", ".pem"), bundle.getPrivateKeyPEM());
        return new TlsFiles(certificate, privateKey, certificate);
    }

    private static final class ClientEnd implements LinkListener {
        final CompletableFuture<Link> link = new CompletableFuture<>();
        final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();

        void sendMessages(List<Message> batch) {
            link.join().getScheduler().execute(() -> batch.forEach(link.join()::send));
        }

        @Override
        public void onOpen(Link openedLink) {
            link.complete(openedLink);
        }

        @Override
        public void onMessage(Message message, int frameLength) {
            messages.add(message);
        }

        @Override
        public void onClose(Throwable cause) {}
    }

    private static final class ServerEnd implements MovableLinkListener {
        final CompletableFuture<Link> link = new CompletableFuture<>();
        final Semaphore entries = new Semaphore(0);
        final Semaphore closes = new Semaphore(0);
        final AtomicInteger wrongThreadCount = new AtomicInteger();
        volatile Thread thread;

        void checkThread() {
            wrongThreadCount.addAndGet(Thread.currentThread().equals(thread) ? 0 : 1);
        }

        @Override
        public void onOpen(Link openedLink) {
            thread = Thread.currentThread();
            link.complete(openedLink);
        }

        @Override
        public void onMessage(Message message, int frameLength) {
            checkThread();
            link.join().send(message);
        }

        @Override
        public void onThreadExit() {
            checkThread();
            thread = null;
        }

        @Override
        public void onThreadEntry() {
            thread = Thread.currentThread();
            entries.release();
        }

        @Override
        public void onClose(Throwable cause) {
            closes.release();
        }
    }
}
