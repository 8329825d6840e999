package io.trimfan.microbench.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.unix.IovArray;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.node.CongestionControl;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.MessageCodec;
import io.trimfan.transport.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** The root's end of a connection, with the product's codec. */
final class FrameConnection {
    private static final int READ_SIZE = 32 << 10;
    private static final int TIMEOUT_MICROS = 120_000;
    private static final SignatureId SIGNATURE_ID = new SignatureId(1, 2);

    private final Queue<Runnable> replyListeners = new ArrayDeque<>();
    private final Channel channel;
    private final int rowCount;
    private long nextRequestId;

    FrameConnection(EventLoop eventLoop, ComparisonRoot.Job job, InetSocketAddress address) {
        Design design = job.design();
        CongestionControl congestionControl = design.getCongestionControl();
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(design.getChannelType())
                .option(ChannelOption.ALLOCATOR, Frame.ALLOCATOR)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_SIZE))
                .option(congestionControl.getOption(), congestionControl.encodeName())
                .handler(new ReplyDecoder());
        if (design.getSocketBufferSize() > 0) {
            bootstrap.option(ChannelOption.SO_SNDBUF, design.getSocketBufferSize());
        }
        channel = bootstrap.connect(address).syncUninterruptibly().channel();
        rowCount = job.shape().rowCount();
    }

    /** Returns the next frame, which the caller must write. Its reply runs {@code replyListener}. */
    Frame startRequest(Payload payload, Runnable replyListener) {
        replyListeners.add(replyListener);
        return MessageCodec.encode(new ScoreRequest(
                nextRequestId++,
                SIGNATURE_ID,
                Message.ANY_VERSION,
                false,
                System.nanoTime(),
                TIMEOUT_MICROS,
                rowCount,
                payload.getSize(),
                payload));
    }

    void writeBuffer(ByteBuf buffer) {
        var _ = channel.writeAndFlush(buffer, channel.voidPromise());
    }

    /** Calls {@code writev} unless earlier bytes are still queued, and returns the number of bytes written. */
    int writeVectors(IovArray vectors) {
        if (!channel.unsafe().outboundBuffer().isEmpty()) {
            return 0;
        }
        try {
            return (int) ((UnixChannel) channel).fd().writevAddresses(vectors.memoryAddress(0), vectors.count());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void close() {
        channel.close().syncUninterruptibly();
    }

    private final class ReplyDecoder extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            Frame frame = Frame.read(input, Frame.MAX_BODY_LENGTH);
            if (frame != null && MessageCodec.decode(frame) instanceof ScoreReply) {
                replyListeners.remove().run();
            }
        }
    }
}
