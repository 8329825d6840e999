package io.trimfan.microbench.transport;

import static com.google.common.base.Preconditions.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.MessageCodec;
import java.util.List;

/** The leaf's end of a connection: verifies and decodes each frame with the product's codec, and replies. */
final class FrameResponder extends ByteToMessageDecoder {
    private static final int SOL_SOCKET = 1;
    private static final ChannelOption<Integer> SO_RCVLOWAT =
            new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);

    private final Design design;
    private final float[] scores;
    private int lowWaterMark = 1;

    /** The length of every frame on this connection, or 0 before the first. */
    private int frameLength;

    FrameResponder(Design design, float[] scores) {
        this.design = design;
        this.scores = scores;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        Frame frame = Frame.read(input, Frame.MAX_BODY_LENGTH);
        if (frame != null) {
            frameLength = frame.getLength();
            ScoreRequest request = (ScoreRequest) MessageCodec.decode(frame);
            Message reply = new ScoreReply(request.requestId(), "model", "1", request.signatureId(), scores);
            var _ = context.writeAndFlush(MessageCodec.encode(reply).joinBuffers(), context.voidPromise());
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        int expectedBytes = switch (design) {
            case LOWAT_REMAINDER -> actualReadableBytes() == 0 ? 1 : Math.max(1, frameLength - actualReadableBytes());
            case LOWAT_FRAME -> Math.max(1, frameLength - actualReadableBytes());
            default -> 1;
        };
        if (expectedBytes != lowWaterMark) {
            lowWaterMark = expectedBytes;
            checkState(context.channel().config().setOption(SO_RCVLOWAT, lowWaterMark), "SO_RCVLOWAT is unsupported");
        }
        super.channelReadComplete(context);
    }
}
