package io.trimfan.transport.netty;

import com.google.common.util.concurrent.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.UnixChannel;
import io.trimfan.transport.Frame;
import java.util.concurrent.FutureTask;

/**
 * One attempt, by any thread, to write a frame to a socket without blocking and without copying its body. Nothing else
 * may write to the channel or close it until {@link #complete} has returned.
 */
final class DirectWrite implements Runnable {
    private static final int MSG_MORE = 0x8000;

    private final UnixChannel channel;
    private final Frame frame;
    private final ByteBuf fileOffset = Frame.ALLOCATOR.directBuffer(Long.BYTES);
    private final FutureTask<Integer> writtenLength;

    /** Takes ownership of {@code frame}, whose body is all of {@code extent}. */
    DirectWrite(UnixChannel channel, Frame frame, PayloadFile.Extent extent) {
        this.channel = channel;
        this.frame = frame;
        fileOffset.writeLongLE(extent.getFileOffset());
        writtenLength = new FutureTask<>(() -> writeFrame(extent.getFileDescriptor()));
    }

    /** Makes the system calls, unless another thread has started them. Thread-safe. */
    @Override
    public void run() {
        writtenLength.run();
    }

    /** Waits for the system calls, and queues what the socket did not take on the channel. That also reports an error. */
    void complete() {
        run();
        int length = Futures.getUnchecked(writtenLength);
        fileOffset.release();
        if (length == frame.getLength()) {
            frame.release();
        } else {
            var _ = channel.writeAndFlush(frame.joinBuffers().skipBytes(length), channel.voidPromise());
        }
    }

    private int writeFrame(int file) {
        int socket = channel.fd().intValue();
        int headerLength = frame.header().readableBytes();
        long length = Math.max(0, Libc.send(socket, frame.header().memoryAddress(), headerLength, MSG_MORE));
        if (length == headerLength) {
            length += Math.max(
                    0,
                    Libc.sendfile(
                            socket,
                            file,
                            fileOffset.memoryAddress(),
                            frame.body().getSize()));
        }
        return (int) length;
    }
}
