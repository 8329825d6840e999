package io.trimfan.root.api.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;

/** Measures how long a request waited in its socket while the root was paused or short of CPU time. */
final class SocketWait {
    /** The kernel counts in ticks of up to this length, so a shorter time may be none. */
    private static final long MAX_TICK_MILLIS = 10;

    private SocketWait() {}

    /** Returns the age of the connection's latest data. That is a lower bound, since other requests may have followed this one. */
    static long getWaitNanos(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return 0;
        }
        long waitMillis = socket.tcpInfo().lastDataRecv();
        return waitMillis > MAX_TICK_MILLIS ? MILLISECONDS.toNanos(waitMillis) : 0;
    }
}
