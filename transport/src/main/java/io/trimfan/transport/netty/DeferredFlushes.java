package io.trimfan.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/** The channels of one event loop that have frames which wait for a flush. Only that loop accesses it. */
final class DeferredFlushes {
    private final List<Channel> channels = new ArrayList<>();
    private boolean deferring;

    void runDeferring(Runnable action) {
        deferring = true;
        try {
            action.run();
        } finally {
            deferring = false;
        }
    }

    void writeFrame(Channel channel, ByteBuf frame) {
        var _ = channel.write(frame, channel.voidPromise());
        if (deferring) {
            channels.add(channel);
        } else {
            channel.flush();
        }
    }

    boolean hasDeferredFrames() {
        return !channels.isEmpty();
    }

    /** Flushing a channel that has nothing queued costs no system call. */
    void flushChannels() {
        channels.forEach(Channel::flush);
        channels.clear();
    }
}
