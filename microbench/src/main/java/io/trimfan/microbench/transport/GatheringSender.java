package io.trimfan.microbench.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.IovArray;
import io.trimfan.bench.roofline.RequestSender;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Payload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Sends each frame with one {@code writev} over its header and columns. This is the design's best case: the vectors are
 * built once, although real columns change size with every request, and the call skips Netty's write queue.
 */
final class GatheringSender implements RequestSender {
    private final List<ScatteredPayload> payloads;
    private final Replicas<FrameConnection> replicas;

    GatheringSender(EventLoop eventLoop, ComparisonRoot.Job job) {
        ByteBuf columns = Unpooled.wrappedBuffer(job.shape().allocateColumns().asByteBuffer());
        payloads = job.shape().payloads().stream()
                .map(shape -> new ScatteredPayload(shape, columns))
                .toList();
        replicas = Replicas.connectAll(job.portsByPartition(), address -> new FrameConnection(eventLoop, job, address));
    }

    @Override
    public void sendRequest(Runnable replyListener) {
        for (ScatteredPayload scattered : payloads) {
            Payload payload = new Payload(scattered.body, scattered.computeChecksum());
            for (int partition : scattered.partitions) {
                FrameConnection connection = replicas.chooseConnection(partition);
                scattered.writeFrame(connection, connection.startRequest(payload, replyListener));
            }
        }
    }

    @Override
    public void close() {
        replicas.streamConnections().forEach(FrameConnection::close);
        payloads.forEach(payload -> payload.vectors.release());
    }

    private static final class ScatteredPayload {
        private static final int HEADER_LENGTH = 59;

        private final ByteBuf header = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(HEADER_LENGTH));
        private final IovArray vectors;
        private final List<Integer> partitions;
        private final ByteBuf body;
        private final ByteBuffer[] pieces;

        ScatteredPayload(RequestShape.PayloadShape shape, ByteBuf columns) {
            partitions = shape.partitions();
            body = Unpooled.wrappedBuffer(shape.columns().stream()
                    .map(column -> columns.slice(column.offset(), column.length()))
                    .toArray(ByteBuf[]::new));
            pieces = body.nioBuffers();
            vectors = new IovArray(1 + pieces.length);
            vectors.add(header, 0, HEADER_LENGTH);
            shape.columns().forEach(column -> vectors.add(columns, column.offset(), column.length()));
        }

        int computeChecksum() {
            CRC32C checksum = new CRC32C();
            for (ByteBuffer piece : pieces) {
                checksum.update(piece.rewind());
            }
            return (int) checksum.getValue();
        }

        void writeFrame(FrameConnection connection, Frame frame) {
            header.setBytes(0, frame.header(), 0, HEADER_LENGTH);
            int writtenBytes = connection.writeVectors(vectors);
            if (writtenBytes < frame.getLength()) {
                connection.writeBuffer(frame.joinBuffers().skipBytes(writtenBytes));
            } else {
                frame.header().release();
                frame.body().release();
            }
        }
    }
}
