package io.trimfan.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A Linux TCP congestion control algorithm, or the system's default if {@code name} is null.
 *
 * <p>Requests and responses are bursts. BBR, the default of some systems, paces a burst at the connection's recent rate, and so
 * queues it on a link that has room. See journal/separate-machines.md.
 */
public record CongestionControl(@Nullable String name) {
    public static final CongestionControl SYSTEM = new CongestionControl(null);

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    /** Has no effect on other systems than Linux. */
    public void applyTo(Channel channel) {
        if (name != null && channel instanceof SocketChannel && channel instanceof UnixChannel) {
            channel.config().setOption(getOption(), encodeName());
        }
    }

    /** Returns the channel option whose value is {@link #encodeName}. Neither applies to {@link #SYSTEM}. */
    public ChannelOption<ByteBuffer> getOption() {
        return new RawUnixChannelOption(
                "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, encodeName().remaining());
    }

    public ByteBuffer encodeName() {
        return UTF_8.encode(requireNonNull(name));
    }
}
