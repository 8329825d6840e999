package io.trimfan.microbench.transport;

import io.netty.channel.EventLoop;
import io.trimfan.bench.roofline.RequestSender;
import io.trimfan.transport.Payload;
import java.lang.foreign.MemorySegment;

/** As the product does, copies each signature's columns into one payload, and sends it before building the next. */
final class CopyingSender implements RequestSender {
    private final RequestShape shape;
    private final MemorySegment columns;
    private final Replicas<FrameConnection> replicas;

    CopyingSender(EventLoop eventLoop, ComparisonRoot.Job job) {
        shape = job.shape();
        columns = shape.allocateColumns();
        replicas = Replicas.connectAll(job.portsByPartition(), address -> new FrameConnection(eventLoop, job, address));
    }

    @Override
    public void sendRequest(Runnable replyListener) {
        for (RequestShape.PayloadShape payloadShape : shape.payloads()) {
            Payload payload = Payload.create(payloadShape.size(), target -> payloadShape.copyColumns(columns, target));
            for (int partition : payloadShape.partitions()) {
                FrameConnection connection = replicas.chooseConnection(partition);
                connection.writeBuffer(
                        connection.startRequest(payload, replyListener).joinBuffers());
            }
            payload.release();
        }
    }

    @Override
    public void close() {
        replicas.streamConnections().forEach(FrameConnection::close);
    }
}
