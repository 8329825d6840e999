package io.trimfan.microbench.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.trimfan.node.CongestionControl;

/** The product's transport, and designs that each differ from it in one respect. */
enum Design {
    /** Frames on epoll, one copy per signature, Reno, and autotuned socket buffers. */
    PRODUCT,
    /** Unary grpc-java calls with raw bytes: no protobuf and no checksum. */
    GRPC,
    /** One {@code writev} per frame, straight from the columns. */
    GATHERING,
    IO_URING,
    /** Needs privileges unless {@code net.ipv4.tcp_allowed_congestion_control} lists it, as does {@link #BBR}. */
    CUBIC,
    BBR,
    /** Fixed socket buffers of the size to which many systems' {@code net.core.rmem_max} limits them. */
    BUFFERS_208K,
    BUFFERS_4M,
    /** After a partial read, the leaf sets {@code SO_RCVLOWAT} to the rest of the frame. */
    LOWAT_REMAINDER,
    /** {@code SO_RCVLOWAT} stays at the frame length. A bound on the gain, since real frames vary in length. */
    LOWAT_FRAME;

    /** Returns the design whose processes this one runs in. Different I/O stacks must not share JIT profiles. */
    Design getProcessOwner() {
        return this == GRPC || this == IO_URING ? this : PRODUCT;
    }

    IoHandlerFactory createIoHandlerFactory() {
        return this == IO_URING ? IoUringIoHandler.newFactory() : EpollIoHandler.newFactory();
    }

    Class<? extends Channel> getChannelType() {
        return this == IO_URING ? IoUringSocketChannel.class : EpollSocketChannel.class;
    }

    Class<? extends ServerChannel> getServerChannelType() {
        return this == IO_URING ? IoUringServerSocketChannel.class : EpollServerSocketChannel.class;
    }

    CongestionControl getCongestionControl() {
        return new CongestionControl(
                switch (this) {
                    case CUBIC -> "cubic";
                    case BBR -> "bbr";
                    default -> "reno";
                });
    }

    /** Returns the size of a root's send buffer and of a leaf's receive buffer, or 0 for autotuning. */
    int getSocketBufferSize() {
        return switch (this) {
            case BUFFERS_208K -> 208 << 10;
            case BUFFERS_4M -> 4 << 20;
            default -> 0;
        };
    }
}
