package io.trimfan.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.Supplier;

/** Reads the rest of a frame into the buffer that holds its start. Netty's decoder would copy it there otherwise. */
final class AppendingReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    private final int bufferSize;
    private final Supplier<ByteBuf> undecodedBytes;

    AppendingReadAllocator(int bufferSize, Supplier<ByteBuf> undecodedBytes) {
        this.bufferSize = bufferSize;
        this.undecodedBytes = undecodedBytes;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return bufferSize;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                ByteBuf buffer = undecodedBytes.get();
                return buffer.isWritable() ? buffer.retain() : super.allocate(allocator);
            }
        };
    }
}
