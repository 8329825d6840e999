package io.trimfan.bench.roofline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;

/** A Linux TCP congestion control algorithm, as a channel option and its value. */
public record CongestionControl(String name) {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    public ChannelOption<ByteBuffer> getOption() {
        return new RawUnixChannelOption(
                "TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, encodeName().remaining());
    }

    public ByteBuffer encodeName() {
        return UTF_8.encode(name);
    }
}
