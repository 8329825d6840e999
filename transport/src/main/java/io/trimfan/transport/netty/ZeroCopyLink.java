package io.trimfan.transport.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.UnixChannel;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.MessageCodec;
import io.trimfan.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Decorates a root's link, and its listener, to send payloads that are in a {@link PayloadFile} without a copy.
 *
 * <p>The kernel reads a payload's pages until the leaf has received them, so each stays allocated until its answer
 * arrives. The payloads that are unanswered when the link closes are never overwritten: a leaf that resumes after a
 * pause still reads them, and would report corrupt frames.
 */
final class ZeroCopyLink implements Link, LinkListener {
    private final UnixChannel channel;
    private final SendBatch batch;
    private final LinkListener listener;
    /** One per unanswered request, in the order of the answers. A request that was copied has an empty one. */
    private final Deque<ByteBuf> retainedPayloads = new ArrayDeque<>();

    private @Nullable Link delegate;

    ZeroCopyLink(UnixChannel channel, SendBatch batch, LinkListener listener) {
        this.channel = channel;
        this.batch = batch;
        this.listener = listener;
    }

    @Override
    public int send(Message message) {
        batch.completeWrite(this);
        if (message instanceof ScoreRequest request
                && request.payload().buffer() instanceof PayloadFile.Extent extent
                && canWriteDirectly()) {
            retainedPayloads.addLast(extent.retain());
            Frame frame = MessageCodec.encode(request);
            int frameLength = frame.getLength();
            batch.submitWrite(this, new DirectWrite(channel, frame, extent));
            return frameLength;
        }
        if (message instanceof Message.Request) {
            retainedPayloads.addLast(Unpooled.EMPTY_BUFFER);
        }
        return getDelegate().send(message);
    }

    @Override
    public boolean isLocal() {
        return getDelegate().isLocal();
    }

    @Override
    public boolean isWritable() {
        return getDelegate().isWritable();
    }

    @Override
    public Scheduler getScheduler() {
        return getDelegate().getScheduler();
    }

    @Override
    public void close() {
        batch.completeWrite(this);
        getDelegate().close();
    }

    @Override
    public void onOpen(Link link) {
        delegate = link;
        listener.onOpen(this);
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        if (message instanceof Message.Answer && !retainedPayloads.isEmpty()) {
            retainedPayloads.removeFirst().release();
        }
        listener.onMessage(message, frameLength);
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
        for (ByteBuf payload : retainedPayloads) {
            if (payload instanceof PayloadFile.Extent extent) {
                extent.abandonRange();
            }
            payload.release();
        }
        retainedPayloads.clear();
        listener.onClose(cause);
    }

    /** Whether the socket is open, and Netty has no queued bytes that a direct write would overtake. */
    private boolean canWriteDirectly() {
        return channel.isActive()
                && channel.bytesBeforeUnwritable() >= channel.config().getWriteBufferHighWaterMark();
    }

    private Link getDelegate() {
        return requireNonNull(delegate);
    }
}
