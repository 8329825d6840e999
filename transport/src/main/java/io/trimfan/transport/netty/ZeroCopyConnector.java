package io.trimfan.transport.netty;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.UnixChannel;
import io.trimfan.transport.Connector;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Payload;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens links that send large payloads without copying them, on several threads. See journal/zero-copy-sends.md. */
public final class ZeroCopyConnector implements Connector {
    /** Copying less than this is cheaper than the second system call. */
    static final int MIN_PAYLOAD_SIZE = 64 << 10;

    private static final int MAX_ABANDONED_BYTES = PayloadFile.SIZE / 4;

    private static final Logger logger = LoggerFactory.getLogger(ZeroCopyConnector.class);

    private final NettyConnector delegate;
    private final SendBatch batch;
    private PayloadFile file;
    private boolean isReplacingFile;

    private ZeroCopyConnector(NettyConnector delegate, PayloadFile file, SenderPool senders) {
        this.delegate = delegate;
        this.file = file;
        batch = new SendBatch(senders);
        var _ = delegate.getEventLoop().terminationFuture().addListener(_ -> this.file.close());
    }

    /** Returns {@code connector} itself if it encrypts, or if the operating system lacks the support. */
    public static Connector wrapIfSupported(NettyConnector connector, SenderPool senders) {
        if (connector.isEncrypted() || !Epoll.isAvailable()) {
            return connector;
        }
        try {
            return new ZeroCopyConnector(connector, new PayloadFile(), senders);
        } catch (IOException e) {
            logger.info("A worker copies its payloads, because it has no file on huge pages: {}", e.getMessage());
            return connector;
        }
    }

    @Override
    public void connect(String address, LinkListener listener) {
        delegate.connectChannel(address, listener, channel -> new ZeroCopyLink((UnixChannel) channel, batch, listener));
    }

    @Override
    public Payload createPayload(int size, Consumer<MemorySegment> writer) {
        if (file.getAbandonedBytes() > MAX_ABANDONED_BYTES && !isReplacingFile) {
            isReplacingFile = true;
            Thread.ofPlatform().daemon().name("payload-file").start(this::replaceFile);
        }
        PayloadFile.Extent extent = size < MIN_PAYLOAD_SIZE ? null : file.tryAllocate(size);
        return extent == null ? Payload.create(size, writer) : Payload.fillBuffer(extent, writer);
    }

    /** Runs on its own thread, because the kernel takes milliseconds to provide the huge pages. */
    private void replaceFile() {
        PayloadFile newFile;
        try {
            newFile = new PayloadFile();
        } catch (IOException e) {
            logger.warn("A worker cannot replace its payload file, and will copy more payloads: {}", e.getMessage());
            return;
        }
        try {
            delegate.getEventLoop().execute(() -> {
                file.closeWhenUnused();
                file = newFile;
                isReplacingFile = false;
            });
        } catch (RejectedExecutionException _) {
            newFile.close();
        }
    }

    @Override
    public void deferWrites(Runnable earlierSends, Runnable lastSends) {
        delegate.deferWrites(earlierSends, lastSends);
    }

    @Override
    public void deferWritesPastDueTasks(Runnable sends) {
        delegate.deferWritesPastDueTasks(sends);
    }

    @Override
    public void sendConcurrently(Runnable sends) {
        batch.runBatch(sends);
    }
}
